package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyComparisonTest {
  @Test
  void aComparisonWithAnEarlierEditionMissesNoRecord(@TempDir Path scratch) {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    test.anewEvery = 1;
    Random random = new Random(1);
    test.load(
        "a",
        IntStream.range(10, 40).mapToObj(id -> TestCatalogue.row("a:" + id, id % 8, 0)).toList());
    for (int round = 0; round < 12; round++) {
      test.publish(100);
      long compared = test.catalogue.lastNumber();
      // A record that comes first in its entity changes the rows of members that no change lists.
      String id = "a:0" + random.nextInt(10);
      test.load("a", List.of(TestCatalogue.row(id, random.nextInt(8), 0)));
      test.publish(100);
      test.load(
          "a",
          List.of(
              new TestSnapshots.Row(id, null),
              TestCatalogue.row("a:" + (10 + round), random.nextInt(8), 0)));
      test.comparedWith = compared;
      test.publish(100);
      test.comparedWith = null;

      for (List<String> members : test.entities()) {
        LastingId entity = test.latest().entityOf(members.getFirst()).orElseThrow();
        assertThat(test.latest().entity(entity).orElseThrow().members())
            .map(Object::toString)
            .isEqualTo(members);
        assertThat(members).allMatch(member -> firstOf(test, member).equals(members.getFirst()));
      }
    }
  }

  private static String firstOf(TestCatalogue test, String member) {
    ByteSlice id = ByteSlice.of(member);
    ByteSlice entry = test.latest().records().find(test.files, id).findAny().orElseThrow();
    return RecordEntry.of(new KeyedRow(id, entry)).first().toString();
  }
}

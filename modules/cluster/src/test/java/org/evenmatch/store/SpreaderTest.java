package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpreaderTest {
  private static final int FILES_A_NODE = 20;

  @ParameterizedTest
  @CsvSource({"5, 1, 5", "15, 3, 15", "100, 1, 100", "99, 3, 99", "200, 1, 10"})
  void filesOfUnevenSizesPutEvenBytesOnTheLiveNodes(int members, int zones, int live) {
    Copysets copysets = copysets(members, zones);
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Spreader spreader = new Spreader(random.nextInt());
      assertThat(fullestOverMean(spreader, copysets, live, random)).isLessThan(1.25);
    }
  }

  @Test
  void aNodeThatReturnsGetsNoMoreThanItsShare() {
    Copysets copysets = copysets(15, 1);
    Random random = new Random(1);
    Spreader spreader = new Spreader(0);
    for (int night = 0; night < 5; night++) {
      assertThat(fullestOverMean(spreader, copysets, 14, random)).isLessThan(1.25);
    }
    assertThat(fullestOverMean(spreader, copysets, 15, random)).isLessThan(1.25);
  }

  /** Places large segments and small indexes on the first {@code live} members. */
  private static double fullestOverMean(
      Spreader spreader, Copysets copysets, int live, Random random) {
    List<String> takers = IntStream.range(0, live).mapToObj(Integer::toString).toList();
    Map<String, Long> bytes = new HashMap<>();
    takers.forEach(node -> bytes.put(node, 0L));
    for (int file = 0; file < FILES_A_NODE * live; file++) {
      int size = random.nextInt(3) == 0 ? 20_000 : random.nextInt(2_000_000, 4_000_000);
      Spreader.Choice choice = spreader.next(copysets, takers, 3, size);
      copysets
          .copyset(choice.start(), choice.ring(), 3, bytes::containsKey)
          .forEach(node -> bytes.merge(node, (long) size, Long::sum));
    }
    LongSummaryStatistics all = bytes.values().stream().mapToLong(n -> n).summaryStatistics();
    return all.getMax() / all.getAverage();
  }

  private static Copysets copysets(int members, int zones) {
    return new Copysets(
        IntStream.range(0, members)
            .mapToObj(i -> new Member("" + i, "node" + i, "", "zone" + i % zones, 1, 0))
            .toList());
  }
}

package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.evenmatch.table.HashSpan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostingSorterTest {
  private record Posting(long key, long value) {}

  @ParameterizedTest
  @CsvSource({"0,1,0", "0,1,1", "0,1,50000", "0,2,900", "1,3,50000", "2,3,70", "700,1024,50000"})
  void sortsUnevenKeysOfAnySpan(int part, int parts, int count) {
    HashSpan span = HashSpan.part(part, parts);
    SplittableRandom random = new SplittableRandom(count);
    PostingSorter sorter = new PostingSorter(span);
    List<Posting> added = new ArrayList<>();
    while (added.size() < count) {
      long key =
          switch (added.isEmpty() ? 0 : random.nextInt(8)) {
            case 1 -> random.nextBoolean() ? span.first() : span.last();
            case 2, 3 -> added.get(random.nextInt(added.size())).key();
            case 4 -> span.first() + random.nextInt(1000);
            default -> random.nextLong(span.first(), span.last());
          };
      added.add(new Posting(key, random.nextLong(1L << 33)));
      sorter.add(key, added.getLast().value());
    }

    List<Posting> sorted = new ArrayList<>();
    while (sorter.next()) {
      sorted.add(new Posting(sorter.key(), sorter.value()));
    }

    added.sort(Comparator.comparingLong(Posting::key).thenComparingLong(Posting::value));
    assertThat(sorted).isEqualTo(added);
    assertThat(sorter.next()).isFalse();
  }
}

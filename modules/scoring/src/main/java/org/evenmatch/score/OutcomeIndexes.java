package org.evenmatch.score;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Reads a {@link FactoredPage} that counts by outcome. An outcome that it lacks counts as skipped.
 */
final class OutcomeIndexes {
  private final FactoredPage page;
  private final FactoredPage.Shape shape;
  private final RowOutcomes row;
  private final OutcomeCache cache;
  private final int[] found;
  private final int outcomes;

  /** For each column of the last row, the index of its outcome. */
  private final int[] indexes;

  OutcomeIndexes(CodePage codes) {
    page = new FactoredPage(codes);
    shape = page.shape;
    row = new RowOutcomes(page.ladders.tests(), page, shape.columns());
    outcomes = codes.outcomes().length;
    Long2IntOpenHashMap indexOfOutcome =
        new Long2IntOpenHashMap(codes.outcomes(), IntStream.range(0, outcomes).toArray());
    cache = new OutcomeCache(shape.columns(), indexOfOutcome);
    found = new int[shape.columns()];
    indexes = new int[shape.columns()];
  }

  int[] count() {
    int[] counts = new int[outcomes];
    for (int number = 0; number < shape.rows(); number++) {
      read(number);
      for (int index : indexes) {
        counts[index]++;
      }
    }
    return counts;
  }

  void scan(boolean[] wanted, CodePage.RunVisitor visitor) {
    for (int number = 0, start = 0; number < shape.rows(); number++, start += indexes.length) {
      if (visitor.firstNeeded() < start + indexes.length) {
        read(number);
        visit(wanted, start, visitor);
      }
    }
  }

  /** Gives each row as {@link RowBits} does. */
  void scanPlanes(int planes, int[] planeOfOutcome, RowBits.Visitor visitor) {
    int words = RowBits.words(indexes.length);
    int[] starts = RowBits.starts(indexes.length, planes, planeOfOutcome);
    long[] bits = new long[(planes + 1) * words];
    for (int number = 0; number < shape.rows(); number++) {
      read(number);
      Arrays.fill(bits, 0);
      for (int column = 0; column < indexes.length; column++) {
        bits[starts[indexes[column]] + (column >> 6)] |= 1L << column;
      }
      visitor.accept(number, bits);
    }
  }

  private void visit(boolean[] wanted, int start, CodePage.RunVisitor visitor) {
    for (int first = 0, end = 1; first < indexes.length; first = end++) {
      if (wanted[indexes[first]]) {
        while (end < indexes.length && indexes[end] == indexes[first]) {
          end++;
        }
        visitor.accept(start + first, start + end, indexes[first]);
      }
    }
  }

  private void read(int number) {
    int pairs = row.list(number, shape.firstColumn(number), page.skipped(number));
    cache.lookUp(row.outcomes, pairs, found);
    Arrays.fill(indexes, 0);
    for (int pair = 0; pair < pairs; pair++) {
      indexes[row.columns[pair]] = found[pair];
    }
  }
}

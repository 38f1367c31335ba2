package org.evenmatch.score;

import java.util.Objects;
import java.util.stream.IntStream;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/** Counts pairs by their scores, which it adds up in 16 bits. */
final class ScoreCounter implements PageCounter {
  private final Ladders ladders;
  private final long lowest;
  private final KeptPlaces.Builder kept;
  private @Nullable SumCounts counts;

  /** Null between pages. */
  private @Nullable RowSums sums;

  private long[] found = {};
  private double keptScore = Double.NaN;
  private int leastKept;
  private int columns;
  private int firstPlace;

  ScoreCounter(Ladders ladders, long bytes) {
    this.ladders = ladders;
    lowest = ladders.prior() + ladders.lowest();
    kept = new KeptPlaces.Builder(bytes / 2);
  }

  @Override
  public Ladders ladders() {
    return ladders;
  }

  @Override
  public void begin(RowSums.Source lines, int width, double keepFrom) {
    if (counts == null || sums != null) {
      counts = new SumCounts(ladders.sums());
    }
    if (keepFrom != keptScore) {
      keptScore = keepFrom;
      leastKept = ladders.leastSum(keepFrom);
    }
    sums = new RowSums(ladders, lines, width);
    found = new long[Lines.words(width)];
    columns = width;
    firstPlace = 0;
    kept.clear();
  }

  @Override
  public void add(int number, int firstColumn, long @Nullable [] skipped) {
    addUp(number, firstColumn, skipped);
  }

  /** The same, and returns the row's sums if it has pairs. */
  @Nullable RowSums addUp(int number, int firstColumn, long @Nullable [] skipped) {
    RowSums row = Objects.requireNonNull(sums);
    int pairs = row.add(number, firstColumn, skipped);
    if (pairs > 0) {
      Objects.requireNonNull(counts).add(row, pairs);
      if (leastKept <= row.ceiling && kept.hasRoom()) {
        keep(row);
      }
    }
    firstPlace += columns;
    return pairs > 0 ? row : null;
  }

  private void keep(RowSums row) {
    row.select(leastKept, Short.MAX_VALUE, found);
    for (int word = row.firstWord; word < row.endWord; word++) {
      for (long rest = found[word]; rest != 0; rest &= rest - 1) {
        int column = RowBits.column(word, rest);
        kept.add(firstPlace + column, row.sums[Lines.placeOfSum(column)]);
      }
    }
  }

  @Override
  public boolean isFull() {
    return false;
  }

  @Override
  public CodePage finish(byte[] packed) {
    int[] pairsOfSum = Objects.requireNonNull(counts).drain();
    sums = null;
    int[] listed = IntStream.range(0, pairsOfSum.length).filter(s -> pairsOfSum[s] > 0).toArray();
    long[] outcomes = new long[listed.length + 1];
    int[] pairs = new int[outcomes.length];
    boolean[] isKept = new boolean[outcomes.length];
    int[] indexOfSum = new int[pairsOfSum.length];
    outcomes[0] = Scorer.SKIPPED;
    pairs[0] = firstPlace;
    for (int index = 1; index < outcomes.length; index++) {
      int sum = listed[index - 1];
      outcomes[index] = Outcomes.ofScore(Math.scalb((double) (lowest + sum), -ladders.scale()));
      pairs[index] = pairsOfSum[sum];
      pairs[0] -= pairs[index];
      isKept[index] = sum >= leastKept;
      indexOfSum[sum] = index;
    }
    return new CodePage(outcomes, pairs, packed, kept.build(indexOfSum, isKept, packed.length));
  }
}

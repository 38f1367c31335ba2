package org.evenmatch.score;

import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts pairs by their whole outcomes, so its pages hold for any weights. A sum of weights such as
 * 0.1 depends on their order, and is only taken once for each outcome.
 */
final class OutcomeCounter implements PageCounter {

  private final Outcomes meaning;
  private final Ladders ladders;
  private final long mostBytes;
  private final KeptPlaces.Builder kept;

  private OutcomeCounts counts = new OutcomeCounts();

  /** By the index in {@link #counts}. */
  private boolean[] isKept = {false};

  private @Nullable RowOutcomes outcomes;
  private @Nullable OutcomeCache cache;
  private int[] indexes = {};
  private double keptScore;
  private int columns;
  private int firstPlace;

  OutcomeCounter(Outcomes meaning, int[][] tests, long bytes) {
    this.meaning = meaning;
    int[][] zeros = Arrays.stream(tests).map(own -> new int[own.length]).toArray(int[][]::new);
    ladders = new Ladders(tests, zeros, 0, 0);
    mostBytes = bytes;
    kept = new KeptPlaces.Builder(bytes / 2);
  }

  @Override
  public Ladders ladders() {
    return ladders;
  }

  @Override
  public void begin(RowSums.Source lines, int width, double keepFrom) {
    outcomes = new RowOutcomes(ladders.tests(), lines, width);
    cache = new OutcomeCache(width, this::indexOf);
    indexes = new int[width];
    keptScore = keepFrom;
    columns = width;
    firstPlace = 0;
    if (counts.size() > 0) {
      counts = new OutcomeCounts();
    }
    counts.indexOf(Scorer.SKIPPED);
    kept.clear();
  }

  @Override
  public void add(int number, int firstColumn, long @Nullable [] skipped) {
    RowOutcomes row = Objects.requireNonNull(outcomes);
    int pairs = row.list(number, firstColumn, skipped);
    count(row, pairs);
    counts.add(0, columns - pairs);
    firstPlace += columns;
  }

  private int indexOf(long outcome) {
    int known = counts.size();
    int index = counts.indexOf(outcome);
    if (index == known) {
      isKept = BooleanArrays.grow(isKept, index + 1);
      isKept[index] = meaning.score(outcome) >= keptScore;
    }
    return index;
  }

  private void count(RowOutcomes row, int pairs) {
    boolean keeps = kept.hasRoom();
    Objects.requireNonNull(cache).lookUp(row.outcomes, pairs, indexes);
    for (int pair = 0; pair < pairs; pair++) {
      int index = indexes[pair];
      counts.add(index, 1);
      if (keeps && isKept[index]) {
        kept.add(firstPlace + row.columns[pair], index);
      }
    }
  }

  @Override
  public boolean isFull() {
    return counts.heapBytes() >= mostBytes;
  }

  @Override
  public CodePage finish(byte[] packed) {
    outcomes = null;
    CodePage met = counts.toPage(packed);
    int[] order = IntStream.range(0, met.outcomes().length).toArray();
    LongArrays.radixSortIndirect(order, met.outcomes(), false);
    long[] rising = new long[order.length];
    int[] pairs = new int[order.length];
    boolean[] areKept = new boolean[order.length];
    int[] newIndexes = new int[order.length];
    for (int index = 0; index < order.length; index++) {
      rising[index] = met.outcomes()[order[index]];
      pairs[index] = met.counts()[order[index]];
      areKept[index] = isKept[order[index]];
      newIndexes[order[index]] = index;
    }
    return new CodePage(rising, pairs, packed, kept.build(newIndexes, areKept, packed.length));
  }
}

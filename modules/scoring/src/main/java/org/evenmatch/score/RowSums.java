package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the weights of one row's pairs from its tests' lines. Each level takes its columns from
 * those that are still open, and a comparison asks for no more lines once none is. The scorer and
 * the reader of a factored page both go through this class, so they ask for the same lines.
 */
final class RowSums {

  /** Gives the lines of a row. */
  interface Source {
    /** Null has no bits. The line may change at the next call for the test. */
    long @Nullable [] line(int test, int row);
  }

  /** Each column's sum, at {@link Lines#placeOfSum}. Columns without a pair have {@link #base}. */
  final short[] sums;

  /** The columns that have a pair with the row. */
  final long[] paired;

  /** {@link #sums} and {@link #paired} are valid from this word, and up to {@link #endWord}. */
  int firstWord;

  final int endWord;
  int base;

  /** No sum of the row is higher. */
  int ceiling;

  private final Ladders ladders;
  private final Source source;
  private final int columns;
  private final int lowest;

  /** A set with no greater spread is added column by column. See {@link Lines#split}. */
  private final int sparse;

  /** The sets of columns that have one level, each with its spread and weight. */
  private final long[][] sets;

  private final int[] sizes;
  private final long[] weights;
  private int setCount;
  private long[] open;
  private final long[] nothing;
  private final int[] listed;

  /** For each comparison, a line of presence that has every column. Such lines never change. */
  private final long[] @Nullable [] everywhere;

  RowSums(Ladders ladders, Source source, int columns) {
    this.ladders = ladders;
    this.source = source;
    this.columns = columns;
    lowest = ladders.lowest();
    int words = Lines.words(columns);
    endWord = Lines.firstWord(columns - 1) + Lines.STEP;
    sums = new short[Long.SIZE * words];
    paired = new long[words];
    open = new long[words];
    sets = new long[Arrays.stream(ladders.tests()).mapToInt(own -> own.length + 1).sum()][words];
    sizes = new int[sets.length];
    weights = new long[sets.length];
    nothing = new long[words];
    listed = new int[columns + SetBits.PADDING];
    everywhere = new long[ladders.tests().length][];
    sparse = endWord / Lines.STEP * 3 / 2;
  }

  /**
   * Adds up a row, and returns its pairs. If it has none, nothing else is valid.
   *
   * @param skipped the columns that another key owns
   */
  int add(int row, int firstColumn, long @Nullable [] skipped) {
    int pairs = findPairs(firstColumn, skipped);
    if (pairs > 0) {
      base = ceiling = -lowest;
      setCount = 0;
      for (int c = 0; c < ladders.tests().length; c++) {
        compare(c, row, pairs == columns);
      }
      int dense = denseFirst();
      Lines.sum(base, sets, weights, dense, firstWord, endWord, sums);
      for (int set = dense; set < setCount; set++) {
        addSparse(sets[set], (short) weights[set]);
      }
    }
    return pairs;
  }

  /** Whether all pairs of the last row have the sum {@link #base}. */
  boolean isEven() {
    return setCount == 0;
  }

  /** Finds the pairs of the last row whose sums lie from {@code least} to {@code most}. */
  void select(int least, int most, long[] found) {
    Lines.between(sums, least, most, paired, firstWord, found);
  }

  private int findPairs(int firstColumn, long @Nullable [] skipped) {
    if (firstColumn >= columns) {
      return 0;
    }
    firstWord = Lines.firstWord(firstColumn);
    int last = (columns - 1) >> 6;
    Arrays.fill(paired, firstWord, firstColumn >> 6, 0);
    Arrays.fill(paired, firstColumn >> 6, last + 1, -1);
    paired[firstColumn >> 6] &= -1L << firstColumn;
    paired[last] &= -1L >>> -columns;
    int pairs = columns - firstColumn;
    if (skipped == null) {
      return pairs;
    }
    Lines.split(paired, skipped, open, paired, firstWord);
    return pairs - (int) Lines.countAndDistance(open, nothing, firstWord);
  }

  @SuppressWarnings("ReferenceEquality")
  private void compare(int comparison, int row, boolean pairsAll) {
    int[] tests = ladders.tests()[comparison];
    long[] present = source.line(tests[0], row);
    if (present == null) {
      return;
    }
    int[] ownWeights = ladders.weights()[comparison];
    int first = setCount;
    long[] undecided = paired;
    int left = Integer.MAX_VALUE;
    if (present != everywhere[comparison]) {
      long spreads = Lines.split(undecided, present, open, sets[first], firstWord);
      addSet((int) (spreads >>> Integer.SIZE), 0);
      left = (int) spreads;
      undecided = open;
      everywhere[comparison] = pairsAll && setCount == first ? present : null;
    }
    for (int level = 1; level < tests.length && left > 0; level++) {
      long[] line = source.line(tests[level], row);
      if (line != null) {
        long spreads = Lines.split(undecided, line, sets[setCount], open, firstWord);
        addSet((int) spreads, ownWeights[level - 1]);
        left = (int) (spreads >>> Integer.SIZE);
        undecided = open;
      }
    }
    if (setCount == first) {
      base += ownWeights[tests.length - 1];
      ceiling += ownWeights[tests.length - 1];
      return;
    }
    open = sets[setCount];
    sets[setCount] = undecided;
    addSet(left, ownWeights[tests.length - 1]);
    dropUsual(first);
  }

  /** Moves the sets that are not sparse to the front, and returns their number. */
  private int denseFirst() {
    int dense = 0;
    for (int set = 0; set < setCount; set++) {
      if (sizes[set] > sparse) {
        swap(set, dense++);
      }
    }
    return dense;
  }

  private void addSparse(long[] set, short weight) {
    for (int i = SetBits.differences(set, nothing, firstWord, listed) - 1; i >= 0; i--) {
      sums[Lines.placeOfSum(listed[i])] += weight;
    }
  }

  private void swap(int one, int other) {
    ObjectArrays.swap(sets, one, other);
    IntArrays.swap(sizes, one, other);
    LongArrays.swap(weights, one, other);
  }

  private void addSet(int size, int weight) {
    sizes[setCount] = size;
    weights[setCount] = weight;
    setCount += size > 0 ? 1 : 0;
  }

  /** Moves the weight of a comparison's largest set into the base, and drops the sets with it. */
  private void dropUsual(int first) {
    int largest = first;
    long highest = weights[first];
    for (int set = first + 1; set < setCount; set++) {
      largest = sizes[set] > sizes[largest] ? set : largest;
      highest = Math.max(highest, weights[set]);
    }
    ceiling += (int) highest;
    long usual = weights[largest];
    base += (int) usual;
    int kept = first;
    for (int set = first; set < setCount; set++) {
      if (weights[set] != usual) {
        weights[set] -= usual;
        swap(set, kept++);
      }
    }
    setCount = kept;
  }
}

package org.evenmatch.score;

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

  /** The sets of columns that have one level, each with its size and weight. */
  private final long[][] sets;

  private final int[] sizes;
  private final long[] weights;
  private int setCount;
  private long[] open;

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
        compare(ladders.tests()[c], ladders.weights()[c], row, pairs);
      }
      Lines.sum(base, sets, weights, setCount, firstWord, endWord, sums);
    }
    return pairs;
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
    return skipped == null ? pairs : pairs - Lines.split(paired, skipped, open, paired, firstWord);
  }

  private void compare(int[] tests, int[] ownWeights, int row, int pairs) {
    long[] present = source.line(tests[0], row);
    if (present == null) {
      return;
    }
    int first = setCount;
    int left = Lines.split(paired, present, open, sets[first], firstWord);
    addSet(pairs - left, 0);
    for (int level = 1; level < tests.length && left > 0; level++) {
      long[] line = source.line(tests[level], row);
      if (line != null) {
        int hits = Lines.split(open, line, sets[setCount], open, firstWord);
        addSet(hits, ownWeights[level - 1]);
        left -= hits;
      }
    }
    long[] rest = open;
    open = sets[setCount];
    sets[setCount] = rest;
    addSet(left, ownWeights[tests.length - 1]);
    dropUsual(first);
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
        long[] columnsOfSet = sets[set];
        sets[set] = sets[kept];
        sets[kept] = columnsOfSet;
        weights[kept++] = weights[set] - usual;
      }
    }
    setCount = kept;
  }
}

package org.evenmatch.score;

import org.evenmatch.record.Column;
import org.evenmatch.score.measure.PackedLists;
import org.jspecify.annotations.Nullable;

/**
 * Scores pairs for one thread. Columns come in the order of {@code ScoreModel.fields()}. A pair's
 * outcome is one non-negative number that holds its level in every comparison.
 */
public interface Scorer {
  /** The outcome of a place in a page that holds no pair of this block. */
  long SKIPPED = -1;

  /** Records readied for {@link #scoreTile}. Immutable, so threads and tiles may share them. */
  interface Rows {
    int size();

    long heapBytes();

    /** What very long texts, or very high code points, make a scorer hold beyond its memory. */
    long scratchBytes();
  }

  /** Tells which pairs of a tile another key owns. */
  interface Exclusions {
    /** Sets bit c of the cleared {@code columns} for every right row c to skip with this row. */
    void mark(int leftRow, long[] columns);
  }

  /** Receives a tile's outcomes in rectangles. Rectangles without any pair may be left out. */
  interface PageSink {
    /** The page holds {@code rows * columns} outcomes, row by row. */
    void accept(int firstRow, int rows, int firstColumn, int columns, CodePage page);
  }

  /** Scores {@code left[i]} against {@code right[i]}, with no set-up cost. For small blocks. */
  void scorePairs(Column[] fields, int[] left, int[] right, int count, long[] outcomes);

  /**
   * The same rows, perhaps with {@link PackedLists}. All methods but {@link #scorePairs} take the
   * result. Only this one and {@link #prepare} take what another scorer has packed.
   */
  Column[] pack(Column[] fields);

  Rows prepare(Column[] fields);

  /** Scores each left row against each right row, or only against later ones if both are one. */
  void scoreTile(Rows left, Rows right, @Nullable Exclusions exclusions, PageSink pages);

  /** Asks that later pages be cheap to scan for their pairs with at least this score. */
  default void keepFrom(double score) {}

  /** An order in which these rows score fast and compress well. Deterministic. */
  int[] order(Column[] fields);

  /** Chooses from some rows of a block what {@link #sort} goes by. Deterministic. */
  int[] sortFields(Column[] sample, int blockSize);

  /** An order in which to cut rows into sub-blocks, so that each holds like rows. */
  int[] sort(Column[] fields, int[] sortFields);

  /** Estimates the nanoseconds a pair for a tile of these rows, from the data alone. */
  double cost(Column[] fields);
}

package org.evenmatch.score;

import org.evenmatch.job.ScoreModel;
import org.jspecify.annotations.Nullable;

/** Counts the pairs of {@link FactoredPage}s, a page at a time and row by row. */
interface PageCounter {
  /**
   * One that counts by score if the model's weights add up exactly, and otherwise by outcome. It
   * takes about so many bytes for a page.
   */
  static PageCounter of(ScoreModel model, int[][] tests, long bytes) {
    Ladders ladders = Ladders.of(model, tests);
    return ladders != null
        ? new ScoreCounter(ladders, bytes)
        : new OutcomeCounter(new Outcomes(model), tests, bytes);
  }

  /** What its pages store. */
  Ladders ladders();

  /** Forgets any unfinished page. See {@link Scorer#keepFrom}. */
  void begin(RowSums.Source lines, int columns, double keepFrom);

  /** Takes the page's next row. See {@link RowSums#add}. */
  void add(int row, int firstColumn, long @Nullable [] skipped);

  /** Whether the page should end. */
  boolean isFull();

  CodePage finish(byte[] packed);
}

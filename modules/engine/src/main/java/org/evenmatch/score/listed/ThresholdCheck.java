package org.evenmatch.score.listed;

/** Whether a similarity reaches a threshold. Values are never blank, so equal ones reach all. */
final class ThresholdCheck extends PairCheck {
  private final Similarity similarity;
  private final double threshold;
  private final double least;

  /** Each pair's two lists. */
  private final int[] left = new int[Long.SIZE];

  private final int[] right = new int[Long.SIZE];

  /** Other levels may ask about the same pairs with thresholds down to {@code least}. */
  ThresholdCheck(Batch batch, Field field, Similarity similarity, double threshold, double least) {
    super(batch, field);
    this.similarity = similarity;
    this.threshold = threshold;
    this.least = least;
  }

  @Override
  long decide(long pairs, long same) {
    long holding = same;
    long open = pairs & ~same;
    if (open == 0) {
      return holding;
    }
    for (long rest = open; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      left[pair] = field.number(batch.left[pair]);
      right[pair] = field.number(batch.right[pair]);
    }
    for (open = similarity.candidates(left, right, open, threshold); open != 0; open &= open - 1) {
      int pair = Long.numberOfTrailingZeros(open);
      holding |= similarity.reaches(left[pair], right[pair], threshold, least) ? 1L << pair : 0;
    }
    return holding;
  }
}

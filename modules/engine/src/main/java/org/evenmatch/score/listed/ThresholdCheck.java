package org.evenmatch.score.listed;

/** Whether a similarity reaches a threshold. Values are never blank, so equal ones reach all. */
final class ThresholdCheck extends PairCheck {
  private final Similarity similarity;
  private final double threshold;
  private final double least;

  /** Other levels may ask about the same pairs with thresholds down to {@code least}. */
  ThresholdCheck(Batch batch, int field, Similarity similarity, double threshold, double least) {
    super(batch, field);
    this.similarity = similarity;
    this.threshold = threshold;
    this.least = least;
  }

  @Override
  long decide(long pairs, long same) {
    int[] numbers = batch.numbers(field);
    long holding = same;
    long open = similarity.candidates(batch, numbers, pairs & ~same, threshold);
    for (; open != 0; open &= open - 1) {
      int pair = Long.numberOfTrailingZeros(open);
      int one = numbers[batch.left[pair]];
      int other = numbers[batch.right[pair]];
      holding |= similarity.reaches(one, other, threshold, least) ? 1L << pair : 0;
    }
    return holding;
  }
}

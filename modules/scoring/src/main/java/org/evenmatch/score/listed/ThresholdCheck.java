package org.evenmatch.score.listed;

/** Whether a similarity reaches a threshold. Values are never blank, so equal ones reach all. */
final class ThresholdCheck extends PairCheck {
  private final Measurements measurements;
  private final double threshold;

  /** One similarity of one field in the window's pairs, for all thresholds that ask about it. */
  static final class Measurements {
    private final PairWindow window;
    private final Field field;
    private final ListSimilarity similarity;

    /** Each pair's two lists. */
    private final int[] left = new int[Long.SIZE];

    private final int[] right = new int[Long.SIZE];
    private final double[] found = new double[Long.SIZE];
    private long seen;

    /** The pairs that no bound settled, and that therefore have a similarity. */
    private long measured;

    Measurements(PairWindow window, Field field, ListSimilarity similarity) {
      this.window = window;
      this.field = field;
      this.similarity = similarity;
    }

    private void measure(long pairs) {
      if (similarity.paysToSearch()) {
        field.searchNumbers(pairs, left, right);
      } else {
        field.quickNumbers(pairs, left, right);
      }
      long open = similarity.candidates(left, right, pairs);
      seen |= pairs;
      measured |= open;
      for (; open != 0; open &= open - 1) {
        int pair = Long.numberOfTrailingZeros(open);
        found[pair] = similarity.of(left[pair], right[pair]);
      }
    }
  }

  ThresholdCheck(Measurements measurements, double threshold) {
    super(measurements.window, measurements.field);
    this.measurements = measurements;
    this.threshold = threshold;
  }

  @Override
  public void forget() {
    super.forget();
    measurements.seen = 0;
    measurements.measured = 0;
  }

  @Override
  long decide(long pairs) {
    long same = same(pairs);
    long open = pairs & ~same;
    if ((open & ~measurements.seen) != 0) {
      measurements.measure(open & ~measurements.seen);
    }
    long holding = same;
    for (open &= measurements.measured; open != 0; open &= open - 1) {
      int pair = Long.numberOfTrailingZeros(open);
      holding |= (measurements.found[pair] >= threshold ? 1L : 0L) << pair;
    }
    return holding;
  }
}

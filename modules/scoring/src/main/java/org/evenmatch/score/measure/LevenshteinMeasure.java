package org.evenmatch.score.measure;

import org.evenmatch.score.kernel.TextPair;
import org.evenmatch.score.kernel.Texts;
import org.evenmatch.score.lanes.Lanes;
import org.evenmatch.score.lanes.LevenshteinLanes;

/** Edit distance. For its {@link ThresholdLevels}, the similarity is the negated distance. */
final class LevenshteinMeasure extends TextMeasure {
  private final LevenshteinLanes kernel;
  private final int limit;

  /** Whether swapping two neighbours is one edit. */
  final boolean swaps;

  LevenshteinMeasure(
      ThresholdLevels thresholds,
      Lanes lanes,
      TextPair pair,
      LevenshteinLanes kernel,
      boolean swaps) {
    super(thresholds, lanes, pair);
    this.kernel = kernel;
    this.swaps = swaps;
    limit = (int) -thresholds.least();
  }

  @Override
  int level(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    pair.load(a, aFrom, aTo, b, bFrom, bTo);
    return thresholds.level(-pair.editDistance(limit, swaps));
  }

  @Override
  boolean canReach(int shorter, int longer) {
    return longer - shorter <= limit;
  }

  @Override
  void compare(Texts texts, int text, int count, LaneHits hits) {
    long open = kernel.compare(texts, text, count, limit, swaps);
    for (int i = 0; i < thresholds.levels().length && open != 0; i++) {
      long found = open & kernel.atMost((int) -thresholds.thresholds()[i]);
      hits.add(found, thresholds.levels()[i]);
      open &= ~found;
    }
  }

  @Override
  public double cost(double length) {
    double band = Math.min(length, limit);
    double inReach = Math.min(1, (2 * band + 4) / length);
    return inReach * Math.min(length, 32 + 2 * band) * (1 + band / 16) / 8;
  }
}

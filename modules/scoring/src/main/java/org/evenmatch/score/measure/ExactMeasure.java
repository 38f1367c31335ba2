package org.evenmatch.score.measure;

/** Equality, as a hash join. */
record ExactMeasure(int firstLevel) implements Measure<Dictionary> {
  @Override
  public Dictionary index(Dictionary values) {
    return values;
  }

  @Override
  public long heapBytes(Dictionary index) {
    return 0;
  }

  @Override
  public void join(Dictionary left, Dictionary right, HitSink hits) {
    for (int value = 0; value < left.size(); value++) {
      int equal = right.find(left, value);
      if (equal >= 0) {
        hits.add(value, equal, firstLevel);
      }
    }
  }

  @Override
  public double cost(double length) {
    return 0;
  }
}

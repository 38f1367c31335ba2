package org.evenmatch.score;

/**
 * One comparison's {@link Deviations} as a whole row of changes for each left group. Where groups
 * are few and deviate often, adding such rows is faster than visiting each deviation.
 */
final class DenseChanges {
  private static final double LEAST_SHARE = 1.0 / 16;
  private static final int LEAST_ROWS_PER_GROUP = 8;

  private final int[] ofRow;
  private final long[][] ofGroup;

  DenseChanges(Deviations comparison, Positions positions) {
    ofRow = comparison.rows().ofRow();
    ofGroup = new long[comparison.rows().count()][positions.next().length];
    long[] ignored = new long[positions.next().length / Long.SIZE + 1];
    for (int group = RowGroups.MISSING + 1; group < ofGroup.length; group++) {
      comparison.apply(comparison.rows().rows().first()[group], positions, ofGroup[group], ignored);
    }
  }

  /** Whether it pays for so many reference rows. */
  static boolean pays(Deviations comparison, int references) {
    return comparison.share() >= LEAST_SHARE
        && comparison.rows().count() * LEAST_ROWS_PER_GROUP <= references;
  }

  static long heapBytes(Deviations comparison, int positions) {
    return (long) Long.BYTES * comparison.rows().count() * positions;
  }

  /** Changes the usual outcomes of a row into its true ones. */
  void apply(int row, long[] outcomes) {
    long[] changes = ofGroup[ofRow[row]];
    for (int position = 0; position < changes.length; position++) {
      outcomes[position] += changes[position];
    }
  }
}

package org.evenmatch.plan;

import org.evenmatch.analysis.BlockTotals;

/** The fewest copies of a block's records that any balanced plan needs. */
public final class CopyBound {
  /** The bound covers blocks with more than this fraction of a worker's mean pairs. */
  static final int SHARE = 64;

  private CopyBound() {}

  public static boolean covers(int size, double meanPairs) {
    return meanPairs > 0 && BlockTotals.pairsOf(size) > meanPairs / SHARE;
  }

  /** A worker that scores p pairs, at most the mean M, holds at least p * sqrt(2 / M) records. */
  public static double of(long size, long owned, double meanPairs) {
    return Math.max((double) size, owned * Math.sqrt(2 / meanPairs));
  }
}

package org.evenmatch.table;

import java.math.BigInteger;

/** An inclusive range of keys' hashes. */
public record HashSpan(long first, long last) {
  public static final HashSpan ALL = new HashSpan(Long.MIN_VALUE, Long.MAX_VALUE);

  /** One of some equal spans: the hashes for which {@link #partOf} gives this part. */
  public static HashSpan part(int part, int parts) {
    // The end of the last part wraps around to the highest hash.
    return new HashSpan(start(part, parts), start(part + 1, parts) - 1);
  }

  public static int partOf(long hash, int parts) {
    return (int) Math.unsignedMultiplyHigh(hash ^ Long.MIN_VALUE, parts);
  }

  private static long start(int part, int parts) {
    BigInteger scaled = BigInteger.valueOf(part).shiftLeft(Long.SIZE);
    return scaled.add(BigInteger.valueOf(parts - 1L)).divide(BigInteger.valueOf(parts)).longValue()
        ^ Long.MIN_VALUE;
  }

  public boolean holds(long hash) {
    return first <= hash && hash <= last;
  }
}

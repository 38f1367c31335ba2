package org.evenmatch.score.kernel;

import java.util.Arrays;

/**
 * Texts as code points, shortest first.
 *
 * @param ids each text's place in the input
 * @param starts text t is {@code codePoints[starts[t]]} up to {@code codePoints[starts[t + 1]]}
 * @param buckets each text's code points counted in {@link #BUCKETS} buckets, each up to 255
 * @param fineBuckets the same in {@link #FINE_BUCKETS}, for long texts in large scripts; else empty
 * @param stem the length of the prefix that all texts share
 * @param alphabet a number above every code point
 */
public record Texts(
    int[] ids,
    int[] starts,
    int[] codePoints,
    byte[] buckets,
    byte[] fineBuckets,
    int stem,
    int alphabet) {
  public static final int BUCKETS = 32;
  public static final int FINE_BUCKETS = 256;

  /** The mean length from which the coarse counts of unrelated texts look alike. */
  private static final int LONG = 48;

  /** Reads {@code size} UTF-8 values that lie end to end. */
  public static Texts of(byte[] bytes, int[] valueStarts, int size) {
    long[] byLength = new long[size];
    int total = 0;
    for (int id = 0; id < size; id++) {
      int length = Utf8.count(bytes, valueStarts[id], valueStarts[id + 1]);
      byLength[id] = (long) length << 32 | id;
      total += length;
    }
    Arrays.sort(byLength);
    int[] ids = new int[size];
    int[] starts = new int[size + 1];
    int[] codePoints = new int[total];
    int stem = size == 0 ? 0 : (int) (byLength[0] >>> 32);
    for (int t = 0; t < size; t++) {
      int id = (int) byLength[t];
      ids[t] = id;
      starts[t + 1] =
          Utf8.decode(bytes, valueStarts[id], valueStarts[id + 1], codePoints, starts[t]);
      stem = shared(codePoints, 0, codePoints, starts[t], stem);
    }
    int largest = 0;
    for (int codePoint : codePoints) {
      largest |= codePoint;
    }
    // The scripts with thousands of characters take three or more bytes for each.
    boolean fine = total > (long) LONG * size && valueStarts[size] > 2L * total;
    byte[] fineBuckets = fine ? count(codePoints, starts, FINE_BUCKETS) : new byte[0];
    return new Texts(
        ids,
        starts,
        codePoints,
        count(codePoints, starts, BUCKETS),
        fineBuckets,
        stem,
        largest + 1);
  }

  public int size() {
    return ids.length;
  }

  public int length(int text) {
    return starts[text + 1] - starts[text];
  }

  /** A code point of a text, or -1 past its end. */
  public int codePointAt(int text, int position) {
    return position < length(text) ? codePoints[starts[text] + position] : -1;
  }

  /** The length of the prefix that two texts share, up to a limit that neither is shorter than. */
  public int sharedPrefix(int text, Texts other, int otherText, int limit) {
    return shared(codePoints, starts[text], other.codePoints, other.starts[otherText], limit);
  }

  public long heapBytes() {
    return 4L * (ids.length + starts.length + codePoints.length)
        + buckets.length
        + fineBuckets.length;
  }

  private static byte[] count(int[] codePoints, int[] starts, int bucketCount) {
    byte[] buckets = new byte[(starts.length - 1) * bucketCount];
    for (int text = 0; text < starts.length - 1; text++) {
      for (int at = starts[text]; at < starts[text + 1]; at++) {
        int bucket = text * bucketCount + (codePoints[at] & (bucketCount - 1));
        buckets[bucket] = (byte) Math.min(255, (buckets[bucket] & 0xFF) + 1);
      }
    }
    return buckets;
  }

  private static int shared(int[] a, int aFrom, int[] b, int bFrom, int limit) {
    int length = 0;
    while (length < limit && a[aFrom + length] == b[bFrom + length]) {
      length++;
    }
    return length;
  }
}

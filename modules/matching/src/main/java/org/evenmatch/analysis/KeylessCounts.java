package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * How many live records of a source lack a key, at most. They are counted exactly, by a hash of
 * their ids' first part. So the counts can be added and subtracted, and stay few whatever the ids.
 *
 * @param buckets those that have a count, ascending
 */
public record KeylessCounts(int[] buckets, long[] counts) {
  private static final int BUCKETS = 4096;

  public long atMostIn(String source) {
    byte[] prefix = (source + ":").getBytes(StandardCharsets.UTF_8);
    int at = Arrays.binarySearch(buckets, bucketOf(prefix, 0, prefix.length));
    return at < 0 ? 0 : counts[at];
  }

  KeylessCounts add(KeylessCounts other, int sign) {
    Counter sum = new Counter();
    sum.add(this, 1);
    sum.add(other, sign);
    return sum.result();
  }

  /** By an id's bytes before its first colon, or -1 if it has none, and so no source. */
  private static int bucketOf(byte[] bytes, int start, int length) {
    for (int at = start; at < start + length; at++) {
      if (bytes[at] == ':') {
        return Math.floorMod(EntryFormat.hash(bytes, start, at), BUCKETS);
      }
    }
    return -1;
  }

  static final class Counter {
    private final Int2LongRBTreeMap counts = new Int2LongRBTreeMap();

    void add(Column ids, int row) {
      counts.addTo(bucketOf(ids.bytes(), ids.start(row), ids.length(row)), 1);
    }

    private void add(KeylessCounts some, int sign) {
      for (int at = 0; at < some.buckets.length; at++) {
        counts.addTo(some.buckets[at], sign * some.counts[at]);
      }
    }

    KeylessCounts result() {
      int[] used = counts.keySet().intStream().filter(bucket -> counts.get(bucket) != 0).toArray();
      return new KeylessCounts(used, Arrays.stream(used).mapToLong(counts::get).toArray());
    }
  }
}

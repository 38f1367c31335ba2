package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The extra round trip of a <em>wide</em> record, whose keys are too many to carry to each of its
 * blocks. It sends each key bare, as a probe. The count stage puts blocks with probes aside and
 * answers, the record then sends only the entries that matter, and those blocks are counted in a
 * second stage.
 *
 * <pre>
 * answer := record position size (small | large)       size counts the bytes after it
 * small  := hasOthers wideCount record* keyLow*        the earlier keys of the other members
 * large  := 2 | 3 digest digest                        3 if all members are wide
 * </pre>
 *
 * A record's number tells its part, and how many keys the wide records before it there have.
 *
 * @param span the keys whose answers share a partition
 * @param each the partitions of answers for each part; 0 if no record is wide
 */
public record Probes(int parts, long span, int each) {
  static final int WITH_OTHERS = 1;
  static final int LARGE = 2;
  static final int LARGE_AND_WIDE = 3;

  /** An answer with its index. */
  private static final int HEAP_PER_KEY = 64;

  /** For parts with up to {@code wideKeys} each, whose answers are read in groups of bytes. */
  public static Probes of(int parts, long wideKeys, long groupBytes) {
    long span = Math.max(1, groupBytes / HEAP_PER_KEY);
    return new Probes(parts, span, Math.toIntExact(Math.ceilDiv(wideKeys, span)));
  }

  static long record(int parts, int part, long keysBefore) {
    return keysBefore * parts + part;
  }

  static long digest(long record, int position) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(record) + position);
  }

  /** The count's partition for the requests to a part. Those for its answers follow. */
  public int requestsOf(int part) {
    return CountWork.FIRST_REPLIES + part * (1 + each);
  }

  /** The count's partition for the answers to a record. */
  int partitionOf(long record) {
    return requestsOf((int) (record % parts)) + 1 + (int) (record / parts / span);
  }
}

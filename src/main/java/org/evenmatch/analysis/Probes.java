package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The bytes of the two extra exchanges that records with many keys take. A record is known by a
 * number, and each of its keys by its position among them.
 *
 * <pre>
 * probe  := key size record position
 * answer := record position size record*      the block's members, or none if it is large
 * </pre>
 *
 * @param span the records whose answers share a partition
 * @param each the partitions for each part of the snapshot
 */
public record Probes(int parts, int span, int each) {
  /** A count of probes or answers, and a sum of their hashes. */
  public record Sum(long count, long digest) {
    public static final Sum ZERO = new Sum(0, 0);

    public Sum plus(Sum other) {
      return new Sum(count + other.count, digest + other.digest);
    }
  }

  /** Numbers the records of parts of up to {@code rows}, for about so many partitions. */
  public static Probes of(int parts, int rows, int partitions) {
    int each = Math.ceilDiv(partitions, parts);
    return new Probes(parts, Math.ceilDiv(rows, each), each);
  }

  static long digest(long record, int position) {
    return HashCommon.murmurHash3(record << Short.SIZE | position);
  }

  long firstRecord(int part) {
    return (long) part * each * span;
  }

  int partitionOf(long record) {
    return (int) (record / span);
  }
}

package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/**
 * The records that a part keeps while their keys go first. Each entry then has a stub for a body.
 * The count asks for the members that own a pair, and only those are sent whole.
 *
 * <pre>
 * kept    := keyCount smallCount bucket* size key* body mark?   the keys and buckets as in an entry
 * stub    := idLength id 0 hash part keysBefore bodySize
 * request := (keysBefore + position) sizeClass              in the partition of its part
 * </pre>
 *
 * {@code keysBefore} counts the keys of the records that the part has kept before this one.
 */
final class KeptRecords {
  private final TaskContext.PartitionWriter output;
  private final int part;
  private final BodyCode code;
  private final int bucketCount;
  private final int markBytes;
  private final int earlyClasses;
  private final long[] wanted;
  private final long[] early;
  private final Checksum.Builder served = new Checksum.Builder();
  private final Checksum.Builder entries;
  private final KeyCodec key = new KeyCodec();
  private final ByteWriter entry = new ByteWriter();
  private int[] buckets = {};
  private long keysBefore;
  private long bytes;

  /** It adds what it sends to a second count to {@code entries}. */
  KeptRecords(
      LateEntryWork work,
      TaskContext.PartitionWriter output,
      BodyCode code,
      KeyLayout layout,
      Checksum.Builder entries) {
    this.output = output;
    this.part = work.part();
    this.code = code;
    this.bucketCount = layout.buckets();
    this.markBytes = layout.markBytes();
    this.earlyClasses = work.earlyClasses();
    this.wanted = new long[Math.toIntExact(Math.ceilDiv(work.keptKeys(), Long.SIZE))];
    this.early = new long[wanted.length];
    this.entries = entries;
  }

  /** A request's share of the coverage check, which ties its number to the key that was meant. */
  static long digest(long keyLow, int part, long number) {
    return EntryFormat.digest(keyLow, HashCommon.murmurHash3(HashCommon.mix(number) + part + 1));
  }

  void readRequests(ByteReader in) {
    while (in.hasMore()) {
      long number = in.readVar();
      wanted[(int) (number >>> 6)] |= 1L << number;
      early[(int) (number >>> 6)] |= in.readVarInt() < earlyClasses ? 1L << number : 0;
    }
  }

  /** Sends the next kept records to the blocks that have asked for them. */
  void send(ByteReader in) {
    while (in.hasMore()) {
      int count = in.readVarInt();
      int small = in.readVarInt();
      buckets = IntArrays.grow(buckets, small, 0);
      for (int next = 0; next < small; next++) {
        buckets[next] = in.readVarInt();
      }
      int size = in.readVarInt();
      keysBefore += count;
      send(in.array(), in.position(), in.position() + size, small);
      in.skip(size);
    }
  }

  private void send(byte[] record, int start, int end, int small) {
    for (int next = 0, at = start; next < small; next++, at += KeyCodec.size(record, at)) {
      long number = keysBefore - 1 - next;
      if ((wanted[(int) (number >>> 6)] & 1L << number) != 0) {
        entry.truncate(0);
        entry.writeSized(record, at, end - at);
        key.read(record, at);
        int partition = buckets[next];
        if ((early[(int) (number >>> 6)] & 1L << number) != 0) {
          partition += bucketCount;
        } else {
          long hash = code.hash(record, KeyCodec.skipAll(record, at), end - markBytes);
          entries.add(EntryFormat.digest(key.low(), hash));
        }
        output.write(partition, entry.array(), 0, entry.size());
        served.add(digest(key.low(), part, number));
        bytes += entry.size();
      }
    }
  }

  Checksum served() {
    return served.build();
  }

  long bytes() {
    return bytes;
  }
}

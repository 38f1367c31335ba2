package org.evenmatch.analysis;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Keys;
import org.evenmatch.record.Column;

/**
 * The bytes in which a record travels to each of its blocks.
 *
 * <pre>
 * entry := key size earlierCount key* body      size counts the bytes after it
 * key   := high low
 * </pre>
 *
 * A body starts with the sized id; {@link Bodies} has the rest.
 */
public final class Entries {
  static final int KEY_BYTES = 2 * Long.BYTES;
  private static final Hasher64 ID_HASHER = Hashing.xxh3_64();

  private Entries() {}

  public static long idHash(Column ids, int row) {
    return idHash(ids.bytes(), ids.start(row), ids.length(row));
  }

  static long idHash(byte[] bytes, int offset, int length) {
    return ID_HASHER.hashBytesToLong(bytes, offset, length);
  }

  /** A member's share of a {@link Tally}'s digest, or that of several from their hashes' sum. */
  public static long digest(long keyLow, long idHash) {
    return (keyLow | 1) * idHash;
  }

  static void writeKey(Keys keys, int key, ByteWriter out) {
    out.writeLong(keys.high()[key]);
    out.writeLong(keys.low()[key]);
  }
}

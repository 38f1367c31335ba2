package org.evenmatch.analysis;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.record.Column;

/**
 * The bytes in which a record travels to each of its blocks.
 *
 * <pre>
 * entry  := size key earlierKey* body mark?            for a bucket; size counts the bytes after it
 * probe  := 0 size key record position body mark?      in place of an entry: see {@link Probes}
 * member := weight length earlierCount number* body    for a big key; length counts the body
 * </pre>
 *
 * {@link KeyCodec} and {@link BodyCodec} have the rest. The earliest key stands last. A member's
 * weight is the length of its text. Only a change round has marks, which tell the record's kind.
 */
public final class EntryFormat {
  /** Stands where an entry has its size. */
  static final int PROBE = 0;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private EntryFormat() {}

  public static long idHash(Column ids, int row) {
    return Chunks.idHash(ids, row);
  }

  static long hash(byte[] bytes, int from, int to) {
    return HASHER.hashBytesToLong(bytes, from, to - from);
  }

  /**
   * A member's share of the {@link BlockTotals} digest, or that of several from their hashes' sum.
   */
  public static long digest(long keyLow, long bodyHash) {
    return (keyLow | 1) * bodyHash;
  }

  /** Writes an entry from its keys, none of which is marked as the last, and its body. */
  static void write(
      byte[] keys,
      int own,
      byte[] earlier,
      int lastEarlier,
      ByteWriter body,
      byte[] mark,
      ByteWriter out) {
    int ownSize = KeyCodec.size(keys, own);
    int earlierSize = lastEarlier < 0 ? 0 : lastEarlier + KeyCodec.size(earlier, lastEarlier);
    out.truncate(0);
    out.writeVar((long) ownSize + earlierSize + body.size() + mark.length);
    int last = out.size() + (lastEarlier < 0 ? 0 : ownSize + lastEarlier);
    out.writeValue(keys, own, ownSize);
    out.writeValue(earlier, 0, earlierSize);
    KeyCodec.markLast(out.array(), last);
    out.write(body.array(), 0, body.size());
    out.write(mark);
  }

  /** Steps to the key of an entry or a probe, and returns the bytes from there to its end. */
  static int readSize(ByteReader in) {
    int size = in.readVarInt();
    return size == PROBE ? in.readVarInt() : size;
  }

  /** Steps over a big key's member to its body, and returns the body's length. */
  static int skipToBody(ByteReader in) {
    in.readVar();
    return BlockReader.skipToBody(in);
  }
}

package org.evenmatch.analysis.code;

import com.dynatrace.hash4j.hashing.HashValue128;
import it.unimi.dsi.fastutil.HashCommon;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyMaker;
import org.evenmatch.job.Keys;

/**
 * Writes and reads keys as entries carry them: as their coded values if those are shorter than
 * their hash. The form depends on the values alone, so two keys are equal if their bytes are.
 *
 * <pre>
 * key := size:4 hasNext:1 code       up to 15 bytes
 *      | 0:4 hasNext:1 0:3 high low
 * </pre>
 *
 * An instance is a cursor. It holds 128 bits that tell the last key read from all others.
 */
public final class KeyCodec {
  private static final int SIZE = 15;
  private static final int HAS_NEXT = 16;
  private static final int HEADER_BITS = 5;
  private static final int HASHED_BYTES = 1 + 2 * Long.BYTES;

  /** By size, the bits of a key in its first and its second word. */
  private static final long[] MASKS = new long[2 * (SIZE + 1)];

  static {
    for (int size = 1; size <= SIZE; size++) {
      MASKS[2 * size] = (size < Long.BYTES ? (1L << (8 * size)) - 1 : -1) & ~HAS_NEXT;
      MASKS[2 * size + 1] = size > Long.BYTES ? (1L << (8 * (size - Long.BYTES))) - 1 : 0;
    }
  }

  private long high;
  private long low;

  /** Whether a key's text was kept, and has no bytes of a late rule's number, which no code has. */
  public static boolean isCodable(Keys.Texts texts, int text) {
    int[] starts = texts.starts();
    return text < texts.size()
        && starts[text + 1] > starts[text]
        && texts.bytes()[starts[text]] >= 0;
  }

  /** Appends a key's text as a key that another follows, or nothing if its hash is shorter. */
  static void writeCoded(
      PrefixCode code, Keys.Texts texts, int text, ByteWriter scratch, ByteWriter out) {
    if (isCodable(texts, text)) {
      int start = out.size();
      PrefixCode.begin(scratch);
      scratch.write(
          texts.bytes(), texts.starts()[text], texts.starts()[text + 1] - texts.starts()[text]);
      code.write(scratch, HEADER_BITS, out);
      if (out.size() - start <= SIZE) {
        out.array()[start] |= (byte) (out.size() - start | HAS_NEXT);
      } else {
        out.truncate(start);
      }
    }
  }

  /** Appends a key's hash as a key that another follows. */
  static void writeHashed(long high, long low, ByteWriter out) {
    out.writeByte(HAS_NEXT);
    out.writeLong(high);
    out.writeLong(low);
  }

  public static int size(byte[] bytes, int at) {
    int size = bytes[at] & SIZE;
    return size == 0 ? HASHED_BYTES : size;
  }

  public static boolean hasNext(byte[] bytes, int at) {
    return (bytes[at] & HAS_NEXT) != 0;
  }

  /** The end of the key at an offset and of all that follow it. */
  public static int skipAll(byte[] bytes, int first) {
    int at = first;
    while (hasNext(bytes, at)) {
      at += size(bytes, at);
    }
    return at + size(bytes, at);
  }

  public static void markLast(byte[] bytes, int at) {
    bytes[at] &= ~HAS_NEXT;
  }

  public static boolean isCoded(byte[] bytes, int at) {
    return (bytes[at] & SIZE) != 0;
  }

  /** The text of a coded key, and some stray bytes. */
  public static byte[] text(PrefixCode code, byte[] bytes, int at) {
    return PrefixDecoder.decodeOne(code, bytes, at, at + size(bytes, at), HEADER_BITS);
  }

  /** The hash of the key at an offset. */
  public static HashValue128 hash(PrefixCode code, JobSpec job, byte[] bytes, int at) {
    if (!isCoded(bytes, at)) {
      return new HashValue128(ByteReader.longAt(bytes, at + 1), ByteReader.longAt(bytes, at + 9));
    }
    return KeyMaker.hash(job, text(code, bytes, at));
  }

  /** Reads the key at an offset, and returns its end. */
  public int read(byte[] bytes, int at) {
    int size = bytes[at] & SIZE;
    if (size == 0) {
      // No code has this bit, so none can be crafted to read like a hash.
      high = ByteReader.longAt(bytes, at + 1) | Long.MIN_VALUE;
      low = ByteReader.longAt(bytes, at + 1 + Long.BYTES);
      return at + HASHED_BYTES;
    }
    high = ByteReader.paddedLongAt(bytes, at + Long.BYTES) & MASKS[2 * size + 1];
    // Both steps can be undone, so different codes never give the same two words.
    low =
        HashCommon.murmurHash3(
            (ByteReader.paddedLongAt(bytes, at) & MASKS[2 * size]) + HashCommon.mix(high));
    return at + size;
  }

  public long high() {
    return high;
  }

  /** These bits are as good as a hash. */
  public long low() {
    return low;
  }
}

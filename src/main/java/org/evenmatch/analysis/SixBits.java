package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * Packs text of small letters, digits, spaces and common punctuation into six bits a byte. These
 * are the ASCII codes with bit 5 set, which is all that {@code fold} leaves of most Latin text.
 */
final class SixBits {
  private static final long BYTES = 0x0101010101010101L;
  private static final long SPACES = 0x20 * BYTES;
  private static final int PACKED_WORD = 6;

  private SixBits() {}

  static int packedSize(int length) {
    return length - length / 4;
  }

  /** Appends the packed text, or nothing if it has other bytes. */
  static boolean pack(ByteWriter text, ByteWriter out) {
    int length = text.size();
    int start = out.size();
    text.writeLong(SPACES);
    text.truncate(length);
    byte[] bytes = text.array();
    long others = 0;
    for (int at = 0; at < length; at += Long.BYTES) {
      long word = ByteReader.longAt(bytes, at);
      others |= word ^ SPACES;
      out.writeLong(squeeze(word));
      out.truncate(out.size() - (Long.BYTES - PACKED_WORD));
    }
    boolean fits = (others & 0xA0A0A0A0A0A0A0A0L) == 0;
    out.truncate(fits ? start + packedSize(length) : start);
    return fits;
  }

  /** Reads a packed text of this length into an empty writer. */
  static void unpack(ByteReader in, int length, ByteWriter text) {
    int at = in.position();
    in.skip(packedSize(length));
    byte[] bytes = in.array();
    if (in.position() + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOfRange(bytes, at, in.position() + Long.BYTES);
      at = 0;
    }
    for (; text.size() < length; at += PACKED_WORD) {
      text.writeLong(spread(ByteReader.longAt(bytes, at)));
    }
    text.truncate(length);
  }

  // Long.compress and Long.expand would do, but are slow on processors without the instruction.
  private static long squeeze(long word) {
    long ones = (word & 0x1F * BYTES) | (word >>> 1 & SPACES);
    long twos = (ones & 0x003F003F003F003FL) | (ones >>> 2 & 0x0FC00FC00FC00FC0L);
    long fours = (twos & 0x00000FFF00000FFFL) | (twos >>> 4 & 0x00FFF00000FFF000L);
    return (fours & 0xFFFFFFL) | (fours >>> 8 & 0xFFFFFF000000L);
  }

  private static long spread(long packed) {
    long fours = (packed & 0xFFFFFFL) | (packed & 0xFFFFFF000000L) << 8;
    long twos = (fours & 0x00000FFF00000FFFL) | (fours & 0x00FFF00000FFF000L) << 4;
    long ones = (twos & 0x003F003F003F003FL) | (twos & 0x0FC00FC00FC00FC0L) << 2;
    return (ones & 0x1F * BYTES) | (ones & SPACES) << 1 | SPACES;
  }
}

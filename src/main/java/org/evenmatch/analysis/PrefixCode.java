package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An order-1 prefix code: each byte has a Huffman code that depends on the byte before it. A byte
 * without one follows an escape, so any text can be written. Bits go lowest first.
 *
 * <p>The bytes from 0xF8 on never occur in UTF-8. This class uses three, and {@link Bodies} two.
 */
final class PrefixCode {
  static final int LEAST_MARK = 0xF8;

  /** Stands before a text. After the text it is padding, and takes no bits. */
  static final int START = 0xFC;

  static final int ESCAPE = 0xFD;

  /** Ends a text. A decoder stops there. */
  static final int END = 0xFF;

  /** With more, texts get no shorter, and the decoder's table outgrows the processor's cache. */
  static final int MOST_BITS = 9;

  private static final long PADDING = 0xFCFCFCFCFCFCFCFCL;

  private static final int STEP = 7;
  private static final int MOST_STEP_BITS = 56;
  private static final int LENGTH_BITS = 8;
  private static final int LENGTH = (1 << LENGTH_BITS) - 1;

  private final byte[] lengths;

  /** By {@link #pair}: the bits, above their number. */
  private final int[] codes = new int[1 << 16];

  private volatile int @Nullable [] lookUp;

  /** Takes the length of each {@link #pair}'s code, or 0 if it has none. */
  PrefixCode(byte[] lengths) {
    this.lengths = lengths;
    for (int previous = 0; previous < 256; previous++) {
      assignCodes(previous);
    }
  }

  /** Two adjacent bytes, as they are read from memory. */
  static int pair(int previous, int symbol) {
    return symbol << 8 | previous;
  }

  /**
   * Appends the code of a text, after so many zero bits, and fills its last byte with zeros. The
   * text's array must have eight more bytes.
   */
  void write(byte[] text, int from, int to, int freeBits, ByteWriter out) {
    int[] table = codes;
    int at = out.size();
    byte[] target = out.room((to - from) / 4 * 9 + 32);
    long waiting = 0;
    int bits = freeBits;
    long previous = START;
    for (int next = from; next < to; ) {
      long word = ByteReader.longAt(text, next) << 8 | previous;
      if (to - next < STEP) {
        long past = -256L << (8 * (to - next));
        word = (word & ~past) | (PADDING & past);
      }
      long step = 0;
      int sum = 0;
      for (int symbol = STEP - 1; symbol >= 0; symbol--) {
        int code = table[(int) (word >>> (8 * symbol)) & (table.length - 1)];
        // A shift uses only the low bits of its distance.
        step = (step << code) | (code >>> LENGTH_BITS);
        sum += code;
      }
      sum &= LENGTH;
      previous = word >>> (8 * STEP);
      if (sum > MOST_STEP_BITS) {
        // Too many escapes: write only the first byte.
        int code = table[(char) word];
        step = (long) code >>> LENGTH_BITS;
        sum = code & LENGTH;
        previous = (word >>> 8) & 0xFF;
        next -= STEP - 1;
      }
      next += STEP;
      waiting |= step << bits;
      bits += sum;
      ByteWriter.setLong(target, at, waiting);
      at += bits >>> 3;
      waiting >>>= bits & 56;
      bits &= 7;
    }
    out.truncate(at + ((bits + 7) >>> 3));
  }

  /**
   * The table for a {@link PrefixDecoder}, by the previous byte and the next {@link #MOST_BITS}
   * bits. An entry has six bits for the bits used, two for the bytes found, and three bytes, the
   * last of which is the next look-up's previous one.
   */
  int[] lookUp() {
    int[] table = lookUp;
    if (table == null) {
      table = makeLookUp();
      lookUp = table;
    }
    return table;
  }

  private void assignCodes(int previous) {
    int[] next = new int[MOST_BITS + 2];
    for (int symbol = 0; symbol < 256; symbol++) {
      next[lengths[pair(previous, symbol)] + 1]++;
    }
    next[1] = 0;
    for (int length = 2; length <= MOST_BITS; length++) {
      next[length] = (next[length] + next[length - 1]) << 1;
    }
    for (int symbol = 0; symbol < 256; symbol++) {
      int length = lengths[pair(previous, symbol)];
      if (length > 0) {
        codes[pair(previous, symbol)] =
            Integer.reverse(next[length]++) >>> -length << LENGTH_BITS | length;
      }
    }
    int escape = codes[pair(previous, ESCAPE)];
    for (int symbol = 0; symbol < 256; symbol++) {
      if (lengths[pair(previous, symbol)] == 0 && symbol != ESCAPE && symbol != START) {
        codes[pair(previous, symbol)] = escape + (symbol << (LENGTH_BITS + (escape & LENGTH))) + 8;
      }
    }
  }

  private int[] makeLookUp() {
    char[] first = new char[256 << MOST_BITS];
    for (int previous = 0; previous < 256; previous++) {
      int row = previous << MOST_BITS;
      Arrays.fill(first, row, row + (1 << MOST_BITS), (char) (ESCAPE << LENGTH_BITS));
      for (int symbol = 0; symbol < 256; symbol++) {
        int length = previous == ESCAPE ? 8 : lengths[pair(previous, symbol)];
        int code = previous == ESCAPE ? symbol : codes[pair(previous, symbol)] >>> LENGTH_BITS;
        for (int bits = code; length > 0 && bits < 1 << MOST_BITS; bits += 1 << length) {
          first[row + bits] = (char) (symbol << LENGTH_BITS | length);
        }
      }
    }
    int[] table = new int[first.length];
    for (int index = 0; index < table.length; index++) {
      table[index] = entry(first, index >>> MOST_BITS, index & (1 << MOST_BITS) - 1);
    }
    return table;
  }

  private static int entry(char[] first, int previous, int bits) {
    int last = previous;
    int used = 0;
    int found = 0;
    int bytes = 0;
    while (found < 3 && last != END) {
      int next = first[last << MOST_BITS | bits >>> used];
      if (used + (next & LENGTH) > MOST_BITS) {
        break;
      }
      used += next & LENGTH;
      last = next >>> LENGTH_BITS;
      if (last == ESCAPE) {
        break;
      }
      bytes |= last << (8 * found++);
    }
    return last << 24 | bytes << 8 | found << 6 | used;
  }
}

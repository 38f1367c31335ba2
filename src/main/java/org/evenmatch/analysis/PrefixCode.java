package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.jspecify.annotations.Nullable;

/**
 * A prefix code by context: each byte has a Huffman code that depends on the byte before it, or on
 * the two before it where that pays most. A byte without one follows an escape, so any text can be
 * written. Bits go lowest first.
 *
 * <p>The bytes from 0xF8 on never occur in UTF-8. This class uses three, and {@link Bodies} three.
 */
final class PrefixCode {
  static final int LEAST_MARK = 0xF8;

  /** Stands before a text. After the text it is padding, and takes no bits. */
  static final int START = 0xFC;

  static final int ESCAPE = 0xFD;

  /** Ends a text. A decoder stops there. */
  static final int END = 0xFF;

  /** With more, texts get no shorter, and the decoder's table outgrows the processor's cache. */
  static final int MOST_BITS = 8;

  private static final long PADDING = 0xFCFCFCFCFCFCFCFCL;

  private static final int STEP = 7;
  private static final int MOST_STEP_BITS = 56;
  private static final int LENGTH_BITS = 8;
  private static final int LENGTH = (1 << LENGTH_BITS) - 1;

  /** A context's codes take this many eights of the table, so that no cache set fills up. */
  private static final int STRIDE = 34;

  /**
   * What defines a code. Contexts 0 to 255 are the previous byte, and the others are pairs.
   *
   * @param pairs the {@link #pair}s of previous bytes that are contexts of their own
   * @param lengths by context and byte, the length of its code, or 0 if it has none
   */
  record Model(int[] pairs, byte[] lengths) {
    static Model unpack(byte[] packed) {
      ByteReader in = new ByteReader(Compression.decompress(packed));
      int[] pairs = new int[in.readVarInt()];
      Arrays.setAll(pairs, _ -> in.readVarInt());
      return new Model(pairs, in.readSized());
    }

    byte[] pack() {
      ByteWriter out = new ByteWriter();
      out.writeVar(pairs.length);
      Arrays.stream(pairs).forEach(out::writeVar);
      out.writeSized(lengths, 0, lengths.length);
      return Compression.compress(out);
    }

    int contexts() {
      return 256 + pairs.length;
    }

    int length(int context, int symbol) {
      return lengths[context << 8 | symbol];
    }
  }

  private final Model model;

  /** By the {@link #pair} of previous bytes, their context times the stride. */
  private final char[] rows = new char[1 << 16];

  /** By context and byte: the bits, above their number. */
  private final int[] codes;

  private volatile @Nullable DecodingTable lookUp;

  PrefixCode(Model model) {
    this.model = model;
    for (int previous = 0; previous < 256; previous++) {
      Arrays.fill(rows, pair(0, previous), pair(0, previous + 1), (char) (previous * STRIDE));
    }
    for (int context = 256; context < model.contexts(); context++) {
      rows[model.pairs[context - 256]] = (char) (context * STRIDE);
    }
    codes = new int[Integer.highestOneBit(8 * STRIDE * model.contexts()) * 2];
    for (int context = 0; context < model.contexts(); context++) {
      assignCodes(context);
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
    char[] rowOf = rows;
    int firstRow = START * STRIDE;
    for (int next = from; next < to; ) {
      long word = ByteReader.longAt(text, next) << 8 | previous;
      if (to - next < STEP) {
        long past = -256L << (8 * (to - next));
        word = (word & ~past) | (PADDING & past);
      }
      long step = 0;
      int sum = 0;
      for (int symbol = STEP - 1; symbol >= 0; symbol--) {
        int row =
            symbol == 0 ? firstRow : rowOf[(int) (word >>> (8 * symbol - 8)) & (rowOf.length - 1)];
        int code =
            table[(8 * row + ((int) (word >>> (8 * symbol + 8)) & 0xFF)) & (table.length - 1)];
        // A shift uses only the low bits of its distance.
        step = (step << code) | (code >>> LENGTH_BITS);
        sum += code;
      }
      sum &= LENGTH;
      int lastPair = (int) (word >>> (8 * STEP - 8));
      if (sum > MOST_STEP_BITS) {
        // Too many escapes: write only the first byte.
        lastPair = (char) word;
        int code = table[8 * firstRow + (lastPair >>> 8)];
        step = (long) code >>> LENGTH_BITS;
        sum = code & LENGTH;
        next -= STEP - 1;
      }
      firstRow = rowOf[lastPair];
      previous = (long) lastPair >>> 8;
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

  /** The table for a {@link PrefixDecoder}. */
  DecodingTable lookUp() {
    DecodingTable table = lookUp;
    if (table == null) {
      table = new DecodingTable(this);
      lookUp = table;
    }
    return table;
  }

  Model model() {
    return model;
  }

  int context(int older, int previous) {
    return rows[pair(older, previous)] / STRIDE;
  }

  /** The bits of a byte that has a code in this context. */
  int bits(int context, int symbol) {
    return codes[8 * STRIDE * context + symbol] >>> LENGTH_BITS;
  }

  private void assignCodes(int context) {
    int row = 8 * STRIDE * context;
    int[] next = new int[MOST_BITS + 2];
    for (int symbol = 0; symbol < 256; symbol++) {
      next[model.length(context, symbol) + 1]++;
    }
    next[1] = 0;
    for (int length = 2; length <= MOST_BITS; length++) {
      next[length] = (next[length] + next[length - 1]) << 1;
    }
    for (int symbol = 0; symbol < 256; symbol++) {
      int length = model.length(context, symbol);
      if (length > 0) {
        codes[row + symbol] = Integer.reverse(next[length]++) >>> -length << LENGTH_BITS | length;
      }
    }
    int escape = codes[row + ESCAPE];
    for (int symbol = 0; symbol < 256; symbol++) {
      if (model.length(context, symbol) == 0 && symbol != ESCAPE && symbol != START) {
        codes[row + symbol] = escape + (symbol << (LENGTH_BITS + (escape & LENGTH))) + 8;
      }
    }
  }
}

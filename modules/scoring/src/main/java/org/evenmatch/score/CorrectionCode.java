package org.evenmatch.score;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Huffman;

/**
 * Writes and reads a {@link Correction}'s lists, as rows that lie end to end. An exception's
 * <i>step</i> is its distance from the one before, and the step's <i>width</i> is the number of
 * bits after its highest. Those bits are noise, and are stored as they are. The level and the width
 * are one <i>symbol</i> of a Huffman code. Short steps come together, so the width before, as a
 * <i>context</i>, chooses among a few such codes.
 *
 * <p>A correction gives each row a <i>list</i> of the columns in which its comparison has another
 * level than in the reference row.
 *
 * <ul>
 *   <li>rows: a size and a Zstandard frame. For each row 0 if it has the next new list, 1 if it has
 *       none, and n + 1 if it has the n-th list again
 *   <li>changes: their count, and for each level what it adds to an outcome, as {@code 2 * change}
 *       or {@code -2 * change - 1}
 *   <li>size: the exceptions in all lists
 *   <li>lengths: four Huffman codes. For each symbol that has a code, {@code 16 * symbols left out
 *       + length}; then 0
 *   <li>bits: a byte that is 1 if they are in a Zstandard frame, a size, and the bits, lowest
 *       first. For each exception its symbol's canonical code, and then {@code width} bits
 * </ul>
 *
 * <p>The lists lie end to end, each as wide as a row. An exception's symbol is {@code 16 * level +
 * width}, and it lies {@code 2^width} plus its bits places after the one before. Half the width
 * before, rounded down and at most 3, chooses the code. The first exception counts from place -1,
 * and uses code 0.
 */
final class CorrectionCode {
  /** No list is empty, so a step is less than two rows. */
  private static final int WIDTHS = 16;

  private static final int CONTEXTS = 4;
  private static final int MOST_BITS = 11;

  /** A stored length is below this. */
  private static final int LENGTHS = 16;

  /** A code takes at least a bit, so only compression makes long runs of exceptions small. */
  private static final int COMPRESSED_BELOW_BITS = 3;

  private CorrectionCode() {}

  static void write(Correction correction, int columns, ByteWriter out) {
    out.writeVar(correction.levels());
    for (int level = 0; level < correction.levels(); level++) {
      out.writeVar(correction.change(level) << 1 ^ correction.change(level) >> 63);
    }
    out.writeVar(correction.size());
    int[] entries = entries(correction, columns);
    int symbols = correction.levels() * WIDTHS;
    long[] weights = new long[CONTEXTS * symbols];
    for (int entry : entries) {
      weights[entry >>> WIDTHS]++;
    }
    int[] table = new int[weights.length];
    for (int first = 0; first < weights.length; first += symbols) {
      byte[] lengths =
          Huffman.lengths(Arrays.copyOfRange(weights, first, first + symbols), MOST_BITS);
      writeLengths(lengths, out);
      int[] codes = Huffman.codes(lengths);
      for (int symbol = 0; symbol < symbols; symbol++) {
        table[first + symbol] =
            codes[symbol] << 16 | lengths[symbol] << 8 | (lengths[symbol] + symbol % WIDTHS);
      }
    }
    writeBits(entries, table, out);
  }

  static Correction read(ByteReader in, int columns, OutcomeCounts counts) {
    long[] changes = new long[in.readVarInt()];
    for (int level = 0; level < changes.length; level++) {
      long stored = in.readVar();
      changes[level] = stored >>> 1 ^ -(stored & 1);
    }
    int size = in.readVarInt();
    short[] lookUp = new short[CONTEXTS << MOST_BITS];
    for (int context = 0; context < CONTEXTS; context++) {
      tabulate(readLengths(in, changes.length * WIDTHS), lookUp, context << MOST_BITS);
    }
    byte[] stored = in.readByte() == 0 ? in.readSized() : Compression.decompress(in.readSized());
    Correction correction = new Correction(changes, counts);
    readBits(Arrays.copyOf(stored, stored.length + Long.BYTES), size, lookUp, columns, correction);
    return correction;
  }

  /** Each exception's context and symbol, above its step without the highest bit. */
  private static int[] entries(Correction correction, int columns) {
    int[] entries = new int[correction.size()];
    int[] sorted = new int[columns + SetBits.PADDING];
    byte[] levels = new byte[columns];
    long[] marks = new long[Math.ceilDiv(columns, Long.SIZE)];
    int symbols = correction.levels() * WIDTHS;
    int last = -1;
    int context = 0;
    for (int list = 1; list <= correction.lists(); list++, last -= columns) {
      mark(correction, list, levels, marks);
      int count = SetBits.drain(marks, sorted);
      for (int i = 0, first = correction.start(list, 0); i < count; last = sorted[i++]) {
        int step = sorted[i] - last;
        int width = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(step);
        int symbol = context * symbols + levels[sorted[i]] * WIDTHS + width;
        entries[first + i] = symbol << WIDTHS | (step ^ 1 << width);
        context = contextAfter(width);
      }
    }
    return entries;
  }

  private static void mark(Correction correction, int list, byte[] levels, long[] marks) {
    short[] columns = correction.columns();
    for (int level = 0; level < correction.levels(); level++) {
      for (int i = correction.start(list, level), end = correction.start(list, level + 1);
          i < end;
          i++) {
        levels[columns[i]] = (byte) level;
        marks[columns[i] >> 6] |= 1L << columns[i];
      }
    }
  }

  private static int contextAfter(int width) {
    return Math.min(CONTEXTS - 1, width >> 1);
  }

  private static void writeLengths(byte[] lengths, ByteWriter out) {
    for (int symbol = 0, next = 0; symbol < lengths.length; symbol++) {
      if (lengths[symbol] > 0) {
        out.writeVar((symbol - next) * LENGTHS + lengths[symbol]);
        next = symbol + 1;
      }
    }
    out.writeVar(0);
  }

  private static byte[] readLengths(ByteReader in, int symbols) {
    byte[] lengths = new byte[symbols];
    for (int symbol = 0, stored; (stored = in.readVarInt()) != 0; symbol++) {
      symbol += stored / LENGTHS;
      lengths[symbol] = (byte) (stored % LENGTHS);
    }
    return lengths;
  }

  /** The table has each code above a byte for its length, and one for that plus its width. */
  private static void writeBits(int[] entries, int[] table, ByteWriter out) {
    byte[] bits = new byte[3 * entries.length + Long.BYTES];
    int at = 0;
    int held = 0;
    long word = 0;
    for (int entry : entries) {
      int code = table[entry >>> WIDTHS];
      // A shift uses only the low bits of its distance.
      word |= (long) ((char) entry << (code >>> 8) | code >>> 16) << held;
      held += (byte) code;
      ByteWriter.setLong(bits, at, word);
      at += held >> 3;
      word >>>= held & ~7;
      held &= 7;
    }
    int length = at + (held + 7) / Byte.SIZE;
    if ((long) Byte.SIZE * length < (long) COMPRESSED_BELOW_BITS * entries.length) {
      out.writeByte(1);
      PageWriter.pack(bits, length, out);
    } else {
      out.writeByte(0);
      out.writeSized(bits, 0, length);
    }
  }

  /** For any next bits, writes the symbol that they begin with, above its code's length. */
  private static void tabulate(byte[] lengths, short[] lookUp, int first) {
    int[] codes = Huffman.codes(lengths);
    for (int symbol = 0; symbol < codes.length; symbol++) {
      int length = lengths[symbol];
      for (int next = codes[symbol]; length > 0 && next < 1 << MOST_BITS; next += 1 << length) {
        lookUp[first + next] = (short) (symbol * LENGTHS + length);
      }
    }
  }

  private static void readBits(
      byte[] bits, int size, short[] lookUp, int columns, Correction correction) {
    int[] list = new int[columns];
    short[] byLevel = new short[columns];
    int count = 0;
    for (int i = 0, at = 0, context = 0, column = -1; i < size; i++) {
      long next = ByteReader.longAt(bits, at >> 3) >>> (at & 7);
      int entry = lookUp[context << MOST_BITS | ((int) next & ((1 << MOST_BITS) - 1))];
      int length = entry & (LENGTHS - 1);
      int width = entry >>> 4 & (WIDTHS - 1);
      at += length + width;
      column += 1 << width | ((int) (next >>> length) & ((1 << width) - 1));
      context = contextAfter(width);
      if (column >= columns) {
        add(list, count, byLevel, correction);
        column -= columns;
        count = 0;
      }
      list[count++] = column << 8 | entry >>> 8;
    }
    add(list, count, byLevel, correction);
  }

  /** Adds a list of columns, each above a byte for its level. */
  private static void add(int[] list, int count, short[] byLevel, Correction correction) {
    int[] ends = new int[correction.levels()];
    for (int i = 0; i < count; i++) {
      ends[list[i] & 0xFF]++;
    }
    for (int level = 0, start = 0; level < ends.length; level++) {
      start += ends[level];
      ends[level] = start - ends[level];
    }
    for (int i = 0; i < count; i++) {
      byLevel[ends[list[i] & 0xFF]++] = (short) (list[i] >> 8);
    }
    correction.add(byLevel, ends);
  }
}

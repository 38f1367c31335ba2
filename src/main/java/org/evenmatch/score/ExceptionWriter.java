package org.evenmatch.score;

import static org.evenmatch.score.ExceptionCode.CONTEXTS;
import static org.evenmatch.score.ExceptionCode.LENGTHS;
import static org.evenmatch.score.ExceptionCode.WIDTHS;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Huffman;

/**
 * Counts and packs the places of a page that have another outcome than their reference row, in the
 * {@link ExceptionCode}. An exception's <i>kind</i> is its outcome, context and width.
 */
final class ExceptionWriter {
  private static final int KINDS = CONTEXTS * WIDTHS;
  private static final int USUAL_MOST_BITS = 11;

  /** A code takes at least a bit, so only compression makes long runs of exceptions small. */
  private static final int COMPRESSED_BELOW_BITS = 3;

  private final OutcomeCounts counts;

  /** Numbers the exceptions' outcomes. */
  private final OutcomeCounts numbers = new OutcomeCounts();

  /** By that number, the outcome that each replaces. */
  private final LongArrayList replaced = new LongArrayList();

  /** Each exception's kind, above its step without the highest bit. */
  private long[] entries = new long[0];

  private byte[] bits = new byte[0];
  private int size;
  private int lastPlace = -1;
  private int context;

  ExceptionWriter(OutcomeCounts counts) {
    this.counts = counts;
  }

  /**
   * Adds a row's exceptions. Within a page, one outcome must always replace the same one.
   *
   * @param columns the first {@code count} are the exceptions' columns, rising
   * @param changes for each column, what it adds to the reference's outcome; zeros afterwards
   */
  void addRow(int firstPlace, int[] columns, int count, ReferenceRow reference, long[] changes) {
    entries = LongArrays.grow(entries, size + count);
    long[] out = entries;
    int at = size;
    int last = lastPlace - firstPlace;
    int before = context;
    int known = replaced.size();
    for (int i = 0; i < count; i++) {
      int column = columns[i];
      long usual = reference.outcome(column);
      int number = numbers.indexOf(usual + changes[column]);
      changes[column] = 0;
      if (number == known) {
        replaced.add(usual);
        known++;
      }
      int width = ExceptionCode.width(column - last);
      int kind = number * KINDS + before * WIDTHS + width;
      out[at + i] = (long) kind << Integer.SIZE | ((column - last) ^ (1 << width));
      before = ExceptionCode.context(width);
      last = column;
    }
    size += count;
    lastPlace = firstPlace + last;
    context = before;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** About what the page's exceptions take, up to its end. */
  long heapBytes() {
    return 20L * size + 24L * KINDS * replaced.size();
  }

  /** Counts and writes the page's exceptions, and forgets them. */
  void moveTo(ByteWriter packed) {
    packed.writeVar(size);
    if (size > 0) {
      writeBits(writeCode(countKinds(), packed), packed);
    }
    numbers.clear();
    replaced.clear();
    size = context = 0;
    lastPlace = -1;
  }

  /** Counting in a loop of its own is faster, since its stores then hold up no look-ups. */
  private int[] countKinds() {
    int[] found = new int[KINDS * replaced.size()];
    long[] all = entries;
    for (int at = 0; at < size; at++) {
      found[(int) (all[at] >>> Integer.SIZE)]++;
    }
    for (int number = 0; number < replaced.size(); number++) {
      int places = 0;
      for (int kind = number * KINDS; kind < (number + 1) * KINDS; kind++) {
        places += found[kind];
      }
      counts.add(counts.indexOf(numbers.outcome(number)), places);
      counts.add(counts.indexOf(replaced.getLong(number)), -places);
    }
    return found;
  }

  /**
   * Returns for each kind its code, above a byte for the code's length and one for all its bits.
   */
  private long[] writeCode(int[] found, ByteWriter packed) {
    Long2IntLinkedOpenHashMap changes = new Long2IntLinkedOpenHashMap();
    int[] firstSymbols = new int[replaced.size()];
    for (int number = 0; number < firstSymbols.length; number++) {
      long change = numbers.outcome(number) - replaced.getLong(number);
      changes.putIfAbsent(change, changes.size());
      firstSymbols[number] = changes.get(change) * WIDTHS;
    }
    packed.writeVar(changes.size());
    changes.keySet().forEach(change -> packed.writeVar(change << 1 ^ change >> 63));
    long[] ofKind = new long[found.length];
    for (int first = 0; first < KINDS; first += WIDTHS) {
      long[] weights = new long[changes.size() * WIDTHS];
      for (int number = 0; number < firstSymbols.length; number++) {
        for (int width = 0; width < WIDTHS; width++) {
          weights[firstSymbols[number] + width] += found[number * KINDS + first + width];
        }
      }
      byte[] lengths =
          Huffman.lengths(
              weights, Math.max(USUAL_MOST_BITS, 1 + ExceptionCode.width(weights.length)));
      writeLengths(lengths, packed);
      int[] codes = Huffman.codes(lengths);
      for (int number = 0; number < firstSymbols.length; number++) {
        for (int width = 0, symbol = firstSymbols[number]; width < WIDTHS; width++, symbol++) {
          ofKind[number * KINDS + first + width] =
              (long) codes[symbol] << 16 | lengths[symbol] << 8 | (lengths[symbol] + width);
        }
      }
    }
    return ofKind;
  }

  private static void writeLengths(byte[] lengths, ByteWriter packed) {
    for (int symbol = 0, next = 0; symbol < lengths.length; symbol++) {
      if (lengths[symbol] > 0) {
        packed.writeVar((symbol - next) * LENGTHS + lengths[symbol]);
        next = symbol + 1;
      }
    }
    packed.writeVar(0);
  }

  private void writeBits(long[] ofKind, ByteWriter packed) {
    bits = ByteArrays.grow(bits, 6 * size + Long.BYTES, 0);
    byte[] out = bits;
    long[] all = entries;
    int at = 0;
    int held = 0;
    long word = 0;
    for (int i = 0; i < size; i++) {
      long code = ofKind[(int) (all[i] >>> Integer.SIZE)];
      // A shift uses only the low bits of its distance.
      word |= ((long) (int) all[i] << (code >>> 8) | code >>> 16) << held;
      held += (byte) code;
      ByteWriter.setLong(out, at, word);
      at += held >> 3;
      word >>>= held & ~7;
      held &= 7;
    }
    int length = at + (held + 7) / Byte.SIZE;
    boolean compressed = (long) Byte.SIZE * length < (long) COMPRESSED_BELOW_BITS * size;
    packed.writeByte(compressed ? 1 : 0);
    if (compressed) {
      PageWriter.pack(out, length, packed);
    } else {
      packed.writeSized(out, 0, length);
    }
  }
}

package org.evenmatch.score;

import static org.evenmatch.score.ExceptionCode.CONTEXTS;
import static org.evenmatch.score.ExceptionCode.LENGTHS;
import static org.evenmatch.score.ExceptionCode.WIDTHS;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Huffman;

/** Steps through the exceptions that an {@link ExceptionWriter} packed for one page. */
final class ExceptionReader {
  /** Pages with more changes times outcomes than this keep only recent answers. */
  private static final int MOST_REMEMBERED = 1 << 14;

  private final long[] outcomes;
  private final OutcomeCounts indexes = new OutcomeCounts();
  private final long[] changes;

  /** By context and the next bits: the symbol, above a byte for its code's length. */
  private final int[] lookUp;

  private final int mostBits;
  private final byte[] bits;

  /** The question to {@link #index} plus one, above its answer. */
  private final long[] remembered;

  private int left;
  private int bitsRead;
  private int context;
  private int place = -1;
  private int change;

  /** Starts at the first exception. */
  ExceptionReader(ByteReader packed, long[] outcomes) {
    this.outcomes = outcomes;
    left = packed.readVarInt();
    changes = new long[left == 0 ? 0 : packed.readVarInt()];
    for (int number = 0; number < changes.length; number++) {
      long stored = packed.readVar();
      changes[number] = stored >>> 1 ^ -(stored & 1);
    }
    byte[][] lengths = new byte[left == 0 ? 0 : CONTEXTS][changes.length * WIDTHS];
    int longest = 0;
    for (byte[] code : lengths) {
      longest = Math.max(longest, readLengths(packed, code));
    }
    mostBits = longest;
    lookUp = new int[lengths.length << mostBits];
    for (int number = 0; number < lengths.length; number++) {
      tabulate(lengths[number], number << mostBits);
    }
    byte[] stored = left == 0 ? new byte[0] : readBits(packed);
    bits = Arrays.copyOf(stored, stored.length + Long.BYTES);
    Arrays.stream(outcomes).forEach(indexes::indexOf);
    long questions = Math.min((long) changes.length * outcomes.length, MOST_REMEMBERED - 1);
    remembered = new long[2 * Integer.highestOneBit((int) questions)];
    advance();
  }

  /** The current exception's place, or the largest int after the last. */
  int place() {
    return place;
  }

  /** The index of its outcome, from that of the reference's. */
  int index(int referenceIndex) {
    long question = (long) change * outcomes.length + referenceIndex + 1;
    int slot = (int) question & (remembered.length - 1);
    if (remembered[slot] >>> 21 != question) {
      remembered[slot] =
          question << 21 | indexes.indexOf(outcomes[referenceIndex] + changes[change]);
    }
    return (int) remembered[slot] & ((1 << 21) - 1);
  }

  /** Goes on to the first exception at or after a place. */
  void skipTo(int target) {
    while (place < target) {
      advance();
    }
  }

  void advance() {
    if (left == 0) {
      place = Integer.MAX_VALUE;
      return;
    }
    left--;
    long next = ByteReader.longAt(bits, bitsRead >> 3) >>> (bitsRead & 7);
    int entry = lookUp[context << mostBits | ((int) next & ((1 << mostBits) - 1))];
    int width = (entry >> 8) & (WIDTHS - 1);
    bitsRead += (byte) entry + width;
    place += (1 << width) | ((int) (next >>> entry) & ((1 << width) - 1));
    change = (entry >>> 8) / WIDTHS;
    context = ExceptionCode.context(width);
  }

  private static byte[] readBits(ByteReader packed) {
    return packed.readByte() == 0 ? packed.readSized() : Compression.decompress(packed.readSized());
  }

  /** Returns the longest. */
  private static int readLengths(ByteReader packed, byte[] lengths) {
    int longest = 0;
    for (int symbol = 0, stored; (stored = packed.readVarInt()) != 0; symbol++) {
      symbol += stored / LENGTHS;
      lengths[symbol] = (byte) (stored % LENGTHS);
      longest = Math.max(longest, lengths[symbol]);
    }
    return longest;
  }

  private void tabulate(byte[] lengths, int first) {
    int[] codes = Huffman.codes(lengths);
    for (int symbol = 0; symbol < codes.length; symbol++) {
      int length = lengths[symbol];
      for (int next = codes[symbol]; length > 0 && next < 1 << mostBits; next += 1 << length) {
        lookUp[first + next] = symbol << 8 | length;
      }
    }
  }
}

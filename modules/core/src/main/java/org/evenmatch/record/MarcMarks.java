package org.evenmatch.record;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;

/**
 * Lists where a page's fields end, and perhaps where its subfields start. Searching for one after
 * another mispredicts a branch each time, and takes three times as long.
 */
final class MarcMarks {
  static final int TERMINATOR = 0x1E;

  private static final int WORDS_AT_ONCE = 512;

  /** Only the lowest bit tells a subfield's delimiter from a terminator. */
  private static final long LOWEST_BITS = ByteSearch.HIGH_BITS >>> 7;

  private final long compared;
  private final long[] wide = new long[WORDS_AT_ONCE];
  private final byte[] bits = new byte[WORDS_AT_ONCE + Long.BYTES];
  private int[] places = {};
  private int count;

  MarcMarks(boolean withSubfields) {
    compared = withSubfields ? ~LOWEST_BITS : -1;
  }

  /** Gives the places below {@code end} in order, and then {@code end}, until the next call. */
  int[] find(byte[] page, int end) {
    count = 0;
    int at = 0;
    for (int words; (words = Math.min(WORDS_AT_ONCE, (end - at) / Long.BYTES)) > 0; ) {
      compare(page, at, words, compared, wide);
      narrow(wide, words, bits);
      Arrays.fill(bits, words, words + Long.BYTES, (byte) 0);
      reserve(words * Long.BYTES);
      for (int word = 0; word < words; word += Long.BYTES) {
        add(ByteReader.longAt(bits, word), at + word * Long.BYTES);
      }
      at += words * Long.BYTES;
    }
    reserve(0);
    if (at < end) {
      add(bitsOf(ByteReader.wordAt(page, at, end), compared), at);
    }
    places[count] = end;
    return places;
  }

  /** For each of some offsets, the number of the first place from there on. */
  int[] firsts(int[] offsets) {
    return Arrays.stream(offsets)
        .map(offset -> Arrays.binarySearch(places, 0, count, offset))
        .map(found -> found < 0 ? ~found : found)
        .toArray();
  }

  /** The compiler vectorizes this loop and the next, but not both as one. */
  private static void compare(byte[] page, int from, int words, long compared, long[] out) {
    for (int word = 0; word < words; word++) {
      out[word] = bitsOf(ByteReader.longAt(page, from + word * Long.BYTES), compared);
    }
  }

  private static void narrow(long[] in, int words, byte[] out) {
    for (int word = 0; word < words; word++) {
      out[word] = (byte) in[word];
    }
  }

  private static long bitsOf(long word, long compared) {
    return ByteSearch.matchBits(word & compared, TERMINATOR);
  }

  private void reserve(int more) {
    if (places.length < count + more + Long.SIZE) {
      places = Arrays.copyOf(places, 2 * count + more + Long.SIZE);
    }
  }

  /** Writes four places at a time, of which the surplus is overwritten later. */
  private void add(long marks, int first) {
    int[] out = places;
    long left = marks;
    int at = count;
    do {
      for (int step = 0; step < 4; step++, left &= left - 1) {
        out[at++] = first + Long.numberOfTrailingZeros(left);
      }
    } while (left != 0);
    count += Long.bitCount(marks);
  }
}

package org.evenmatch.analysis;

import java.util.Arrays;

/**
 * Builds the table in which a {@link PrefixDecoder} finds what the next {@link
 * PrefixCode#MOST_BITS} bits mean. It has a row for each context, and some for escaped bytes.
 *
 * <pre>
 * entry := usedBits:8 nextRow:11 0:10 foundBytes:3 bytes:32      lowest first
 * </pre>
 */
final class DecodingTable {
  /** The row after the end of a text, which finds nothing. */
  private static final int ENDED = 0;

  /** The row in which a text starts. */
  private static final int FIRST = 1;

  /** The row of a plain byte, where the context that follows depends on that byte alone. */
  private static final int PLAIN = 2;

  private static final int BITS = PrefixCode.MOST_BITS;
  private static final int NEXT_ROW = 0x7FF << BITS;
  static final long FIRST_ENTRY = FIRST << BITS;

  private final PrefixCode code;
  private final PrefixCode.Model model;
  private final int[] rowOfContext;

  /** By the previous byte, the row of a plain byte after it. */
  private final int[] plainRows = new int[256];

  private int rows = PLAIN + 1;

  DecodingTable(PrefixCode code) {
    this.code = code;
    this.model = code.model();
    Arrays.fill(plainRows, PLAIN);
    for (int pair : model.pairs()) {
      if (plainRows[pair & 0xFF] == PLAIN) {
        plainRows[pair & 0xFF] = rows++;
      }
    }
    rowOfContext = new int[model.contexts()];
    for (int context = 0; context < rowOfContext.length; context++) {
      boolean hasCodes = model.length(context, PrefixCode.ESCAPE) > 0;
      rowOfContext[context] =
          context == PrefixCode.START ? FIRST : hasCodes ? rows++ : plainRows[previous(context)];
    }
    rowOfContext[PrefixCode.END] = ENDED;
  }

  static long lookUp(long[] table, long lastEntry, long bits) {
    return table[((int) lastEntry & NEXT_ROW) | ((int) bits & ((1 << BITS) - 1))];
  }

  static int usedBits(long entry) {
    return (int) entry & 63;
  }

  static int foundBytes(long entry) {
    return (int) entry >>> 29;
  }

  static int bytes(long entry) {
    return (int) (entry >>> 32);
  }

  /** All ones if the entry ends a text, and otherwise 0. */
  static int ended(long entry) {
    return (((int) entry & NEXT_ROW) - 1) >> 31;
  }

  long[] build() {
    long[] single = new long[rows << BITS];
    fillPlain(single, PLAIN, PrefixCode.END);
    for (int previous = 0; previous < 256; previous++) {
      if (plainRows[previous] != PLAIN) {
        fillPlain(single, plainRows[previous], previous);
      }
    }
    fillPlain(single, FIRST, PrefixCode.START);
    for (int context = 0; context < rowOfContext.length; context++) {
      if (model.length(context, PrefixCode.ESCAPE) > 0) {
        fillCoded(single, context);
      }
    }
    long[] table = new long[single.length];
    for (int index = FIRST << BITS; index < table.length; index++) {
      table[index] = extend(single, single[index], index & ((1 << BITS) - 1));
    }
    return table;
  }

  private int previous(int context) {
    return context < 256 ? context : model.pairs()[context - 256] >>> 8;
  }

  private void fillPlain(long[] single, int row, int previous) {
    for (int symbol = 0; symbol < 256; symbol++) {
      fill(single, row, symbol, 8, entry(previous, symbol));
    }
  }

  private void fillCoded(long[] single, int context) {
    int previous = previous(context);
    for (int symbol = 0; symbol < 256; symbol++) {
      int length = model.length(context, symbol);
      if (length > 0) {
        long entry =
            symbol == PrefixCode.ESCAPE
                ? (long) plainRows[previous] << BITS
                : entry(previous, symbol);
        fill(single, rowOfContext[context], code.bits(context, symbol), length, entry);
      }
    }
  }

  private long entry(int previous, int symbol) {
    return (long) symbol << 32
        | (long) rowOfContext[code.context(previous, symbol)] << BITS
        | 1 << 29;
  }

  private static void fill(long[] single, int row, int bits, int length, long entry) {
    for (int index = bits; index < 1 << BITS; index += 1 << length) {
      single[row << BITS | index] = entry | length;
    }
  }

  /** Adds to an entry of one code all further ones that these bits hold whole. */
  private static long extend(long[] single, long first, int bits) {
    long entry = first;
    while (foundBytes(entry) < Integer.BYTES && ended(entry) == 0) {
      long next = lookUp(single, entry, bits >>> usedBits(entry));
      if (usedBits(entry) + usedBits(next) > BITS) {
        break;
      }
      entry =
          (entry & ~NEXT_ROW) + (int) next + ((long) bytes(next) << (32 + 8 * foundBytes(entry)));
    }
    return entry;
  }
}

package org.evenmatch.analysis.code;

import java.util.Arrays;

/**
 * Tells a {@link PrefixDecoder} what the next {@link PrefixCode#MOST_BITS} bits mean. It has a row
 * for each context, and some for escaped bytes. Each look-up waits only for the previous step, so
 * the steps are kept apart, in a table that is small enough to stay in the cache.
 *
 * <pre>
 * step  := usedBits:6 nextRow:10      lowest first
 * found := bytes:24 count:8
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
  private static final int ROW_SHIFT = 6;
  private static final int USED = (1 << ROW_SHIFT) - 1;
  private static final int COUNT_SHIFT = 24;
  static final int FIRST_STEP = FIRST << ROW_SHIFT;

  final char[] steps;
  final int[] found;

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
    steps = new char[Integer.highestOneBit(2 * rows - 1) << BITS];
    found = new int[steps.length];
    fillRows();
    char[] singleSteps = steps.clone();
    int[] singleFound = found.clone();
    for (int index = FIRST << BITS; index < rows << BITS; index++) {
      extend(index, singleSteps, singleFound);
    }
  }

  static int index(int lastStep, long bits) {
    return ((lastStep & ~USED) << (BITS - ROW_SHIFT)) + ((int) bits & ((1 << BITS) - 1));
  }

  static int usedBits(int step) {
    return step & USED;
  }

  static int count(int found) {
    return found >>> COUNT_SHIFT;
  }

  /** All ones if the step ends a text, and otherwise 0. */
  static int ended(int step) {
    return (step - FIRST_STEP) >> 31;
  }

  private void fillRows() {
    fillPlain(PLAIN, PrefixCode.END);
    fillPlain(FIRST, PrefixCode.START);
    for (int previous = 0; previous < 256; previous++) {
      if (plainRows[previous] != PLAIN) {
        fillPlain(plainRows[previous], previous);
      }
    }
    for (int context = 0; context < rowOfContext.length; context++) {
      if (model.length(context, PrefixCode.ESCAPE) > 0) {
        fillCoded(context);
      }
    }
  }

  private int previous(int context) {
    return context < 256 ? context : model.pairs()[context - 256] >>> 8;
  }

  private void fillPlain(int row, int previous) {
    for (int symbol = 0; symbol < 256; symbol++) {
      fill(row, symbol, 8, previous, symbol);
    }
  }

  private void fillCoded(int context) {
    for (int symbol = 0; symbol < 256; symbol++) {
      int length = model.length(context, symbol);
      if (length > 0) {
        fill(rowOfContext[context], code.bits(context, symbol), length, previous(context), symbol);
      }
    }
  }

  private void fill(int row, int bits, int length, int previous, int symbol) {
    boolean escapes = symbol == PrefixCode.ESCAPE;
    int next = escapes ? plainRows[previous] : rowOfContext[code.context(previous, symbol)];
    for (int index = row << BITS | bits; index < (row + 1) << BITS; index += 1 << length) {
      steps[index] = (char) (next << ROW_SHIFT | length);
      found[index] = escapes ? 0 : 1 << COUNT_SHIFT | symbol;
    }
  }

  /** Adds to a look-up of one code all further ones that its bits hold whole. */
  private void extend(int index, char[] singleSteps, int[] singleFound) {
    while (count(found[index]) < 3 && ended(steps[index]) == 0) {
      int used = usedBits(steps[index]);
      int next = index(steps[index], (index & ((1 << BITS) - 1)) >>> used);
      if (used + usedBits(singleSteps[next]) > BITS) {
        return;
      }
      steps[index] = (char) (singleSteps[next] + used);
      int symbol = singleFound[next] & 0xFF;
      found[index] += singleFound[next] - symbol + (symbol << (8 * count(found[index])));
    }
  }
}

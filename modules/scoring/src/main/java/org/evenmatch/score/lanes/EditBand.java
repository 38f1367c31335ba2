package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.lanes.Lines.LONGS;
import static org.evenmatch.score.lanes.Lines.STEP;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;

/**
 * The edit distance between one text and a group of others, with a bit for each of the others.
 *
 * <p>With a limit of k, at most 2k + 1 cells of each row of the edit matrix matter, and k + 1 if
 * the others all have one length. A <i>state</i> holds them after some letters of the one text: the
 * first cell as a binary counter, and then for each cell whether it rises or falls from the cell
 * before. The counter starts so high that a cell's total overflows exactly when its distance passes
 * the limit. States are kept in numbered slots, so that a text can go on from the prefix that it
 * shares with another.
 */
public final class EditBand {
  /** The texts of a group. */
  public static final int LANES = Long.SIZE * STEP;

  /** The counter has room for this limit. */
  public static final int MOST_LIMIT = 31;

  /** The counter's digits. One more vector remembers an overflow. */
  private static final int DIGITS = 6;

  private static final int CELLS_AT = (DIGITS + 1) * STEP;

  private final int limit;

  private final int slotSize;
  private long[] states;

  /** The cells before the main diagonal's, and all cells. */
  private int before;

  private int cells;

  /** Where a slot's cells start. They always end with the slot. */
  private int cellsAt;

  /** The digits of each lane's total, and then the lanes that are within the limit. */
  private final long[] totals = new long[CELLS_AT];

  /** For swaps: the cells that count as matches of the letter in hand. */
  private final long[] matches;

  /** For swaps: for each slot, the cells in which its last letter made the distance grow. */
  private long[] grown = new long[0];

  /** It must be {@link #fit} before it reads. With {@code swaps}, it can {@link #readWithSwaps}. */
  public EditBand(int limit, boolean swaps) {
    matches = new long[swaps ? (2 * limit + 1) * STEP : 0];
    this.limit = limit;
    slotSize = CELLS_AT + 2 * (2 * limit + 2) * STEP;
    states = new long[0];
    reserve(1);
  }

  /**
   * Narrows the band to texts that are from {@code least} to {@code most} letters longer than the
   * one text, both within the limit. Slot 0 then has the state before any letter. Tells whether the
   * other slots still hold.
   */
  public boolean fit(int least, int most) {
    int lower = (limit - least) / 2;
    int upper = (limit + most) / 2;
    if (lower == before && lower + upper + 1 == cells) {
      return true;
    }
    before = lower;
    cells = lower + upper + 1;
    cellsAt = slotSize - 2 * (cells + 1) * STEP;
    for (int digit = 0; digit < DIGITS; digit++) {
      setAll(digit * STEP, -((63L - limit - upper) >> digit & 1));
    }
    for (int cell = 1; cell < cells; cell++) {
      setAll(cellsAt + 2 * cell * STEP, cell <= lower ? 0 : -1);
      setAll(cellsAt + (2 * cell + 1) * STEP, cell <= lower ? -1 : 0);
    }
    return false;
  }

  /** How many cells the band lacks at its start, compared with the widest. */
  public int inset() {
    return limit - before;
  }

  public int cells() {
    return cells;
  }

  /** Makes room for so many slots. The cell beyond the band always rises. */
  public void reserve(int slots) {
    int known = states.length / slotSize;
    if (known < slots) {
      states = Arrays.copyOf(states, slots * slotSize);
      grown = Arrays.copyOf(grown, slots * matches.length);
      for (int slot = known; slot < slots; slot++) {
        setAll((slot + 1) * slotSize - 2 * STEP, -1);
      }
    }
  }

  private void setAll(int at, long word) {
    Arrays.fill(states, at, at + STEP, word);
  }

  /**
   * Reads a letter. The two slots may be one.
   *
   * @param equal from {@code at} on, for each cell the lanes that have the letter there
   */
  public void read(long[] equal, int at, int fromSlot, int toSlot) {
    long[] state = states;
    int in = fromSlot * slotSize + cellsAt + 2 * STEP;
    int out = toSlot * slotSize + cellsAt;
    LongVector carry =
        LongVector.fromArray(LONGS, equal, at)
            .or(LongVector.fromArray(LONGS, state, in + STEP))
            .not();
    for (int digit = 0; digit < DIGITS * STEP; digit += STEP) {
      LongVector bits = LongVector.fromArray(LONGS, state, fromSlot * slotSize + digit);
      bits.lanewise(XOR, carry).intoArray(state, toSlot * slotSize + digit);
      carry = bits.and(carry);
    }
    LongVector.fromArray(LONGS, state, fromSlot * slotSize + DIGITS * STEP)
        .or(carry)
        .intoArray(state, toSlot * slotSize + DIGITS * STEP);
    // Whether the cell on the left rose or fell from the one above it.
    LongVector leftRose = LongVector.broadcast(LONGS, -1);
    LongVector leftFell = LongVector.zero(LONGS);
    for (int cell = 0, end = cells * STEP; cell < end; cell += STEP) {
      LongVector aboveRose = LongVector.fromArray(LONGS, state, in + 2 * cell);
      LongVector aboveFell = LongVector.fromArray(LONGS, state, in + 2 * cell + STEP);
      LongVector stays = LongVector.fromArray(LONGS, equal, at + cell).or(aboveFell).or(leftFell);
      stays.or(leftRose).not().or(leftFell).intoArray(state, out + 2 * cell);
      stays.and(leftRose).intoArray(state, out + 2 * cell + STEP);
      leftRose = aboveFell.or(stays.or(aboveRose).not());
      leftFell = stays.and(aboveRose);
    }
  }

  /**
   * Reads a letter, and takes a swap with the last letter for one edit. A cell then counts as a
   * match if the two letters cross there, and the distance grew in the cell before on its diagonal.
   *
   * @param lastAt the {@code at} of the last letter, or -1 if this one is the first
   */
  public void readWithSwaps(long[] equal, int at, int lastAt, int fromSlot, int toSlot) {
    if (lastAt < 0) {
      System.arraycopy(equal, at, matches, 0, cells * STEP);
    } else {
      addSwaps(equal, at, lastAt, fromSlot * matches.length);
    }
    noteGrowth(fromSlot * slotSize + cellsAt + 2 * STEP, toSlot * matches.length);
    read(matches, 0, fromSlot, toSlot);
  }

  private void addSwaps(long[] equal, int at, int lastAt, int grownAt) {
    for (int cell = 0, end = cells * STEP; cell < end; cell += STEP) {
      LongVector.fromArray(LONGS, equal, at + cell - STEP)
          .and(LongVector.fromArray(LONGS, equal, lastAt + cell + STEP))
          .and(LongVector.fromArray(LONGS, grown, grownAt + cell))
          .or(LongVector.fromArray(LONGS, equal, at + cell))
          .intoArray(matches, cell);
    }
  }

  /** Keeps the opposite of what {@link #read} calls "stays", which it has no time to store. */
  private void noteGrowth(int in, int grownAt) {
    long[] state = states;
    LongVector leftFell = LongVector.zero(LONGS);
    for (int cell = 0, end = cells * STEP; cell < end; cell += STEP) {
      LongVector stays =
          LongVector.fromArray(LONGS, matches, cell)
              .or(LongVector.fromArray(LONGS, state, in + 2 * cell + STEP))
              .or(leftFell);
      stays.not().intoArray(grown, grownAt + cell);
      leftFell = stays.and(LongVector.fromArray(LONGS, state, in + 2 * cell));
    }
  }

  /**
   * Reads two letters, the second one cell behind the first, so that the row between them stays in
   * registers. The band must have at least two cells.
   */
  public void readTwo(long[] equal, int at, int secondAt, int fromSlot, int toSlot) {
    countTwo(equal, at, secondAt, fromSlot * slotSize, toSlot * slotSize);
    long[] state = states;
    int in = fromSlot * slotSize + cellsAt + 2 * STEP;
    int out = toSlot * slotSize + cellsAt;
    int last = (cells - 1) * STEP;
    LongVector rose = LongVector.fromArray(LONGS, state, in);
    LongVector fell = LongVector.fromArray(LONGS, state, in + STEP);
    LongVector first = LongVector.fromArray(LONGS, equal, at).or(fell);
    LongVector leftRose = fell.or(first.or(rose).not());
    LongVector leftFell = first.and(rose);
    LongVector lowRose = LongVector.broadcast(LONGS, -1);
    LongVector lowFell = LongVector.zero(LONGS);
    for (int cell = 0; cell < last; cell += STEP) {
      LongVector aboveRose = LongVector.fromArray(LONGS, state, in + 2 * cell + 2 * STEP);
      LongVector aboveFell = LongVector.fromArray(LONGS, state, in + 2 * cell + 3 * STEP);
      LongVector stays =
          LongVector.fromArray(LONGS, equal, at + cell + STEP).or(aboveFell).or(leftFell);
      LongVector midRose = stays.or(leftRose).not().or(leftFell);
      LongVector midFell = stays.and(leftRose);
      leftRose = aboveFell.or(stays.or(aboveRose).not());
      leftFell = stays.and(aboveRose);
      LongVector low = LongVector.fromArray(LONGS, equal, secondAt + cell).or(midFell).or(lowFell);
      low.or(lowRose).not().or(lowFell).intoArray(state, out + 2 * cell);
      low.and(lowRose).intoArray(state, out + 2 * cell + STEP);
      lowRose = midFell.or(low.or(midRose).not());
      lowFell = low.and(midRose);
    }
    LongVector low = LongVector.fromArray(LONGS, equal, secondAt + last).or(lowFell);
    low.or(lowRose).not().or(lowFell).intoArray(state, out + 2 * last);
    low.and(lowRose).intoArray(state, out + 2 * last + STEP);
  }

  /** Adds to the counter what two letters add to the first cell. */
  private void countTwo(long[] equal, int at, int secondAt, int from, int to) {
    long[] state = states;
    int in = from + cellsAt + 2 * STEP;
    LongVector rose = LongVector.fromArray(LONGS, state, in);
    LongVector fell = LongVector.fromArray(LONGS, state, in + STEP);
    LongVector stays = LongVector.fromArray(LONGS, equal, at).or(fell);
    LongVector nextFell =
        LongVector.fromArray(LONGS, equal, at + STEP)
            .or(LongVector.fromArray(LONGS, state, in + 3 * STEP))
            .or(stays.and(rose))
            .and(fell.or(stays.or(rose).not()));
    LongVector staysAgain = LongVector.fromArray(LONGS, equal, secondAt).or(nextFell);
    LongVector one = stays.lanewise(XOR, staysAgain);
    LongVector lowest = LongVector.fromArray(LONGS, state, from);
    lowest.lanewise(XOR, one).intoArray(state, to);
    LongVector carry = stays.or(staysAgain).not().or(lowest.and(one));
    for (int digit = STEP; digit < DIGITS * STEP; digit += STEP) {
      LongVector bits = LongVector.fromArray(LONGS, state, from + digit);
      bits.lanewise(XOR, carry).intoArray(state, to + digit);
      carry = bits.and(carry);
    }
    LongVector.fromArray(LONGS, state, from + DIGITS * STEP)
        .or(carry)
        .intoArray(state, to + DIGITS * STEP);
  }

  /**
   * Adds up each lane's cell on the diagonal where its text will end, and tells whether any is
   * within the limit. Distances never fall along a diagonal, so no other lane can end within it.
   *
   * @param reaching from {@code at} on, for each cell and one more, the lanes that end on its
   *     diagonal or a later one
   */
  public boolean total(int slot, long[] reaching, int at) {
    long[] state = states;
    int from = slot * slotSize;
    LongVector d0 = LongVector.fromArray(LONGS, state, from);
    LongVector d1 = LongVector.fromArray(LONGS, state, from + STEP);
    LongVector d2 = LongVector.fromArray(LONGS, state, from + 2 * STEP);
    LongVector d3 = LongVector.fromArray(LONGS, state, from + 3 * STEP);
    LongVector d4 = LongVector.fromArray(LONGS, state, from + 4 * STEP);
    LongVector d5 = LongVector.fromArray(LONGS, state, from + 5 * STEP);
    LongVector over = LongVector.fromArray(LONGS, state, from + 6 * STEP);
    int end = cells * STEP;
    // A rise adds 2, a fall 0, and any other cell 1.
    for (int cell = STEP; cell < end; cell += STEP) {
      LongVector counted = LongVector.fromArray(LONGS, reaching, at + cell);
      int in = from + cellsAt + 2 * cell;
      LongVector two = LongVector.fromArray(LONGS, state, in).and(counted);
      LongVector one = LongVector.fromArray(LONGS, state, in + STEP).and(counted).or(two).not();
      LongVector carry1 = two.or(one.and(d0));
      LongVector carry2 = d1.and(carry1);
      LongVector carry3 = d2.and(carry2);
      LongVector carry4 = d3.and(carry3);
      LongVector carry5 = d4.and(carry4);
      over = over.or(d5.and(carry5));
      d5 = d5.lanewise(XOR, carry5);
      d4 = d4.lanewise(XOR, carry4);
      d3 = d3.lanewise(XOR, carry3);
      d2 = d2.lanewise(XOR, carry2);
      d1 = d1.lanewise(XOR, carry1);
      d0 = d0.lanewise(XOR, one);
    }
    LongVector within =
        LongVector.fromArray(LONGS, reaching, at)
            .and(LongVector.fromArray(LONGS, reaching, at + end).or(over).not());
    d0.intoArray(totals, 0);
    d1.intoArray(totals, STEP);
    d2.intoArray(totals, 2 * STEP);
    d3.intoArray(totals, 3 * STEP);
    d4.intoArray(totals, 4 * STEP);
    d5.intoArray(totals, 5 * STEP);
    within.intoArray(totals, DIGITS * STEP);
    return within.reduceLanes(OR) != 0;
  }

  /**
   * One word of the lanes whose last {@link #total} was at most this, which is within the limit.
   */
  public long atMost(int distance, int word) {
    int spare = limit - distance;
    long carry = 0;
    for (int digit = 0; digit < DIGITS && spare > 0; digit++) {
      long bits = totals[digit * STEP + word];
      carry = (spare >> digit & 1) == 0 ? carry & bits : carry | bits;
    }
    return totals[DIGITS * STEP + word] & ~carry;
  }
}

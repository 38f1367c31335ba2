package org.evenmatch.job;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/**
 * Items in groups of equal ones. Equal items may stay apart, which only costs time, so no input can
 * make the search for them slow.
 *
 * @param codes each item's group. Groups are numbered in the order of their first items.
 * @param firsts each group's first item
 */
record Groups(int[] codes, int[] firsts) {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Set in a hash, and clear in a number that is a whole list. */
  private static final long HASHED = Long.MIN_VALUE;

  private static final int MOST_PROBES = 8;

  /** A table with a slot for every possible number may be this much longer than the items. */
  private static final int SLOTS_PER_ITEM = 8;

  int count() {
    return firsts.length;
  }

  static Groups ofNumbers(long[] numbers) {
    int shift = Long.numberOfLeadingZeros(Math.max(MOST_PROBES, 2L * numbers.length - 1));
    int[] slots = new int[(1 << -shift) + MOST_PROBES];
    int[] codes = new int[numbers.length];
    int[] firsts = new int[numbers.length];
    int count = 0;
    for (int item = 0; item < numbers.length; item++) {
      int slot = (int) ((numbers[item] * MULTIPLIER) >>> shift);
      int last = slot + MOST_PROBES;
      while (slots[slot] != 0 && numbers[slots[slot] - 1] != numbers[item] && slot + 1 < last) {
        slot++;
      }
      int known = slots[slot] - 1;
      if (known >= 0 && numbers[known] == numbers[item]) {
        codes[item] = codes[known];
      } else {
        slots[slot] = item + 1;
        codes[item] = count;
        firsts[count++] = item;
      }
    }
    return new Groups(codes, Arrays.copyOf(firsts, count));
  }

  /** The same for numbers below a limit. All negative ones are equal, and may be changed. */
  static Groups ofNumbers(long[] numbers, long limit) {
    if (limit > (long) SLOTS_PER_ITEM * numbers.length) {
      for (int item = 0; item < numbers.length; item++) {
        numbers[item] |= numbers[item] >> 63;
      }
      return ofNumbers(numbers);
    }
    int[] slots = new int[(int) limit + 1];
    int[] codes = new int[numbers.length];
    int[] firsts = new int[Math.min(slots.length, numbers.length)];
    int count = 0;
    for (int item = 0; item < numbers.length; item++) {
      int slot = (int) (numbers[item] | numbers[item] >> 63) + 1;
      if (slots[slot] == 0) {
        firsts[count] = item;
        slots[slot] = ++count;
      }
      codes[item] = slots[slot] - 1;
    }
    return new Groups(codes, Arrays.copyOf(firsts, count));
  }

  /** Groups a column's rows by whether they have a value. */
  static Groups ofPresence(Column lists) {
    int[] rowStarts = lists.rowStarts();
    int[] codes = new int[lists.rows()];
    if (codes.length == 0) {
      return new Groups(codes, codes);
    }
    int first = -lists.count(0) >>> 31;
    for (int row = 0; row < codes.length; row++) {
      codes[row] = ((rowStarts[row] - rowStarts[row + 1]) >>> 31) ^ first;
    }
    int other = 1;
    while (other < codes.length && codes[other] == 0) {
      other++;
    }
    return new Groups(codes, other < codes.length ? new int[] {0, other} : new int[] {0});
  }

  /** Groups a column's rows by their lists of values. */
  static Groups ofLists(Column lists) {
    int[] rowStarts = lists.rowStarts();
    int empty = 0;
    while (empty < lists.rows() && lists.count(empty) > 0) {
      empty++;
    }
    // The first empty row stands for all, and its place among the listed rows is its own number.
    int[] rows = new int[Math.min(lists.rows(), lists.values() + 1) + 1];
    int count = 0;
    for (int row = 0; row < lists.rows(); row++) {
      rows[count] = row;
      count += ((rowStarts[row] - rowStarts[row + 1]) | (row - empty - 1)) >>> 31;
    }
    Groups listed = ofLists(lists, rows, count);
    if (count == lists.rows()) {
      return listed;
    }
    int[] codes = new int[lists.rows()];
    Arrays.fill(codes, listed.codes[empty]);
    for (int item = 0; item < count; item++) {
      codes[rows[item]] = listed.codes[item];
    }
    return new Groups(codes, DictionaryColumn.at(rows, listed.firsts));
  }

  private static Groups ofLists(Column lists, int[] rows, int count) {
    long[] numbers = new long[count];
    long any = 0;
    for (int item = 0; item < count; item++) {
      numbers[item] = number(lists, rows[item]);
      any |= numbers[item];
    }
    Groups groups = ofNumbers(numbers);
    boolean collided = false;
    for (int item = 0; item < count && any < 0; item++) {
      if (numbers[item] < 0 && !equal(lists, rows[item], rows[groups.firsts[groups.codes[item]]])) {
        // No list has this number, whose highest byte is too large for a length.
        numbers[item] = Long.MAX_VALUE - item;
        collided = true;
      }
    }
    return collided ? ofNumbers(numbers) : groups;
  }

  /** One short value with its length, or else a hash of the list. */
  private static long number(Column lists, int row) {
    int start = lists.start(lists.rowStarts()[row]);
    int end = lists.start(lists.rowStarts()[row + 1]);
    int length = end - start;
    byte[] bytes = lists.bytes();
    if (length < Long.BYTES && lists.count(row) <= 1) {
      return (ByteReader.paddedLongAt(bytes, start) & ~(-1L << (8 * length)))
          | ((long) length << 56);
    }
    return hash(bytes, start, end) | HASHED;
  }

  /** Of at least one byte. */
  static long hash(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    int at = from;
    for (; at < to - Long.BYTES; at += Long.BYTES) {
      hash = Long.rotateLeft(hash, 29) + ByteReader.longAt(bytes, at) * MULTIPLIER;
    }
    return (Long.rotateLeft(hash, 29) ^ ByteReader.wordAt(bytes, at, to)) * MULTIPLIER;
  }

  private static boolean equal(Column lists, int row, int other) {
    if (row == other) {
      return true;
    }
    int count = lists.count(row);
    int first = lists.rowStarts()[row];
    int otherFirst = lists.rowStarts()[other];
    boolean equal = count == lists.count(other);
    for (int i = 1; i < count && equal; i++) {
      equal = lists.length(first + i) == lists.length(otherFirst + i);
    }
    return equal
        && Arrays.equals(
            lists.bytes(),
            lists.start(first),
            lists.start(first + count),
            lists.bytes(),
            lists.start(otherFirst),
            lists.start(otherFirst + count));
  }
}

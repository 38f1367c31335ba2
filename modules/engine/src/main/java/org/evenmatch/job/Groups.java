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

  /** Groups a column's rows by their lists of values. */
  static Groups ofLists(Column lists) {
    long[] numbers = new long[lists.rows()];
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] = number(lists, row);
    }
    Groups groups = ofNumbers(numbers);
    boolean collided = false;
    for (int row = 0; row < numbers.length; row++) {
      if (numbers[row] < 0 && !equal(lists, row, groups.firsts[groups.codes[row]])) {
        // No list has this number, whose highest byte is too large for a length.
        numbers[row] = Long.MAX_VALUE - row;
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

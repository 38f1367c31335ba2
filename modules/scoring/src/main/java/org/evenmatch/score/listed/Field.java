package org.evenmatch.score.listed;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/**
 * One field of the rows in a window. Each place has a <i>tag</i>, which equal lists share. A single
 * value of under eight bytes is its own tag, and so most pairs are settled without text.
 */
final class Field {
  /** The bit of a tag that does not tell the whole list. */
  private static final long PARTIAL = Long.MIN_VALUE;

  /** The bit of a tag whose list has several values. */
  private static final int SEVERAL = 62;

  /** From this many pairs on, it is quicker to compare the tags of all 64. */
  private static final int MOST_PAIRS = 40;

  private static final int UNNUMBERED = -1;

  final int index;

  /** Value v is the bytes from {@code starts[v]} up to {@code starts[v + 1]}. */
  byte[] bytes = {};

  int[] starts = {};
  private int[] rowStarts = {};

  private final Lists lists;
  private final int[] rows;
  private final int[] left;
  private final int[] right;

  /** The number of places that have a tag. */
  private int tagged;

  private final long[] tags;

  /** The bits that any tag has. */
  private long flags;

  /** For each place, one that is known to have an equal list, if only itself. */
  private final int[] twins;

  /** For each place, the number that a search gave. */
  private final int[] numbers;

  /** A new number for each of the first {@link #appended} places. */
  private final int[] ownNumbers;

  private int appended;

  // The window's pairs whose lists have been compared, and those of them that are equal.
  private long compared;
  private long same;

  Field(int index, PairWindow window) {
    this.index = index;
    lists = window.lists;
    rows = window.rows;
    left = window.left;
    right = window.right;
    tags = new long[rows.length];
    twins = new int[rows.length];
    numbers = new int[rows.length];
    ownNumbers = new int[rows.length];
  }

  /** Empties the window, and turns to a column. */
  void reset(Column column) {
    bytes = column.bytes();
    starts = column.valueStarts();
    rowStarts = column.rowStarts();
    tagged = 0;
    appended = 0;
    flags = 0;
  }

  /** Sets this field's bit for those of some places that have a value. */
  void markPresent(long[] presence, int from, int to) {
    for (int place = from; place < to; place++) {
      presence[place] |= (long) ((first(place) - end(place)) >>> 31) << index;
    }
  }

  /** Call it when the window has taken other pairs. */
  void forgetPairs() {
    compared = 0;
    same = 0;
  }

  /** A place has the values from this one up to {@link #end}. */
  int first(int place) {
    return rowStarts[rows[place]];
  }

  int end(int place) {
    return rowStarts[rows[place] + 1];
  }

  /** Those of some pairs that have equal lists. The window has so many places. */
  long same(long pairs, int places) {
    if ((pairs & ~compared) != 0) {
      tag(places);
      compare(pairs & ~compared);
    }
    return same & pairs;
  }

  /** Those of some pairs that have more than two values. {@link #same} comes first. */
  long several(long pairs) {
    long found = 0;
    for (long rest = pairs & -(flags >>> SEVERAL & 1); rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      found |= ((tags[left[pair]] | tags[right[pair]]) >>> SEVERAL & 1) << pair;
    }
    return found;
  }

  /** False if two tagged places' lengths in bytes are further apart than {@code most}. */
  boolean areNearInLength(int one, int other, int most) {
    return (((tags[one] >> 56) - (tags[other] >> 56) + most) & 63) <= 2L * most;
  }

  /** Finds the numbers in {@link Lists} of some such pairs' sides. */
  void searchNumbers(long pairs, int[] ofLeft, int[] ofRight) {
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      ofLeft[pair] = number(left[pair]);
      ofRight[pair] = number(right[pair]);
    }
  }

  /** The same without a search, so that only twins share a number. */
  void quickNumbers(long pairs, int[] ofLeft, int[] ofRight) {
    for (; appended < tagged; appended++) {
      ownNumbers[appended] = lists.append(index, first(appended), end(appended));
    }
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      ofLeft[pair] = ownNumbers[twins[left[pair]]];
      ofRight[pair] = ownNumbers[twins[right[pair]]];
    }
  }

  private int number(int place) {
    int number = numbers[place];
    if (number == UNNUMBERED) {
      int twin = twins[place];
      number =
          numbers[twin] == UNNUMBERED
              ? lists.add(index, first(place), end(place), tags[place])
              : numbers[twin];
      numbers[twin] = number;
      numbers[place] = number;
    }
    return number;
  }

  /**
   * The tag of a text: its last seven bytes, and the low bits of its length. It takes no branch.
   */
  static long tagOf(byte[] bytes, int from, int to) {
    int kept = Math.min(to - from, Long.BYTES - 1);
    int top = ((to - from) & 63) | (kept - (to - from)) >>> 31 << 7;
    return (ByteReader.paddedLongAt(bytes, to - kept) & ~(-1L << (8 * kept))) | (long) top << 56;
  }

  private void tag(int places) {
    long all = flags;
    for (int place = tagged; place < places; place++) {
      int first = first(place);
      int end = end(place);
      long tag =
          tagOf(bytes, starts[first], starts[end])
              | ((first + 1L - end) >> 63 & (PARTIAL | 1L << SEVERAL));
      tags[place] = tag;
      all |= tag;
    }
    System.arraycopy(PairWindow.THEMSELVES, tagged, twins, tagged, places - tagged);
    Arrays.fill(numbers, tagged, places, UNNUMBERED);
    flags = all;
    tagged = places;
  }

  private void compare(long pairs) {
    long equal = 0;
    if (Long.bitCount(pairs) >= MOST_PAIRS) {
      // Places beyond the window's pairs are stale, but valid.
      for (int pair = Long.SIZE - 1; pair >= 0; pair--) {
        equal = 2 * equal + haveOneTag(pair);
      }
      equal &= pairs;
    } else {
      for (long rest = pairs; rest != 0; rest &= rest - 1) {
        int pair = Long.numberOfTrailingZeros(rest);
        equal |= haveOneTag(pair) << pair;
      }
    }
    for (long rest = flags < 0 ? equal : 0; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      int one = left[pair];
      int other = right[pair];
      if (((twins[one] ^ twins[other]) & (tags[one] >> 63)) != 0 && !join(one, other)) {
        equal ^= 1L << pair;
      }
    }
    compared |= pairs;
    same |= equal;
  }

  /** 1 if a pair's tags are equal and otherwise 0, without a branch. */
  private long haveOneTag(int pair) {
    return (long) Long.numberOfLeadingZeros(tags[left[pair]] ^ tags[right[pair]]) >>> 6;
  }

  /** Whether two places have equal lists. If so, they become twins. */
  private boolean join(int one, int other) {
    int a = first(one);
    int b = first(other);
    int count = end(one) - a;
    if (count != end(other) - b || !Lists.areEqual(bytes, starts, a, bytes, starts, b, count)) {
      return false;
    }
    int twin = Math.min(twins[one], twins[other]);
    twins[one] = twin;
    twins[other] = twin;
    return true;
  }
}

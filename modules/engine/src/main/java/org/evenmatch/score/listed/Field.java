package org.evenmatch.score.listed;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/**
 * One field of the rows in a batch's window. Each place has a <i>tag</i>, which equal lists share.
 * A single value of under eight bytes is its own tag, and so most pairs are settled without text.
 */
final class Field {
  /** The bit of a tag that does not tell the whole list. */
  private static final long PARTIAL = Long.MIN_VALUE;

  /** The bit of a tag whose list has several values. */
  private static final int SEVERAL = 62;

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

  /** For each place, one that is known to have an equal list, if only itself. */
  private final short[] twins;

  private final int[] numbers;

  // Sets of the batch's pairs. The last two are known only for the first.
  private long compared;
  private long same;
  private long several;

  Field(int index, Batch batch) {
    this.index = index;
    lists = batch.lists;
    rows = batch.rows;
    left = batch.left;
    right = batch.right;
    tags = new long[rows.length];
    twins = new short[rows.length];
    numbers = new int[rows.length];
  }

  /** Empties the window, and turns to a column. */
  void reset(Column column) {
    bytes = column.bytes();
    starts = column.valueStarts();
    rowStarts = column.rowStarts();
    tagged = 0;
  }

  /** Sets this field's bit for those of some places that have a value. */
  void markPresent(long[] presence, int from, int to) {
    for (int place = from; place < to; place++) {
      presence[place] |= (long) ((first(place) - end(place)) >>> 31) << index;
    }
  }

  /** Call it when the batch has taken other pairs. */
  void forgetPairs() {
    compared = 0;
    same = 0;
    several = 0;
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

  /** Of the pairs that {@link #same} was asked about, those with more than two values. */
  long several() {
    return several;
  }

  /** The number that {@link Lists} has for a place of such a pair. */
  int number(int place) {
    int number = numbers[place];
    if (number == UNNUMBERED) {
      int twin = twins[place];
      number = numbers[twin] == UNNUMBERED ? lists.add(index, first(place), end(place)) : numbers[twin];
      numbers[twin] = number;
      numbers[place] = number;
    }
    return number;
  }

  /** Mixes the length of a text with its first and last bytes. It takes no branch. */
  long glance(int from, int to) {
    int length = to - from;
    long head = ByteReader.paddedLongAt(bytes, from) & ~(-1L << (8 * Math.min(length, 7)));
    long tail = ByteReader.paddedLongAt(bytes, Math.max(from, to - Long.BYTES));
    long isLong = (7L - length) >> 63;
    return ((head | (long) length << 56) + (tail * 0x9E3779B97F4A7C15L & isLong)) | (isLong & PARTIAL);
  }

  private void tag(int places) {
    for (int place = tagged; place < places; place++) {
      int first = first(place);
      int end = end(place);
      long isList = (first + 1L - end) >> 63;
      tags[place] =
          (glance(starts[first], starts[end]) & ~(1L << SEVERAL)) | (isList & (PARTIAL | 1L << SEVERAL));
      twins[place] = (short) place;
      numbers[place] = UNNUMBERED;
    }
    tagged = places;
  }

  private void compare(long pairs) {
    long equal = 0;
    long partial = 0;
    long lists = 0;
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      long one = tags[left[pair]];
      long other = tags[right[pair]];
      long difference = one ^ other;
      equal |= ((difference - 1) & ~difference) >>> 63 << pair;
      partial |= one >>> 63 << pair;
      lists |= ((one | other) >>> SEVERAL & 1) << pair;
    }
    for (long rest = equal & partial; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      if (twins[left[pair]] != twins[right[pair]] && !join(left[pair], right[pair])) {
        equal ^= 1L << pair;
      }
    }
    compared |= pairs;
    same |= equal;
    several |= lists;
  }

  /** Whether two places have equal lists. If so, they become twins. */
  private boolean join(int one, int other) {
    int a = first(one);
    int b = first(other);
    int count = end(one) - a;
    if (count != end(other) - b
        || !Arrays.equals(bytes, starts[a], starts[a + count], bytes, starts[b], starts[b + count])
        || !Lists.areCutAlike(starts, a, starts, b, count)) {
      return false;
    }
    short twin = (short) Math.min(twins[one], twins[other]);
    twins[one] = twin;
    twins[other] = twin;
    return true;
  }
}

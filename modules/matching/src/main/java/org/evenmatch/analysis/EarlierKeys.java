package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.score.Scorer;
import org.jspecify.annotations.Nullable;

/**
 * The earlier keys that a block's members share with each other. Two members that have one in
 * common are a pair of that key's block, not of this one.
 *
 * @param rowStarts member m has {@code keys[rowStarts[m]]} up to {@code keys[rowStarts[m + 1]]}
 * @param keys the keys, numbered within the block, or among the {@link BigKeys} for one of those
 */
public record EarlierKeys(int rows, int[] rowStarts, int[] keys) {
  /** Members are grouped by this many of the commonest keys, if those are common at all. */
  private static final int GROUPING_KEYS = 16;

  public boolean isEmpty() {
    return rowStarts[rows] == 0;
  }

  /** One more than the highest key number. */
  int keyCount() {
    int highest = -1;
    for (int at = 0; at < rowStarts[rows]; at++) {
      highest = Math.max(highest, keys[at]);
    }
    return highest + 1;
  }

  int[] keySizes() {
    int[] sizes = new int[keyCount()];
    for (int at = 0; at < rowStarts[rows]; at++) {
      sizes[keys[at]]++;
    }
    return sizes;
  }

  public EarlierKeys select(int[] order, int from, int to) {
    int[] starts = new int[to - from + 1];
    IntArrayList selected = new IntArrayList();
    for (int i = from; i < to; i++) {
      int row = order[i];
      selected.addElements(
          selected.size(), keys, rowStarts[row], rowStarts[row + 1] - rowStarts[row]);
      starts[i - from + 1] = selected.size();
    }
    return new EarlierKeys(to - from, starts, selected.elements());
  }

  /** The members {@code from} up to {@code to}. */
  EarlierKeys range(int from, int to) {
    return select(IntStream.range(from, to).toArray(), 0, to - from);
  }

  public static EarlierKeys concatenate(List<EarlierKeys> lists) {
    EarlierKeysBuilder all = new EarlierKeysBuilder();
    for (EarlierKeys list : lists) {
      for (int row = 0; row < list.rows; row++) {
        for (int at = list.rowStarts[row]; at < list.rowStarts[row + 1]; at++) {
          all.add(list.keys[at]);
        }
        all.endRow();
      }
    }
    return all.build();
  }

  void writeTo(ByteWriter out) {
    for (int row = 0; row < rows; row++) {
      out.writeVar(rowStarts[row + 1] - rowStarts[row]);
      for (int at = rowStarts[row]; at < rowStarts[row + 1]; at++) {
        out.writeVar(keys[at]);
      }
    }
  }

  static EarlierKeys readFrom(ByteReader in) {
    EarlierKeysBuilder overlap = new EarlierKeysBuilder();
    while (in.hasMore()) {
      overlap.readRow(in);
    }
    return overlap.build();
  }

  /** The members by their keys, or null if those are too varied. Each member's keys must rise. */
  @Nullable EarlierKeySets sets() {
    EarlierKeySets.Builder sets = new EarlierKeySets.Builder();
    for (int row = 0; row < rows; row++) {
      sets.add(keys, rowStarts[row], rowStarts[row + 1], 1);
    }
    return sets.build();
  }

  /**
   * Reorders members so that those with the same common keys are adjacent, and otherwise keeps
   * their order. Whole tiles then belong to another key and need no work.
   */
  public int[] group(int[] order) {
    int[] sizes = keySizes();
    int[] common =
        IntStream.range(0, sizes.length).filter(key -> sizes[key] > rows / GROUPING_KEYS).toArray();
    if (common.length == 0) {
      return order;
    }
    IntArrays.stableSort(common, (a, b) -> Integer.compare(sizes[b], sizes[a]));
    long[] bits = new long[sizes.length];
    for (int i = 0; i < Math.min(common.length, GROUPING_KEYS); i++) {
      bits[common[i]] = 1L << (Integer.SIZE + GROUPING_KEYS - i);
    }
    long[] sorted = new long[rows];
    for (int i = 0; i < rows; i++) {
      sorted[i] = i;
      for (int at = rowStarts[order[i]]; at < rowStarts[order[i] + 1]; at++) {
        sorted[i] |= bits[keys[at]];
      }
    }
    Arrays.sort(sorted);
    return IntStream.range(0, rows).map(i -> order[(int) sorted[i]]).toArray();
  }

  /** Which pairs of these members and {@code right}'s another key owns; null if there are none. */
  public Scorer.@Nullable Exclusions exclusions(EarlierKeys right) {
    if (isEmpty() || right.isEmpty()) {
      return null;
    }
    KeyMembers members = new KeyMembers(right);
    return (row, columns) -> {
      for (int at = rowStarts[row]; at < rowStarts[row + 1]; at++) {
        members.addTo(keys[at], columns);
      }
    };
  }

  /**
   * For a small block of the members {@code from} up to {@code to}, sets {@code owned[i]} to the
   * later members with which its i-th forms an owned pair, and returns the number of such pairs.
   */
  public int smallPairs(int from, int to, Mix mix, long[] owned) {
    int pairs = smallPairs(from, to, owned);
    return mix.came() == to - from ? pairs : mix.keepMeeting(owned, to - from);
  }

  int smallPairs(int from, int to, long[] owned) {
    int size = to - from;
    long all = -1L >>> (Long.SIZE - size);
    for (int i = 0; i < size; i++) {
      owned[i] = all & (-2L << i);
    }
    int first = rowStarts[from];
    int end = rowStarts[to];
    if (first == end) {
      return size * (size - 1) / 2;
    }
    // A key has at least two members, so its number is below half the count of entries.
    long[] members = new long[(end - first) / 2];
    int count = 0;
    for (int i = size - 1; i >= 0; i--) {
      for (int at = rowStarts[from + i]; at < rowStarts[from + i + 1]; at++) {
        owned[i] &= ~members[keys[at]];
        members[keys[at]] |= 1L << i;
      }
      count += Long.bitCount(owned[i]);
    }
    return count;
  }
}

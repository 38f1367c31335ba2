package org.evenmatch.score;

import java.util.Arrays;
import org.evenmatch.score.measure.Comparer;
import org.evenmatch.score.measure.HitSink;
import org.evenmatch.score.measure.Measure;
import org.evenmatch.score.measure.Postings;

/**
 * One comparison's level for each group of left rows against each group of right rows. For each
 * level and left group, a <i>line</i> has a bit for each right group with which the level holds.
 */
final class LevelTable implements HitSink, HitSink.Words {
  /** An array's header and a reference to it, and a line's spare words. */
  private static final int LINE_OVERHEAD = 40;

  private final int levels;
  private final RowGroups left;
  private final RowGroups right;

  /** By left group and then level. A line is this one until it gets a bit. */
  private final long[][] lines;

  private final long[] empty;

  /** The right groups that have the field. */
  private final long[] present;

  private final long[] united;

  private Postings leftGroups;
  private Postings rightGroups;

  /** Finds every level between two strips. Each side has an index for each of the comparers. */
  LevelTable(
      Comparer[] comparers,
      RowGroups left,
      Comparer.Indexed[] leftValues,
      RowGroups right,
      Comparer.Indexed[] rightValues) {
    this.levels = comparers[0].levels();
    this.left = left;
    this.right = right;
    present = new long[Math.ceilDiv(right.count(), Long.SIZE)];
    Arrays.fill(present, -1);
    present[0] &= ~(1L << RowGroups.MISSING);
    present[present.length - 1] &= -1L >>> -right.count();
    united = new long[present.length];
    empty = new long[present.length + 1];
    lines = new long[left.count() * levels][];
    Arrays.fill(lines, empty);
    leftGroups = left.byValue()[0];
    rightGroups = right.byValue()[0];
    for (int field = 0; field < comparers.length; field++) {
      leftGroups = left.byValue()[field];
      rightGroups = right.byValue()[field];
      comparers[field].join(leftValues[field], rightValues[field], this);
    }
  }

  /** The most that a table takes between two sides of so many groups. */
  static long heapBytes(int levels, int groups) {
    return (long) levels * groups * (groups / Byte.SIZE + LINE_OVERHEAD);
  }

  int levels() {
    return levels;
  }

  RowGroups left() {
    return left;
  }

  RowGroups right() {
    return right;
  }

  /** The first level that holds, or {@link #levels} for "else". */
  int level(int leftGroup, int rightGroup) {
    int level = 0;
    while (level < levels
        && (lines[leftGroup * levels + level][rightGroup >> 6] & 1L << rightGroup) == 0) {
      level++;
    }
    return level;
  }

  /**
   * Lists the right groups with which a left group does not have the {@code usual} level, by rising
   * level, and returns their number. Each is a char below its level.
   *
   * @param found needs {@link SetBits#PADDING}
   */
  @SuppressWarnings("ReferenceEquality")
  int listUnusual(int leftGroup, int usual, int[] found) {
    int count = 0;
    long[] lower = empty;
    for (int level = 0; level < levels; level++) {
      long[] line = lines[leftGroup * levels + level];
      if (line != empty) {
        count = level == usual ? count : list(line, lower, level, found, count);
        lower = lower == empty ? line : union(lower, line);
      }
    }
    return usual == levels || leftGroup == RowGroups.MISSING
        ? count
        : list(present, lower, levels, found, count);
  }

  private int list(long[] line, long[] lower, int level, int[] found, int listed) {
    int count = listed;
    for (int word = 0, first = level << Character.SIZE; word < present.length; word++) {
      count = SetBits.list(line[word] & ~lower[word], first + Long.SIZE * word, found, count);
    }
    return count;
  }

  private long[] union(long[] one, long[] other) {
    for (int word = 0; word < united.length; word++) {
      united[word] = one[word] | other[word];
    }
    return united;
  }

  @Override
  public void add(int leftValue, int rightValue, int level) {
    if (level == Measure.NONE) {
      return;
    }
    int[] groups = rightGroups.members();
    for (int l = leftGroups.starts()[leftValue]; l < leftGroups.starts()[leftValue + 1]; l++) {
      long[] line = line(leftGroups.members()[l], level);
      for (int r = rightGroups.starts()[rightValue];
          r < rightGroups.starts()[rightValue + 1];
          r++) {
        line[groups[r] >> 6] |= 1L << groups[r];
      }
    }
  }

  /** Where each value is one group, and they come in the groups' order, words go in whole. */
  @Override
  public Words inOrder(int[] leftValues, int[] rightValues) {
    return leftGroups.countsFromOne(leftValues) && rightGroups.countsFromOne(rightValues)
        ? this
        : HitSink.super.inOrder(leftValues, rightValues);
  }

  @Override
  public void addRights(int left, int firstRight, long bits, int level) {
    long[] line = line(left + 1, level);
    int first = firstRight + 1;
    line[first >> 6] |= bits << first;
    line[(first >> 6) + 1] |= bits >>> 1 >>> ~first;
  }

  @Override
  public void addLefts(int firstLeft, long bits, int right, int level) {
    int word = (right + 1) >> 6;
    long bit = 1L << (right + 1);
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      line(firstLeft + 1 + Long.numberOfTrailingZeros(rest), level)[word] |= bit;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private long[] line(int leftGroup, int level) {
    long[] line = lines[leftGroup * levels + level];
    if (line == empty) {
      line = new long[empty.length];
      lines[leftGroup * levels + level] = line;
    }
    return line;
  }
}

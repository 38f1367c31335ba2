package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.evenmatch.entity.component.PageStack;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.RowBits;

/**
 * Sums, for each member of a section, the hashes of those in its component that it conflicts with.
 * Neighbouring rows have much the same conflicts, so only the columns in which they differ cost
 * time.
 */
final class ConflictSums {
  private final long[] components;
  private final long[] hashes;
  private final long[] sums;
  private final int firstColumn;
  private final int columns;

  /** The columns that are in {@link #component}. */
  private final long[] inComponent;

  private long component = LargeMembers.ABSENT;

  /** The conflicts of the last row, and the sum of their hashes. */
  private final long[] last;

  private long lastSum;

  /** The hashes of all rows so far. A column gets what this gains while its bit is set. */
  private long rowsSum;

  private ConflictSums(long[] components, long[] hashes, long[] sums, PageStack stack) {
    this.components = components;
    this.hashes = hashes;
    this.sums = sums;
    firstColumn = stack.firstColumn();
    columns = stack.columns();
    inComponent = new long[stack.words()];
    last = new long[stack.words()];
  }

  /** The sums of some members, over the pages that are added. */
  static final class Totals {
    private final long[] components;
    private final long[] hashes;
    private final long[] sums;
    private final LongPredicate conflicts;

    Totals(LargeMembers.InSection members, LongPredicate conflicts) {
      this.conflicts = conflicts;
      components = members.components();
      hashes = LongStream.of(members.keys()).map(key -> HashCommon.murmurHash3(key + 1)).toArray();
      sums = new long[hashes.length];
    }

    void add(ResultFile.Section section) {
      PageStack.scanOthers(
          section,
          conflicts,
          (left, right, _) -> {
            if (components[left] != LargeMembers.ABSENT && components[left] == components[right]) {
              sums[left] += hashes[right];
              sums[right] += hashes[left];
            }
          });
      PageStack.of(section).forEach(this::add);
    }

    void add(PageStack stack) {
      if (!anyMember(stack.firstRow(), stack.rows())
          || !anyMember(stack.firstColumn(), stack.columns())) {
        return;
      }
      ConflictSums rows = new ConflictSums(components, hashes, sums, stack);
      stack.scan(conflicts, (row, bits) -> rows.add(stack.firstRow() + row, bits));
      rows.moveTo(new long[stack.words()]);
    }

    private boolean anyMember(int first, int count) {
      return Arrays.stream(components, first, first + count)
          .anyMatch(component -> component != LargeMembers.ABSENT);
    }

    long[] sums() {
      return sums;
    }
  }

  private void add(int member, long[] conflicts) {
    if (components[member] == LargeMembers.ABSENT) {
      return;
    }
    if (components[member] != component) {
      component = components[member];
      Arrays.fill(inComponent, 0);
      for (int column = 0; column < columns; column++) {
        inComponent[column >>> 6] |=
            components[firstColumn + column] == component ? 1L << column : 0;
      }
    }
    moveTo(conflicts);
    sums[member] += lastSum;
    rowsSum += hashes[member];
  }

  private void moveTo(long[] conflicts) {
    for (int word = 0; word < last.length; word++) {
      long now = conflicts[word] & inComponent[word];
      for (long bits = now ^ last[word]; bits != 0; bits &= bits - 1) {
        int other = firstColumn + RowBits.column(word, bits);
        long sign = (now & Long.lowestOneBit(bits)) != 0 ? 1 : -1;
        lastSum += sign * hashes[other];
        sums[other] -= sign * rowsSum;
      }
      last[word] = now;
    }
  }
}

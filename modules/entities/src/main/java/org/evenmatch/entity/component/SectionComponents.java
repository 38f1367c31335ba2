package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.RowBits;

/** The components among the members of one section of a result file. */
public final class SectionComponents {
  private final UnionFind sets = new UnionFind();

  private final BitSet inTile = new BitSet();

  /** Each match is counted at one of its two members. */
  private final int[] counts;

  public SectionComponents(ResultFile.Section section, int members, LongPredicate matches) {
    sets.growTo(members);
    counts = new int[members];
    PageStack.scanOthers(
        section,
        matches,
        (left, right, _) -> {
          sets.unite(left, right);
          counts[left]++;
        });
    if (section.pages().stream().anyMatch(page -> page.shape() instanceof PageShape.Listed)) {
      inTile.set(0, members);
    }
    for (PageStack stack : PageStack.of(section)) {
      inTile.set(stack.firstRow(), stack.firstRow() + stack.rows());
      inTile.set(stack.firstColumn(), stack.firstColumn() + stack.columns());
      long[] joined = new long[stack.words()];
      stack.scan(
          matches, (row, bits) -> join(stack.firstRow() + row, stack.firstColumn(), bits, joined));
    }
  }

  /** Visits the members of each component that has two or more, in rising order. */
  public void forEach(Consumer<IntList> components) {
    sets.forEach(components);
  }

  /** The number of matches among a component's members. */
  long matches(IntList members) {
    long sum = 0;
    for (int i = 0; i < members.size(); i++) {
      sum += counts[members.getInt(i)];
    }
    return sum;
  }

  /** Whether a member is in a rectangular page, or in a list of matches that may come from one. */
  boolean isInTile(int member) {
    return inTile.get(member);
  }

  /**
   * Joins a member with the columns that it matches.
   *
   * @param joined columns that are known to be connected, so that one of them stands for all
   */
  private void join(int member, int firstColumn, long[] matched, long[] joined) {
    int word = 0;
    while (word < joined.length && (matched[word] & joined[word]) == 0) {
      word++;
    }
    if (word == joined.length) {
      Arrays.fill(joined, 0);
    } else {
      sets.unite(member, firstColumn + RowBits.column(word, matched[word] & joined[word]));
    }
    for (word = 0; word < joined.length; word++) {
      for (long bits = matched[word] & ~joined[word]; bits != 0; bits &= bits - 1) {
        sets.unite(member, firstColumn + RowBits.column(word, bits));
      }
      joined[word] |= matched[word];
      counts[member] += Long.bitCount(matched[word]);
    }
  }
}

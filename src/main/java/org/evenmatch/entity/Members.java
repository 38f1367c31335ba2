package org.evenmatch.entity;

import java.util.BitSet;
import java.util.function.LongPredicate;
import org.evenmatch.result.ResultFile;
import org.evenmatch.result.Shape;

/** The components among the members of one section of a result file. */
final class Members {
  private final UnionFind sets = new UnionFind();

  /** The members that are known to be connected to the next. */
  private final BitSet chained = new BitSet();

  Members(int count) {
    sets.growTo(count);
  }

  /** Adds a page's matches. Those of a split block cost one step for each run, however long. */
  void add(ResultFile.Page page, LongPredicate matches) {
    if (!(page.shape() instanceof Shape.Rectangle(int firstRow, int firstColumn, int columns))) {
      page.scan(matches, (left, right, _) -> sets.unite(left, right));
      return;
    }
    long[] outcomes = page.codes().outcomes();
    boolean[] wanted = new boolean[outcomes.length];
    boolean any = false;
    for (int i = 0; i < outcomes.length; i++) {
      wanted[i] = matches.test(outcomes[i]);
      any |= wanted[i];
    }
    if (any) {
      page.codes()
          .scanRuns(
              wanted,
              (first, end, _) -> {
                for (int row = first / columns, start = row * columns;
                    start < end;
                    row++, start += columns) {
                  join(
                      firstRow + row,
                      firstColumn + Math.max(0, first - start),
                      firstColumn + Math.min(columns, end - start));
                }
              });
    }
  }

  /** The lowest member of a member's component. */
  int root(int member) {
    return sets.root(member);
  }

  private void join(int member, int first, int end) {
    sets.unite(member, first);
    if (end - first > 1) {
      for (int at = chained.nextClearBit(first); at < end - 1; at = chained.nextClearBit(at)) {
        sets.unite(at, at + 1);
        chained.set(at);
      }
    }
  }
}

package org.evenmatch.entity.component;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.RowBits;

/** Rectangular pages of one section that have the same columns, each right below the one before. */
public record PageStack(
    int firstRow, int rows, int firstColumn, int columns, List<ResultFile.Page> pages) {
  private static final int MAX_PLACES = 1 << 24;

  /** All rectangular pages of a section. */
  public static List<PageStack> of(ResultFile.Section section) {
    List<PageStack> stacks = new ArrayList<>();
    for (ResultFile.Page page : section.pages()) {
      if (page.shape() instanceof PageShape.Rectangle(int row, int column, int columns)) {
        PageStack next =
            new PageStack(row, page.places() / columns, column, columns, List.of(page));
        stacks.add(
            !stacks.isEmpty() && stacks.getLast().fits(next)
                ? stacks.removeLast().plus(next)
                : next);
      }
    }
    return stacks;
  }

  /** Visits the wanted pairs of all other pages, which hold small blocks or list matches. */
  public static void scanOthers(
      ResultFile.Section section, LongPredicate wanted, PageShape.PairVisitor pairs) {
    for (ResultFile.Page page : section.pages()) {
      if (!(page.shape() instanceof PageShape.Rectangle)) {
        Waits.checkInterrupt();
        page.scan(wanted, pairs);
      }
    }
  }

  public int words() {
    return RowBits.words(columns);
  }

  /** Visits rows with a bit for each wanted pair. It may leave out those that have none. */
  public void scan(LongPredicate wanted, RowBits.Visitor visitor) {
    scanPlanes(1, outcome -> wanted.test(outcome) ? 0 : RowBits.NONE, visitor);
  }

  /** The same in several planes. */
  public void scanPlanes(int count, LongToIntFunction planeOfOutcome, RowBits.Visitor visitor) {
    for (ResultFile.Page page : pages) {
      Waits.checkInterrupt();
      CodePage codes = page.codes();
      int[] planes =
          IntStream.range(0, codes.outcomes().length)
              .map(
                  i ->
                      codes.hasPairs(i)
                          ? planeOfOutcome.applyAsInt(codes.outcomes()[i])
                          : RowBits.NONE)
              .toArray();
      if (IntStream.of(planes).anyMatch(plane -> plane != RowBits.NONE)) {
        int above = ((PageShape.Rectangle) page.shape()).firstRow() - firstRow;
        page.scanPlanes(count, planes, (row, bits) -> visitor.accept(above + row, bits));
      }
    }
  }

  private boolean fits(PageStack below) {
    return below.firstColumn == firstColumn
        && below.columns == columns
        && below.firstRow == firstRow + rows
        && (long) (rows + below.rows) * columns <= MAX_PLACES;
  }

  private PageStack plus(PageStack below) {
    List<ResultFile.Page> all = new ArrayList<>(pages);
    all.addAll(below.pages);
    return new PageStack(firstRow, rows + below.rows, firstColumn, columns, all);
  }
}

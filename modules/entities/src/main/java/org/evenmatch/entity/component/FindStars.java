package org.evenmatch.entity.component;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.TaskContext;

/** Reduces the matches in some result files to stars, which span the same components. */
final class FindStars {
  /** Room for many sub-blocks of a split block, in a table that stays near the processor. */
  private static final long MAX_GATHERED_BYTES = 8 << 20;

  private final TaskContext context;
  private final LongPredicate matches;
  private final boolean counted;
  private final long memory;
  private final StarWriter out;
  private final StarBuilder gathered = new StarBuilder();

  FindStars(TaskContext context, EntityJob job, long memory, StarWriter out) {
    this.context = context;
    this.matches = new RememberedTest(job::isMatch);
    this.counted = job.rules().limitsScores();
    this.memory = memory;
    this.out = out;
  }

  void findAll(List<MaskedFile> files) {
    SectionReader.forEach(
        context,
        files,
        matches,
        section -> {
          Column ids = section.ids();
          add(ids, new SectionComponents(section, ids.rows(), matches));
        });
    gathered.drain(out);
  }

  /** Finds the stars of the matches between wanted records. */
  void findAmong(Predicate<IdView> wanted, List<MaskedFile> files) {
    SectionReader.forEach(
        context,
        files,
        matches,
        section -> {
          Column ids = section.narrow(all -> rows(all, wanted));
          List<ResultFile.Page> pages =
              section.pages().stream()
                  .filter(page -> mayHold(page, section.masked(), ids.rows()))
                  .toList();
          if (!pages.isEmpty()) {
            add(
                ids,
                new SectionComponents(
                    new ResultFile.Section(section.members(), pages), ids.rows(), matches));
          }
        });
    gathered.drain(out);
  }

  private static BitSet rows(Column ids, Predicate<IdView> wanted) {
    IdView id = new IdView();
    BitSet rows = new BitSet(ids.rows());
    for (int row = 0; row < ids.rows(); row++) {
      if (wanted.test(id.set(ids, row))) {
        rows.set(row);
      }
    }
    return rows;
  }

  /** Whether a page may have a pair that is not masked. */
  private static boolean mayHold(ResultFile.Page page, BitSet masked, int members) {
    return page.shape() instanceof PageShape.Rectangle(int row, int column, int columns)
        ? masked.nextClearBit(row) < row + page.places() / columns
            && masked.nextClearBit(column) < column + columns
        : masked.nextClearBit(0) < members;
  }

  /**
   * The tiles of a block meet the same records again, so their stars are gathered. A small block is
   * whole in its page, and its stars leave at once.
   */
  private void add(Column column, SectionComponents components) {
    StarWriter.Ids ids = (row, view) -> view.set(column, row);
    IdView id = new IdView();
    components.forEach(
        members -> {
          long count = counted ? components.matches(members) : 0;
          if (!components.isInTile(members.getInt(0))) {
            out.write(members, ids, count);
            return;
          }
          int first = gathered.add(ids.get(members.getInt(0), id));
          gathered.addMatches(first, count);
          for (int i = 1; i < members.size(); i++) {
            gathered.unite(first, gathered.add(ids.get(members.getInt(i), id)));
          }
        });
    if (gathered.heapBytes() > Math.min(memory, MAX_GATHERED_BYTES)) {
      gathered.drain(out);
    }
  }
}

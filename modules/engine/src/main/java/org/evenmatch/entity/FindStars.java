package org.evenmatch.entity;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.TaskContext;

/** Reduces the matches in some result files to stars, which span the same components. */
final class FindStars {
  /** Room for many sub-blocks of a split block, in a table that stays near the processor. */
  private static final long MAX_GATHERED_BYTES = 8 << 20;

  private final LongPredicate matches;
  private final boolean counted;
  private final Predicate<IdView> wanted;
  private final StarWriter out;
  private final StarBuilder gathered = new StarBuilder();

  /** It may leave out any star that has a record which is not wanted. */
  FindStars(EntityJob job, Predicate<IdView> wanted, StarWriter out) {
    this.wanted = wanted;
    this.matches = job::isMatch;
    this.counted = job.rules().limitsScores();
    this.out = out;
  }

  void run(TaskContext context, List<MaskedFile> files, long memory) {
    SectionReader.forEach(
        context,
        files,
        matches,
        section -> {
          add(section);
          if (gathered.heapBytes() > Math.min(memory, MAX_GATHERED_BYTES)) {
            gathered.drain(out);
          }
        });
    gathered.drain(out);
  }

  /**
   * The tiles of a block meet the same records again, so their stars are gathered. A small block is
   * whole in its page, and its stars leave at once.
   */
  private void add(ResultFile.Section section) {
    Column column = section.ids();
    StarWriter.Ids ids = (row, view) -> view.set(column, row);
    IdView id = new IdView();
    BitSet rows = new BitSet(column.rows());
    for (int row = 0; row < column.rows(); row++) {
      if (wanted.test(id.set(column, row))) {
        rows.set(row);
      }
    }
    SectionComponents components =
        new SectionComponents(among(section, rows), column.rows(), matches);
    components.forEach(
        members -> {
          if (!rows.get(members.getInt(0))) {
            return;
          }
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
  }

  /** A section without the pages that cannot hold a pair of these members. */
  private static ResultFile.Section among(ResultFile.Section section, BitSet members) {
    return new ResultFile.Section(
        section.members(),
        section.pages().stream().filter(page -> mayHold(page, members)).toList());
  }

  private static boolean mayHold(ResultFile.Page page, BitSet members) {
    return page.shape() instanceof PageShape.Rectangle(int row, int column, int columns)
        ? !members.get(row, row + page.places() / columns).isEmpty()
            && !members.get(column, column + columns).isEmpty()
        : !members.isEmpty();
  }
}

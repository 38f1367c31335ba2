package org.evenmatch.entity;

import java.util.List;
import java.util.function.LongPredicate;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.TaskContext;

/** Reduces the matches in some result files to stars, which span the same components. */
final class FindStars {
  /** Room for many sub-blocks of a split block, in a table that stays near the processor. */
  private static final long MAX_GATHERED_BYTES = 8 << 20;

  private final LongPredicate matches;
  private final boolean counted;
  private final StarWriter out;
  private final StarBuilder gathered = new StarBuilder();

  FindStars(EntityJob job, StarWriter out) {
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
    SectionComponents components = new SectionComponents(section, column.rows(), matches);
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
  }
}

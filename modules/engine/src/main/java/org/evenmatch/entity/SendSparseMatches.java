package org.evenmatch.entity;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the matches in one share of the result to the owners of the large components, for {@link
 * SettleSparse}. It leaves out the tiles that are full of matches, and returns the keys of the
 * components that have members there.
 */
record SendSparseMatches(List<FileRef> files, int share, int owners) implements Work<long[]> {
  /** In a usual tile, that is one pair in 64. */
  private static final long MOST_STACK_MATCHES = 1 << 18;

  @Override
  public long[] run(TaskContext context) {
    LargeMembers members = LargeMembers.read(context, share, _ -> true);
    if (members.isEmpty()) {
      return new long[0];
    }
    EntityJob job = EntityJob.of(context);
    MatchWriter matches =
        new MatchWriter(job, new RecordWriter(context.output(owners)), context.memory());
    LongSet dense = new LongOpenHashSet();
    SectionReader.forEach(
        context,
        files,
        job::isMatch,
        section -> {
          LargeMembers.InSection found = members.in(section);
          matches.write(
              section,
              found,
              stack -> {
                boolean sparse = stack.count(job::isMatch) <= MOST_STACK_MATCHES;
                for (int row = 0; !sparse && row < stack.rows(); row++) {
                  dense.add(found.components()[stack.firstRow() + row]);
                }
                return sparse;
              });
        });
    return dense.longStream().filter(key -> key != LargeMembers.ABSENT).sorted().toArray();
  }
}

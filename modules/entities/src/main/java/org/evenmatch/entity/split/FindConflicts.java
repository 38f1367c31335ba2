package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.SectionReader;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the pairs within large components that one share of the result stores with too low a score,
 * and returns those components. No pair travels: a member's owner gets the sum of a 64-bit hash of
 * each member that it conflicts with. Members with equal sums have the same conflicts.
 */
record FindConflicts(List<MaskedFile> files, int share, int owners, String finished)
    implements Work<long[]> {
  @Override
  public long[] run(TaskContext context) {
    LargeMembers members = LargeMembers.read(context, share, SplitSparse.isOpen(context, finished));
    if (members.isEmpty()) {
      return new long[0];
    }
    LongPredicate conflicts = EntityJob.of(context)::isConflict;
    RecordWriter out = new RecordWriter(context.output(owners));
    LongSet broken = new LongOpenHashSet();
    SectionReader.forEach(
        context,
        files,
        conflicts,
        section -> {
          LargeMembers.InSection found = members.in(section);
          ConflictSums.Totals totals = new ConflictSums.Totals(found, conflicts);
          totals.add(section);
          long[] sums = totals.sums();
          for (int member = 0; member < sums.length; member++) {
            if (sums[member] != 0) {
              broken.add(found.components()[member]);
              sendSum(found.keys()[member], sums[member], out);
            }
          }
        });
    return broken.longStream().sorted().toArray();
  }

  /** Sends part of a member's sum to its owner. */
  static void sendSum(long member, long sum, RecordWriter out) {
    out.bytes.writeVar(LargeMembers.number(member));
    out.bytes.writeLong(sum);
    out.send(LargeMembers.owner(member));
  }

  /** Adds what an owner got to the sums of its members. */
  static void addSums(TaskContext.Partitions input, int owner, long[] sums) {
    RecordWriter.readEach(input, owner, in -> sums[in.readVarInt()] += in.readLong());
  }
}

package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Splits those large components of one owner that have few matches and small entities. It scores
 * only the pairs that a join would bring together, so nobody has to search the result for their
 * conflicts. Its inputs are the member tables, the records and the matches.
 *
 * @param sparse the keys of the components whose matches were sent, in rising order
 * @param memory the heap for records; fixed, so that every attempt finishes the same components
 */
record SplitSparse(int owner, SortMembers.Layout layout, long[] sparse, long memory)
    implements Work<SplitSparse.Finished> {
  /** The decision that lists the keys of all finished components, in rising order. */
  static final String COMPONENTS = "finished-components";

  /** The keys of the components whose entities are found, and whether the owner has others. */
  record Finished(long[] components, boolean anyOpen) {}

  /** Tests a large component's key, given the whole name of that decision. */
  static LongPredicate isOpen(TaskContext context, String decision) {
    long[] finished = context.decision(decision, long[].class);
    return key -> Arrays.binarySearch(finished, key) < 0;
  }

  @Override
  public Finished run(TaskContext context) {
    RecordWriter out = SplitOutput.open(context, layout.homes());
    ComponentMembers members = ComponentMembers.read(context.input(0), layout.kept(true));
    if (sparse.length == 0) {
      return new Finished(new long[0], members.size() > 0);
    }
    OwnerMemory.reserve(context, members.size(), members.ids().byteSize());
    ScoredConflicts conflicts =
        new ScoredConflicts(
            context,
            members,
            records ->
                SendRecords.read(context.input(1), SendRecords.partition(owner, true), records),
            component -> Arrays.binarySearch(sparse, key(members, component)) >= 0,
            memory);
    if (IntStream.range(0, members.components()).noneMatch(conflicts::answers)) {
      return new Finished(new long[0], true);
    }
    EntityJoiner joiner =
        new EntityJoiner(members.sources(), members.marks(), conflicts.classes(), conflicts);
    TaskContext.Partitions matches = context.input(2);
    new MatchRows(EntityJob.of(context), joiner).offerAll(context, matches, owner);

    int[] firsts = joiner.firsts();
    SplitOutput splits = new SplitOutput(members, layout.homes(), out);
    LongArrayList finished = new LongArrayList();
    for (int component = 0; component < members.components(); component++) {
      if (conflicts.answers(component)) {
        finished.add(key(members, component));
        splits.send(component, member -> firsts[member]);
      }
    }
    splits.matches(EntityJob.of(context), matches, owner, firsts);
    return new Finished(finished.toLongArray(), finished.size() < members.components());
  }

  private long key(ComponentMembers members, int component) {
    return LargeMembers.key(owner, members.starts()[component]);
  }
}

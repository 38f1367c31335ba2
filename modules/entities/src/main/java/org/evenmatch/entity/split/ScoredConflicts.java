package org.evenmatch.entity.split;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;

/**
 * Tells the conflicts of large components by scoring their records, each of which is a class of its
 * own. That costs the square of an entity's size, so it gives up on a component that takes too many
 * pairs. Its answers for that component are then void.
 */
final class ScoredConflicts implements EntityJoiner.Conflicts {
  /** A component's budget, which takes about as long as a search among 100,000 members. */
  static final int PAIRS_PER_MEMBER = 128;

  /** A component with a larger entity is given up before its budget is spent. */
  private static final int MOST_ENTITY_MEMBERS = 2048;

  /** What a member's class takes here and in the joiner, beside its record. */
  private static final int CLASS_BYTES = 100;

  private static final int MOST_HELD_BYTES = 1 << 30;

  /** Most tests that find a conflict find it at once, so batches start small. */
  private static final int FIRST_BATCH = 1;

  private static final int LARGEST_BATCH = 256;

  private final EntityJob job;
  private final ComponentMembers members;
  private final Scorer scorer;
  private final ComparedRecords batch;

  /** The pairs that each component may still score; negative once it is given up. */
  private final long[] budgets;

  /** The records as they were sent, and where each member's starts. */
  private final byte[] records;

  private final int[] starts;

  private final int[] zeros = new int[LARGEST_BATCH];
  private final int[] fromOne = IntStream.rangeClosed(1, LARGEST_BATCH).toArray();
  private final long[] outcomes = new long[LARGEST_BATCH];

  /** Takes on the wanted components, as far as their records fit in {@code memory}. */
  ScoredConflicts(
      TaskContext context,
      ComponentMembers members,
      Consumer<SortedRecords.Visitor> sent,
      IntPredicate wanted,
      long memory) {
    this.job = EntityJob.of(context);
    this.members = members;
    this.scorer = Scorers.create(job.spec().model());
    this.batch = new ComparedRecords(job.spec().model());
    this.budgets = new long[members.components()];
    this.starts = new int[members.size() + 1];

    sent.accept((member, in) -> starts[(int) member + 1] = in.end() - in.position());
    long most = Math.min(memory, MOST_HELD_BYTES);
    long held = 0;
    for (int component = 0; component < budgets.length; component++) {
      int first = members.starts()[component];
      int end = members.starts()[component + 1];
      long bytes = Arrays.stream(starts, first + 1, end + 1).mapToLong(n -> n + CLASS_BYTES).sum();
      boolean taken = wanted.test(component) && held + bytes <= most;
      held += taken ? bytes : 0;
      budgets[component] = taken ? (long) PAIRS_PER_MEMBER * (end - first) : -1;
      for (int member = first; member < end; member++) {
        starts[member + 1] = starts[member] + (taken ? starts[member + 1] : 0);
      }
    }

    context.needs(held + OwnerMemory.bytes(members.size(), members.ids().byteSize()));
    records = new byte[starts[members.size()]];
    sent.accept(
        (member, in) ->
            System.arraycopy(
                in.array(), in.position(), records, starts[(int) member], length((int) member)));
  }

  /** Whether all answers about a component have been true ones. */
  boolean answers(int component) {
    return budgets[component] >= 0;
  }

  /** Each member's class. */
  int[] classes() {
    return IntStream.range(0, members.size())
        .map(member -> length(member) > 0 ? member : EntityJoiner.NO_CLASS)
        .toArray();
  }

  @Override
  public boolean any(int one, GrowingSet others) {
    int component = members.componentOf(one);
    if (others.size() > MOST_ENTITY_MEMBERS) {
      budgets[component] = -1;
    }
    for (int first = 0, size = FIRST_BATCH;
        first < others.size();
        first += size, size = Math.min(16 * size, LARGEST_BATCH)) {
      int count = Math.min(size, others.size() - first);
      budgets[component] -= count;
      if (!answers(component) || anyConflict(one, others, first, count)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyConflict(int one, GrowingSet others, int first, int count) {
    Waits.checkInterrupt();
    batch.clear();
    add(one);
    for (int i = 0; i < count; i++) {
      add(others.get(first + i));
    }
    scorer.scorePairs(batch.fields(), zeros, fromOne, count, outcomes);
    for (int i = 0; i < count; i++) {
      if (job.isConflict(outcomes[i])) {
        return true;
      }
    }
    return false;
  }

  private void add(int member) {
    batch.add(new ByteReader(records, starts[member], length(member)));
  }

  private int length(int member) {
    return starts[member + 1] - starts[member];
  }
}

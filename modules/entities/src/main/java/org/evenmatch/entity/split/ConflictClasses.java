package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.jspecify.annotations.Nullable;

/**
 * Tells the conflicts of large components without holding any. Members whose conflicts have the
 * same {@link FindConflicts sum} form a class, and two classes conflict if any one record of each
 * score too low, or if an older result says so.
 */
final class ConflictClasses implements EntityJoiner.Conflicts {
  /** Most tests that find a conflict find it at once, so batches start small. */
  private static final int FIRST_BATCH = 4;

  private static final int LARGEST_BATCH = 1024;

  /** From so many classes on, an entity is tested group by group. */
  private static final int GROUPED_CLASSES = 32;

  private final double limit;
  private final Outcomes outcomes;
  private final Scorer scorer;
  private final ScoreFloor floor;

  private final ClassRecords records;

  /** The classes that conflict with a record which shares no key with theirs. */
  private final BitSet unkeyed;

  private final StoredClassPairs stored;

  private final @Nullable RowsByKey classesOfKey;
  private final Map<GrowingSet, Groups> groupsOfEntity = new WeakHashMap<>();
  private final int[] zeros = new int[LARGEST_BATCH];
  private final int[] fromOne = IntStream.rangeClosed(1, LARGEST_BATCH).toArray();

  /**
   * The first so many classes of an entity, by their {@link ScoreFloor} group. Each group is a ring
   * of places in the entity's set, so that a class takes few bytes even if it is alone in its
   * group.
   */
  private static final class Groups {
    final Int2IntOpenHashMap lastOf = new Int2IntOpenHashMap();
    final IntArrayList next = new IntArrayList();
    final IntArrayList firsts = new IntArrayList();

    void add(int number, int group) {
      int place = next.size();
      int last = lastOf.getOrDefault(group, place);
      lastOf.put(group, place);
      next.add(place);
      next.set(place, next.set(last, place));
      if (last == place) {
        firsts.add(number);
      }
    }

    IntStream places(int group) {
      int last = lastOf.get(group);
      return IntStream.iterate(
          next.getInt(last), place -> place >= 0, place -> place == last ? -1 : next.getInt(place));
    }
  }

  /** Takes a class with its outcome against the one that is tested. */
  private interface OutcomeTest {
    boolean holds(int otherClass, long outcome);
  }

  ConflictClasses(EntityJob job, ClassRecords records, BitSet unkeyed, StoredClassPairs stored) {
    this.stored = stored;
    this.unkeyed = unkeyed;
    this.limit = job.rules().apartBelow();
    this.outcomes = job.outcomes();
    this.scorer = Scorers.create(job.spec().model());
    this.floor = new ScoreFloor(job.spec().model(), records);
    this.records = records;
    this.classesOfKey = records.index(stored.heapBytes());
  }

  @Override
  public boolean any(int one, GrowingSet others) {
    if (stored.anyConflict(one, others)) {
      return true;
    }
    IntArrayList inBlocks = inBlocks(one, others);
    if (inBlocks != null) {
      return anyConflict(one, inBlocks.intStream());
    }
    if (others.size() < GROUPED_CLASSES) {
      return anyConflict(one, others.numbers().intStream());
    }
    Groups groups = groupsOfEntity.computeIfAbsent(others, _ -> new Groups());
    for (int place = groups.next.size(); place < others.size(); place++) {
      groups.add(others.get(place), floor.group(others.get(place)));
    }
    return anyOutcome(
        one,
        groups.firsts.intStream(),
        (first, outcome) ->
            floor.of(outcome) < limit
                && anyConflict(one, groups.places(floor.group(first)).map(others::get)));
  }

  /** The others that have one of a class's keys, or null unless that narrows the search. */
  private @Nullable IntArrayList inBlocks(int one, GrowingSet others) {
    RowsByKey index = classesOfKey;
    if (index == null || unkeyed.get(one)) {
      return null;
    }
    long[] keys = records.keys(one);
    if (LongStream.of(keys).map(key -> index.get(key).size()).sum() >= others.size()) {
      return null;
    }
    IntArrayList found = new IntArrayList();
    for (long key : keys) {
      index.get(key).intStream().filter(others::contains).forEach(found::add);
    }
    return found;
  }

  private boolean anyConflict(int one, IntStream others) {
    return anyOutcome(
        one,
        others
            .filter(other -> unkeyed.get(one) || records.shareKey(one, other))
            .filter(other -> other != one && !stored.has(one, other)),
        (_, outcome) -> outcomes.score(outcome) < limit);
  }

  /** Scores one class against others, in growing batches, until a test holds. */
  private boolean anyOutcome(int one, IntStream others, OutcomeTest test) {
    PrimitiveIterator.OfInt each = others.iterator();
    for (int size = FIRST_BATCH; each.hasNext(); size = Math.min(4 * size, LARGEST_BATCH)) {
      Waits.checkInterrupt();
      IntArrayList batch = IntArrayList.of(one);
      while (batch.size() <= size && each.hasNext()) {
        batch.add(each.nextInt());
      }
      long[] found = new long[batch.size() - 1];
      scorer.scorePairs(records.fields(batch), zeros, fromOne, found.length, found);
      for (int i = 0; i < found.length; i++) {
        if (test.holds(batch.getInt(i + 1), found[i])) {
          return true;
        }
      }
    }
    return false;
  }
}

package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;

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

  /** A class's entries in the tables, beside its record. */
  private static final int CLASS_BYTES = 300;

  /** That has room for so many keys. */
  private static final int CLASS_KEYS = 4;

  private final double limit;
  private final Outcomes outcomes;
  private final Scorer scorer;
  private final ScoreFloor floor;

  /** A class's number is the row of its record. */
  private final ComparedRecords records;

  /** The classes that conflict with a record which shares no key with theirs. */
  private final BitSet unkeyed;

  private final StoredClassPairs stored;

  private final RowsByKey classesOfKey;
  private final Map<GrowingSet, Groups> groupsOfEntity = new WeakHashMap<>();
  private final int[] zeros = new int[LARGEST_BATCH];
  private final int[] fromOne = IntStream.rangeClosed(1, LARGEST_BATCH).toArray();

  /** The first so many classes of an entity, by their {@link ScoreFloor} group. */
  private static final class Groups {
    final Int2ObjectOpenHashMap<IntArrayList> classes = new Int2ObjectOpenHashMap<>();
    final IntArrayList firsts = new IntArrayList();
    int count;
  }

  /** Takes a class with its outcome against the one that is tested. */
  private interface OutcomeTest {
    boolean holds(int otherClass, long outcome);
  }

  /** Takes one record of each class. */
  ConflictClasses(EntityJob job, ComparedRecords records, BitSet unkeyed, StoredClassPairs stored) {
    this.stored = stored;
    this.unkeyed = unkeyed;
    this.limit = job.rules().apartBelow();
    this.outcomes = job.outcomes();
    this.scorer = Scorers.create(job.spec().model());
    this.floor = new ScoreFloor(job.spec().model(), records.fields(), records.size());
    this.records = records;
    this.classesOfKey = new RowsByKey(records);
  }

  static long heapBytes(ComparedRecords records) {
    return records.heapBytes()
        + (long) CLASS_BYTES * records.size()
        + RowsByKey.KEY_BYTES
            * Math.max(0, records.keyCount() - (long) CLASS_KEYS * records.size());
  }

  @Override
  public boolean any(int one, GrowingSet others) {
    if (stored.anyConflict(one, others)) {
      return true;
    }
    long[] keys = records.keys(one);
    if (!unkeyed.get(one)
        && LongStream.of(keys).map(key -> classesOfKey.get(key).size()).sum() < others.size()) {
      IntArrayList inBlocks = new IntArrayList();
      for (long key : keys) {
        classesOfKey.get(key).intStream().filter(others::contains).forEach(inBlocks::add);
      }
      return anyConflict(one, inBlocks);
    }
    if (others.size() < GROUPED_CLASSES) {
      return anyConflict(one, others.numbers());
    }
    Groups groups = groups(others);
    return anyOutcome(
        one,
        groups.firsts.intStream(),
        (first, outcome) ->
            floor.of(outcome) < limit && anyConflict(one, groups.classes.get(floor.group(first))));
  }

  private Groups groups(GrowingSet entity) {
    Groups groups = groupsOfEntity.computeIfAbsent(entity, _ -> new Groups());
    for (; groups.count < entity.size(); groups.count++) {
      int number = entity.get(groups.count);
      IntArrayList group =
          groups.classes.computeIfAbsent(floor.group(number), _ -> new IntArrayList(2));
      if (group.isEmpty()) {
        groups.firsts.add(number);
      }
      group.add(number);
    }
    return groups;
  }

  private boolean anyConflict(int one, IntList others) {
    return anyOutcome(
        one,
        others
            .intStream()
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
      Column[] fields = records.fields();
      Arrays.setAll(fields, field -> fields[field].select(batch.elements(), 0, batch.size()));
      long[] found = new long[batch.size() - 1];
      scorer.scorePairs(fields, zeros, fromOne, found.length, found);
      for (int i = 0; i < found.length; i++) {
        if (test.holds(batch.getInt(i + 1), found[i])) {
          return true;
        }
      }
    }
    return false;
  }
}

package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongConsumer;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.task.TaskContext;

/**
 * What an older result stores about the {@link ConflictClasses} of one owner's large components. A
 * stored pair overrules the score that today's normalizers give it.
 */
final class StoredClassPairs {
  private static final int STORED = 1;
  private static final int CONFLICT = 2;

  /** A class's pairs with so many later ones are kept together, at two bits each. */
  private static final int CHUNK = 256;

  private static final int PAIRS_PER_WORD = Long.SIZE / 2;
  private static final int CHUNK_BYTES = 128;

  private final Long2ObjectOpenHashMap<long[]> chunks = new Long2ObjectOpenHashMap<>();

  /**
   * Changes the sums of the members that have conflicts, so that two are equal only if the members
   * also have the same stored pairs, apart from their own, and the same conflicts among those.
   */
  static void refine(EntityJob job, TaskContext.Partitions pairs, int owner, long[] sums) {
    long[] stored = new long[sums.length];
    MatchReader.forEachPairs(
        pairs,
        owner,
        (member, outcome, others) -> {
          int kind = kind(job, outcome);
          long own = hash(member, kind);
          for (int i = 0; i < others.size(); i++) {
            stored[member] += hash(others.getInt(i), kind);
            stored[others.getInt(i)] += own;
          }
        });
    for (int member = 0; member < sums.length; member++) {
      if (sums[member] != 0) {
        sums[member] = HashCommon.murmurHash3(sums[member]) + stored[member] + hash(member, STORED);
      }
    }
  }

  /**
   * Keeps the pairs among the members that stand for their classes.
   *
   * @param standsFor each member's class, or {@link EntityJoiner#NO_CLASS}
   * @param heapBytes hears of the bytes that are held
   */
  void read(
      EntityJob job,
      TaskContext.Partitions pairs,
      int owner,
      int[] standsFor,
      LongConsumer heapBytes) {
    MatchReader.forEachPairs(
        pairs,
        owner,
        (member, outcome, others) -> {
          if (standsFor[member] != EntityJoiner.NO_CLASS) {
            int kind = kind(job, outcome);
            for (int i = 0; i < others.size(); i++) {
              int other = standsFor[others.getInt(i)];
              if (other != EntityJoiner.NO_CLASS) {
                add(Math.min(standsFor[member], other), Math.max(standsFor[member], other), kind);
              }
            }
            heapBytes.accept(heapBytes());
          }
        });
  }

  long heapBytes() {
    return (long) CHUNK_BYTES * chunks.size();
  }

  boolean has(int one, int other) {
    return kind(one, other) != 0;
  }

  boolean anyConflict(int one, GrowingSet others) {
    return !chunks.isEmpty()
        && others.numbers().intStream().anyMatch(other -> kind(one, other) == CONFLICT);
  }

  private void add(int one, int later, long kind) {
    long[] chunk = chunks.computeIfAbsent(key(one, later), _ -> new long[CHUNK / PAIRS_PER_WORD]);
    chunk[later % CHUNK / PAIRS_PER_WORD] |= kind << (2 * later);
  }

  private int kind(int one, int other) {
    int later = Math.max(one, other);
    long[] chunk = chunks.get(key(Math.min(one, other), later));
    return chunk == null ? 0 : (int) (chunk[later % CHUNK / PAIRS_PER_WORD] >>> (2 * later)) & 3;
  }

  private static int kind(EntityJob job, long outcome) {
    return job.isConflict(outcome) ? CONFLICT : STORED;
  }

  private static long key(int one, int later) {
    return (long) one << Integer.SIZE | later / CHUNK;
  }

  private static long hash(int member, int kind) {
    return HashCommon.murmurHash3((long) kind << Integer.SIZE | member);
  }
}

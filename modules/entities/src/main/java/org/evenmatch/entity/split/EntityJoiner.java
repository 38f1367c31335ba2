package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.entity.rows.RecordView;

/**
 * Joins members into entities, match by match, and leaves out each join that would break a rule or
 * an override. The members that moves join are joined first, whatever the rules say.
 *
 * <p>Members with the same conflicts may share a <i>class</i>. An entity then holds each class
 * once, so that a test of two entities costs the product of their classes and not of their members.
 */
public final class EntityJoiner {
  /** The class of a member whose scores keep it apart from nobody. */
  public static final int NO_CLASS = -1;

  private static final int MAX_REMEMBERED = 1 << 18;

  /** Tells which classes may not share an entity. No class conflicts with itself. */
  public interface Conflicts {
    boolean any(int oneClass, GrowingSet otherClasses);
  }

  private final Conflicts conflicts;
  private final GrowingSet empty = new GrowingSet();

  /** An entity is named by one of its members. The arrays below are read at that member. */
  private final int[] entityOf;

  private final int[] sizes;

  /** A bit for each of the first 64 sources that the members have. */
  private final long[] firstSources;

  /** Those bits together, if every member has one of them. */
  private final OptionalLong allSources;

  private final EntitySources otherSources;
  private final EntityClasses classes;
  private final GrowingSet spareOfOne = new GrowingSet();
  private final GrowingSet spareOfOther = new GrowingSet();

  /** The {@link Marks} of the decisions that part the members from others. */
  private final GrowingSet[] sides;

  /** The entities that a move has joined. Only they may hold a conflict. */
  private final BitSet forced = new BitSet();

  /** The entity that this one was last kept apart from. Entities only grow, so that stays true. */
  private final int[] apartFrom;

  /** Each entity's members, as a ring. */
  private final int[] next;

  /** Pairs of entities that a score keeps apart, which is dear to find out again. */
  private final LongSet apart = new LongOpenHashSet();

  /** Starts with only the groups of the marks joined. Both arrays have an entry for each member. */
  public EntityJoiner(
      int[] sourceOf, Int2ObjectMap<int[]> marks, int[] classOf, Conflicts conflicts) {
    int count = sourceOf.length;
    this.conflicts = conflicts;
    entityOf = new int[count];
    Arrays.setAll(entityOf, member -> member);
    next = entityOf.clone();
    apartFrom = entityOf.clone();
    sizes = new int[count];
    Arrays.fill(sizes, 1);
    firstSources = new long[count];
    int[] others = new int[count];
    IntArrayList first = new IntArrayList();
    for (int member = 0; member < count; member++) {
      int source = sourceOf[member];
      if (source != RecordView.NO_SOURCE && first.size() < Long.SIZE && !first.contains(source)) {
        first.add(source);
      }
      int bit = first.indexOf(source);
      firstSources[member] = bit < 0 ? 0 : 1L << bit;
      others[member] = bit < 0 ? source : RecordView.NO_SOURCE;
    }
    allSources =
        LongStream.of(firstSources).anyMatch(bit -> bit == 0)
            ? OptionalLong.empty()
            : LongStream.of(firstSources).reduce((some, more) -> some | more);
    otherSources = new EntitySources(others);
    classes = new EntityClasses(classOf, next);
    sides = new GrowingSet[count];
    Arrays.fill(sides, empty);
    if (!marks.isEmpty()) {
      apply(marks);
    }
  }

  private void apply(Int2ObjectMap<int[]> marks) {
    Int2IntOpenHashMap firstOfGroup = new Int2IntOpenHashMap();
    for (int member : marks.keySet().toIntArray()) {
      sides[member] = new GrowingSet();
      IntStream.of(marks.get(member))
          .filter(mark -> !Marks.isGroup(mark))
          .forEach(sides[member]::add);
      for (int group : IntStream.of(marks.get(member)).filter(Marks::isGroup).toArray()) {
        firstOfGroup.putIfAbsent(group, member);
        int first = firstOfGroup.get(group);
        if (first != member) {
          absorb(first, member);
          forced.set(first);
        }
      }
    }
  }

  /** The bound of the numbers that {@link #rivalry} gives. */
  int rivalries() {
    return entityOf.length + Long.SIZE;
  }

  /**
   * A number that entities share if only the first of them to be offered can join any one other:
   * those that have the same single source, and nothing else that a rule could object to.
   */
  int rivalry(int entity) {
    long sources = firstSources[entity];
    return Long.bitCount(sources) == 1
            && otherSources.isEmpty(entity)
            && classes.isEmpty(entity)
            && sides[entity].size() == 0
        ? entityOf.length + Long.numberOfTrailingZeros(sources)
        : entity;
  }

  /** The name of a member's entity. No entity ever takes a name that another has given up. */
  int entityOf(int member) {
    return entityOf[member];
  }

  /** Whether an entity has a record of every source, so that no other can join it. */
  boolean isFull(int entity) {
    return allSources.isPresent() && firstSources[entity] == allSources.getAsLong();
  }

  /** A quick test, which is false if two entities are one or are known to stay apart. */
  boolean mayJoin(int a, int b) {
    return a != b && apartFrom[b] != a && (firstSources[a] & firstSources[b]) == 0;
  }

  /** Takes the next best match. */
  void offer(int one, int other) {
    int a = entityOf[one];
    int b = entityOf[other];
    if (mayJoin(a, b)) {
      if (otherSources.share(a, b) || opposed(a, b) || scoreApart(a, b)) {
        apartFrom[b] = a;
      } else if (sizes[a] >= sizes[b]) {
        absorb(a, b);
      } else {
        absorb(b, a);
      }
    }
  }

  /** Takes all matches, which come in the order of their ids, by falling score. */
  public void offerBestFirst(int[] left, int[] right, double[] scores) {
    // Subtracting from 0.0 gives the same for -0.0 and 0.0.
    double[] falling = DoubleStream.of(scores).map(score -> 0.0 - score).toArray();
    int[] order = IntStream.range(0, scores.length).toArray();
    DoubleArrays.radixSortIndirect(order, falling, true);
    for (int match : order) {
      offer(left[match], right[match]);
    }
  }

  /** For each member, the lowest member of its entity. */
  public int[] firsts() {
    int[] firsts = new int[entityOf.length];
    int[] firstOfEntity = new int[entityOf.length];
    for (int member = entityOf.length - 1; member >= 0; member--) {
      firstOfEntity[entityOf[member]] = member;
    }
    Arrays.setAll(firsts, member -> firstOfEntity[entityOf[member]]);
    return firsts;
  }

  private boolean opposed(int a, int b) {
    if (sides[a].size() > sides[b].size()) {
      return opposed(b, a);
    }
    for (int i = 0; i < sides[a].size(); i++) {
      if (sides[b].contains(Marks.opposite(sides[a].get(i)))) {
        return true;
      }
    }
    return false;
  }

  private boolean scoreApart(int a, int b) {
    if (classes.isEmpty(a) || classes.isEmpty(b)) {
      return false;
    }
    long pair = (long) Math.min(a, b) << Integer.SIZE | Math.max(a, b);
    if (apart.contains(pair)) {
      return true;
    }
    GrowingSet ofA = classes.of(a, spareOfOne);
    GrowingSet ofB = classes.of(b, spareOfOther);
    if (ofA.size() > ofB.size() ? anyConflict(ofB, ofA, a) : anyConflict(ofA, ofB, b)) {
      if (apart.size() == MAX_REMEMBERED) {
        apart.clear();
      }
      apart.add(pair);
      return true;
    }
    return false;
  }

  private boolean anyConflict(GrowingSet fewer, GrowingSet more, int entityOfMore) {
    for (int i = 0; i < fewer.size(); i++) {
      int one = fewer.get(i);
      // A class has no conflict with an entity that holds it too, and that holds no conflict.
      if ((forced.get(entityOfMore) || !more.contains(one)) && conflicts.any(one, more)) {
        return true;
      }
    }
    return false;
  }

  private void absorb(int kept, int gone) {
    classes.absorb(kept, gone, sizes[kept] + sizes[gone]);
    int member = gone;
    do {
      entityOf[member] = kept;
      member = next[member];
    } while (member != gone);
    int afterKept = next[kept];
    next[kept] = next[gone];
    next[gone] = afterKept;
    sizes[kept] += sizes[gone];
    firstSources[kept] |= firstSources[gone];
    otherSources.absorb(kept, gone);
    mergeSides(kept, gone);
    if (forced.get(gone)) {
      forced.set(kept);
    }
  }

  /** The larger set takes the other's numbers, so the shared empty one never gets any. */
  private void mergeSides(int kept, int gone) {
    GrowingSet smaller = sides[kept].size() < sides[gone].size() ? sides[kept] : sides[gone];
    GrowingSet larger = sides[kept].size() < sides[gone].size() ? sides[gone] : sides[kept];
    for (int i = 0; i < smaller.size(); i++) {
      larger.add(smaller.get(i));
    }
    sides[kept] = larger;
    sides[gone] = empty;
  }
}

package org.evenmatch.entity.repair;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.join.WholeJoins;
import org.evenmatch.entity.split.ComponentMembers;
import org.evenmatch.entity.split.EntityJoiner;
import org.evenmatch.entity.split.Marks;
import org.evenmatch.entity.stored.EntityRows;

/**
 * Makes the entities of one region's members, which are numbered in id order, by all steps of a
 * full run: moves, matches best first, and joins of whole entities, until none is forbidden.
 */
final class RegionJoiner {
  /** The origin of a member that is not known to agree with any other. */
  static final int ALONE = -1;

  private static final int MATCH_BYTES = 64;

  private final EntityJob job;
  private final RegionPairs pairs;
  private final int[] sources;
  private final int[] origins;
  private final Budget budget;
  private final int count;

  /** The marks of the decisions that part, by member. */
  private final Int2ObjectMap<IntList> sides = new Int2ObjectOpenHashMap<>();

  /** The member that has each mark of a decision that joins. */
  private final Int2IntOpenHashMap ends = new Int2IntOpenHashMap();

  private final BitSet moves = new BitSet();
  private final BitSet joins = new BitSet();
  private final IntList forbiddenAt = new IntArrayList();
  private final int[] firsts;
  private final LongSet borders = new LongOpenHashSet();
  private UnionFind components = new UnionFind();

  /**
   * Each array has an entry for each member.
   *
   * @param sources {@link RecordView#NO_SOURCE} unless the job has {@code one_per_source}
   * @param origins members with the same one are known to have no conflict with each other
   */
  RegionJoiner(EntityJob job, RegionPairs pairs, int[] sources, int[] origins, Budget budget) {
    this.job = job;
    this.pairs = pairs;
    this.sources = sources;
    this.origins = origins;
    this.budget = budget;
    count = sources.length;
    firsts = new int[count];
  }

  /** Takes a decision of a member. One that joins acts once both its records have it. */
  void add(int member, int mark, boolean isJoin, boolean wholeEntities) {
    if (!isJoin) {
      sides.computeIfAbsent(member, _ -> new IntArrayList(1)).add(mark);
      return;
    }
    ends.put(mark, member);
    if (ends.containsKey(Marks.opposite(mark))) {
      (wholeEntities ? joins : moves).set(Marks.decision(mark));
    }
  }

  /** For each member, the lowest of its entity. */
  int[] join(Runnable beforePass) {
    long held = budget.held();
    BitSet forbidden;
    do {
      budget.hold(held - budget.held());
      beforePass.run();
      joinMatches();
      WholeJoins whole = new WholeJoins(joins);
      if (!joins.isEmpty()) {
        sides.forEach(
            (member, marks) -> marks.forEach((int mark) -> whole.add(firsts[member], mark)));
        joins.stream()
            .flatMap(join -> IntStream.of(Marks.side(join, false), Marks.side(join, true)))
            .forEach(mark -> whole.add(firsts[ends.get(mark)], mark));
      }
      forbidden = whole.join(count, (left, right, _) -> components.unite(left, right));
      Arrays.setAll(firsts, member -> whole.entities().root(firsts[member]));
      forbidden.stream().forEach(join -> forbiddenAt.add(end(join, false)));
      joins.andNot(forbidden);
      moves.or(forbidden);
    } while (!forbidden.isEmpty());
    return firsts;
  }

  /** The numbers of the decisions that have acted as moves. */
  BitSet moves() {
    return moves;
  }

  /** Whether any join has had to act as a move. */
  boolean anyForbidden() {
    return !forbiddenAt.isEmpty();
  }

  /** Gives the links between the entities, by their lowest members. Some repeat. */
  void forEachLink(EntityRows.Link link, IntIntBiConsumer links) {
    if (link == EntityRows.Link.NEIGHBOUR) {
      borders.forEach(
          (long pair) -> links.accept(firsts[(int) (pair >>> Integer.SIZE)], firsts[(int) pair]));
    } else {
      IntSet bound = IntOpenHashSet.toSet(forbiddenAt.intStream().map(components::root));
      IntStream.range(0, count)
          .filter(member -> firsts[member] == member && bound.contains(components.root(member)))
          .forEach(first -> links.accept(first, components.root(first)));
    }
  }

  private int end(int decision, boolean right) {
    return ends.get(Marks.side(decision, right));
  }

  private UnionFind moved() {
    UnionFind groups = new UnionFind();
    groups.growTo(count);
    moves.stream().forEach(move -> groups.unite(end(move, false), end(move, true)));
    return groups;
  }

  private void joinMatches() {
    components = moved();
    pairs.connect(components, job::isMatch);
    Arrays.setAll(firsts, components::root);
    borders.clear();
    Int2IntOpenHashMap groups = new Int2IntOpenHashMap();
    moved()
        .forEach(group -> group.forEach((int member) -> groups.put(member, group.getInt(0) + 1)));
    components.forEach(
        members -> {
          if (breaksRule(members)) {
            split(members.toIntArray(), groups);
          }
        });
  }

  private boolean breaksRule(IntList members) {
    if (ComponentMembers.repeatsSource(members.intStream().map(member -> sources[member]))
        || Marks.anyOpposed(members.intStream().flatMap(this::sidesOf))) {
      return true;
    }
    IntArrayList sorted = new IntArrayList(members);
    sorted.sort((int a, int b) -> Integer.compare(origins[b], origins[a]));
    for (int at = 1, others = 0; job.rules().limitsScores() && at < sorted.size(); at++) {
      others = agree(sorted.getInt(at - 1), sorted.getInt(at)) ? others : at;
      if (pairs.any(
          sorted.getInt(at), sorted.subList(0, others), other -> other, job::isConflict)) {
        return true;
      }
    }
    return false;
  }

  private IntStream sidesOf(int member) {
    return sides.getOrDefault(member, IntList.of()).intStream();
  }

  private boolean agree(int one, int other) {
    return origins[one] != ALONE && origins[one] == origins[other];
  }

  private void split(int[] members, Int2IntOpenHashMap groups) {
    IntArrayList left = new IntArrayList();
    IntArrayList right = new IntArrayList();
    DoubleArrayList scores = new DoubleArrayList();
    Int2ObjectMap<int[]> marks = new Int2ObjectOpenHashMap<>();
    for (int place = 0; place < members.length; place++) {
      int[] later = pairs.partners(members[place], other -> components.root(other) == members[0]);
      long[] outcomes = pairs.outcomes(members[place], later);
      for (int at = 0; at < later.length; at++) {
        if (job.isMatch(outcomes[at])) {
          budget.hold(MATCH_BYTES);
          left.add(place);
          right.add(Arrays.binarySearch(members, later[at]));
          scores.add(job.outcomes().score(outcomes[at]));
        }
      }
      IntStream group = IntStream.of(groups.get(members[place])).filter(number -> number > 0);
      int[] own = IntStream.concat(group.map(Marks::group), sidesOf(members[place])).toArray();
      if (own.length > 0) {
        marks.put(place, own);
      }
    }
    EntityJoiner joiner = joiner(members, marks);
    joiner.offerBestFirst(left.toIntArray(), right.toIntArray(), scores.toDoubleArray());
    int[] lowest = joiner.firsts();
    for (int place = 0; place < members.length; place++) {
      firsts[members[place]] = members[lowest[place]];
    }
    for (int match = 0; match < left.size(); match++) {
      int one = firsts[members[left.getInt(match)]];
      int other = firsts[members[right.getInt(match)]];
      if (one != other) {
        borders.add((long) one << Integer.SIZE | other);
      }
    }
  }

  private EntityJoiner joiner(int[] members, Int2ObjectMap<int[]> marks) {
    return new EntityJoiner(
        IntStream.of(members).map(member -> sources[member]).toArray(),
        marks,
        IntStream.range(0, members.length)
            .map(place -> job.rules().limitsScores() ? place : EntityJoiner.NO_CLASS)
            .toArray(),
        (one, others) ->
            pairs.any(
                members[one],
                others.numbers(),
                other -> agree(members[one], members[other]) ? -1 : members[other],
                job::isConflict));
  }
}

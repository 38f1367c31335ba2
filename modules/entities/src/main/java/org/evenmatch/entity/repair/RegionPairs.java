package org.evenmatch.entity.repair;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.analysis.Key;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;

/**
 * Scores the pairs of one region's numbered members as they are asked for. Two members that share a
 * key get the score that the result stores for them, so no table of matches is needed.
 */
final class RegionPairs {
  private static final double NANOS_PER_PAIR = 2_000;
  private static final double NANOS_PER_STEP = 5;
  private static final int KEY_BYTES = 150;

  /** Most searches that find a pair find it at once, so batches start small. */
  private static final int LARGEST_BATCH = 256;

  private final Scorer scorer;
  private final Column[] fields;
  private final int[] rows;
  private final int[] sources;
  private final PossibleMatches possible;
  private final Budget budget;
  private final List<IntList> blocks;
  private final List<List<IntList>> blocksOf = new ArrayList<>();

  /**
   * Takes each member's row.
   *
   * @param sources for each member, that within which it has no pairs, or -1
   */
  RegionPairs(
      Scorer scorer,
      PreparedChunk records,
      int[] rows,
      int[] sources,
      PossibleMatches possible,
      Budget budget) {
    this.possible = possible;
    this.scorer = scorer;
    this.fields = records.compared();
    this.rows = rows;
    this.sources = sources;
    this.budget = budget;
    Map<Key, IntList> byKey = new LinkedHashMap<>();
    for (int member = 0; member < rows.length; member++) {
      int number = member;
      List<IntList> own = new ArrayList<>();
      budget.hold((long) KEY_BYTES * records.keyCount(rows[member]));
      records.forEachKey(
          rows[member],
          (_, _, high, low) -> {
            IntList block = byKey.computeIfAbsent(new Key(high, low), _ -> new IntArrayList(2));
            if (block.isEmpty() || block.getInt(block.size() - 1) != number) {
              block.add(number);
              own.add(block);
            }
          });
      blocksOf.add(own);
    }
    blocks = byKey.values().stream().filter(block -> block.size() > 1).toList();
  }

  /** Unites the sets that a match connects. A dense block costs one pair for each member. */
  void connect(UnionFind sets, LongPredicate matches) {
    for (IntList block : blocks) {
      List<IntList> groups = new ArrayList<>();
      for (int member : block.toIntArray()) {
        budget.spend(NANOS_PER_STEP * groups.size());
        IntList own = IntArrayList.of(member);
        List<IntList> apart = new ArrayList<>();
        for (IntList group : groups) {
          if (sets.root(group.getInt(0)) == sets.root(member)
              || any(member, group, other -> mayPair(member, other) ? other : -1, matches)) {
            sets.unite(member, group.getInt(0));
            own = merged(own, group);
          } else {
            apart.add(group);
          }
        }
        apart.add(own);
        groups = apart;
      }
    }
  }

  private static IntList merged(IntList one, IntList other) {
    IntList larger = one.size() > other.size() ? one : other;
    larger.addAll(one.size() > other.size() ? other : one);
    return larger;
  }

  /** The wanted later members with which one has a pair that may be a match, in rising order. */
  int[] partners(int member, IntPredicate wanted) {
    List<IntList> own = blocksOf.get(member);
    List<IntList> near = possible.of(member);
    boolean byBlocks = size(own) <= size(near);
    budget.spend(NANOS_PER_STEP * own.size() * Math.min(size(own), size(near)));
    IntArrayList found = new IntArrayList();
    for (IntList others : byBlocks ? own : near) {
      others.forEach(
          (int other) -> {
            if (other > member
                && mayPair(member, other)
                && wanted.test(other)
                && (byBlocks || shareBlock(own, other))) {
              found.add(other);
            }
          });
    }
    int[] all = found.intStream().sorted().toArray();
    return IntStream.range(0, all.length)
        .filter(at -> at == 0 || all[at] != all[at - 1])
        .map(at -> all[at])
        .toArray();
  }

  private static long size(List<IntList> lists) {
    return lists.stream().mapToLong(IntList::size).sum();
  }

  @SuppressWarnings("ReferenceEquality") // A block is one list.
  private boolean shareBlock(List<IntList> own, int other) {
    for (IntList block : blocksOf.get(other)) {
      for (IntList mine : own) {
        if (mine == block) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether a member has a wanted outcome with any of some others.
   *
   * @param memberOf gives the member that one of the others stands for, or -1 to pass it over
   */
  boolean any(int member, IntList others, IntUnaryOperator memberOf, LongPredicate wanted) {
    IntArrayList some = new IntArrayList(0);
    for (int at = 0, size = 1; at < others.size(); size = Math.min(16 * size, LARGEST_BATCH)) {
      int first = at;
      for (some.clear(); at < others.size() && some.size() < size; at++) {
        int other = memberOf.applyAsInt(others.getInt(at));
        if (other >= 0) {
          some.add(other);
        }
      }
      budget.spend(NANOS_PER_STEP * (at - first));
      if (!some.isEmpty() && LongStream.of(outcomes(member, some.toIntArray())).anyMatch(wanted)) {
        return true;
      }
    }
    return false;
  }

  long[] outcomes(int member, int[] others) {
    long[] outcomes = new long[others.length];
    if (others.length > 0) {
      budget.spend(NANOS_PER_PAIR * others.length);
      int[] left = new int[others.length];
      int[] right = new int[others.length];
      Arrays.fill(left, rows[member]);
      Arrays.setAll(right, at -> rows[others[at]]);
      scorer.scorePairs(fields, left, right, others.length, outcomes);
    }
    return outcomes;
  }

  private boolean mayPair(int one, int other) {
    return (sources[one] < 0 || sources[one] != sources[other]) && possible.between(one, other);
  }
}

package org.evenmatch.entity.explain;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.entity.explain.EntityExplanation.Match;

/** The matches that first connected some members, in the order of offering, outside the heap. */
final class MatchForest {
  private static final int NONE = -1;

  private final MappedMembers members;

  /** A union-find of the trees, in which a leader has its tree's negated size. */
  private final CheckedTable leaders;

  /** Each member's neighbour towards the root of its tree, and the score of the two. */
  private final CheckedTable parents;

  private final CheckedTable scores;
  private int ofLargest;

  MatchForest(RunSpool spool, MappedMembers members) {
    this.members = members;
    long count = members.size();
    leaders = spool.allocate(count * Integer.BYTES);
    parents = spool.allocate(count * Integer.BYTES);
    scores = spool.allocate(count * Double.BYTES);
    for (int member = 0; member < count; member++) {
      leaders.setInt(member, NONE);
      parents.setInt(member, NONE);
    }
  }

  /** Hangs the smaller of two trees from the larger. */
  void offer(int one, int other, double score) {
    if (connects(one, other)) {
      return;
    }
    int lower = treeSize(one) < treeSize(other) ? one : other;
    int upper = lower == one ? other : one;
    hang(lower, upper, score);
    int size = treeSize(lower) + treeSize(upper);
    leaders.setInt(leader(lower), leader(upper));
    leaders.setInt(leader(upper), -size);
    ofLargest = size > treeSize(ofLargest) ? upper : ofLargest;
  }

  boolean connects(int one, int other) {
    return leader(one) == leader(other);
  }

  boolean isInLargestTree(int member) {
    return connects(member, ofLargest);
  }

  /** The way between two members, or none. It holds until the forest is next used. */
  Iterable<Match> chain(int from, int to) {
    if (!connects(from, to)) {
      return List.of();
    }
    hang(to, NONE, 0);
    return () ->
        IntStream.iterate(from, at -> at != to, this::parent)
            .mapToObj(at -> new Match(members.id(at), members.id(parent(at)), score(at)))
            .iterator();
  }

  /** Makes a member the root of its tree, and gives it a parent. */
  private void hang(int member, int parent, double score) {
    int above = parent;
    double between = score;
    for (int at = member; at != NONE; ) {
      int next = parent(at);
      double toNext = score(at);
      parents.setInt(at, above);
      scores.setLong(at, Double.doubleToRawLongBits(between));
      above = at;
      between = toNext;
      at = next;
    }
  }

  private int leader(int member) {
    int at = member;
    for (int next = member; next >= 0; next = leaders.getInt(at)) {
      at = next;
    }
    return at;
  }

  private int treeSize(int member) {
    return -leaders.getInt(leader(member));
  }

  private int parent(int member) {
    return parents.getInt(member);
  }

  private double score(int member) {
    return Double.longBitsToDouble(scores.getLong(member));
  }
}

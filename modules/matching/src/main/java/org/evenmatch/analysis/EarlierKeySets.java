package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Members of a big block, counted by the set of earlier big keys that they have. The block owns the
 * pairs whose sets are disjoint.
 */
public record EarlierKeySets(List<Group> groups) {
  /** Beyond this many sets, owned pairs are counted member by member, in tasks. */
  public static final int MOST = 16;

  /** The members that have just these keys, which rise. */
  public record Group(int[] keys, long members) {}

  /** The owned pairs among these members. */
  public long pairsWithin() {
    long withoutKeys =
        groups.stream().filter(group -> group.keys.length == 0).mapToLong(Group::members).sum();
    // Each pair is met twice, and a member without keys also meets itself.
    return (pairsWith(this) - withoutKeys) / 2;
  }

  /** The owned pairs of these members with others. */
  public long pairsWith(EarlierKeySets others) {
    long pairs = 0;
    for (Group one : groups) {
      for (Group other : others.groups) {
        pairs += disjoint(one.keys, other.keys) ? one.members * other.members : 0;
      }
    }
    return pairs;
  }

  /** The members {@code from} up to {@code to}, when they stand group after group. */
  public EarlierKeySets range(long from, long to) {
    List<Group> kept = new ArrayList<>();
    long start = 0;
    for (Group group : groups) {
      long members = Math.min(to, start + group.members) - Math.max(from, start);
      if (members > 0) {
        kept.add(new Group(group.keys, members));
      }
      start += group.members;
    }
    return new EarlierKeySets(kept);
  }

  private static boolean disjoint(int[] one, int[] other) {
    for (int key : one) {
      if (Arrays.binarySearch(other, key) >= 0) {
        return false;
      }
    }
    return true;
  }

  /** Adds members up, until their sets are too many. */
  public static final class Builder {
    private final List<int[]> sets = new ArrayList<>(1);
    private final LongArrayList members = new LongArrayList(1);
    private boolean tooMany;

    /** Adds members that have the keys {@code from} up to {@code to}. */
    void add(int[] keys, int from, int to, long count) {
      for (int i = 0; i < sets.size(); i++) {
        if (Arrays.equals(sets.get(i), 0, sets.get(i).length, keys, from, to)) {
          members.elements()[i] += count;
          return;
        }
      }
      tooMany |= sets.size() == MOST;
      if (tooMany) {
        sets.clear();
      } else {
        sets.add(Arrays.copyOfRange(keys, from, to));
        members.add(count);
      }
    }

    /** Adds other members. Null stands for too many sets. */
    public void add(@Nullable EarlierKeySets others) {
      if (others == null) {
        tooMany = true;
      } else {
        others.groups.forEach(group -> add(group.keys, 0, group.keys.length, group.members));
      }
    }

    /** Null if the sets are too many. */
    public @Nullable EarlierKeySets build() {
      if (tooMany) {
        return null;
      }
      List<Group> groups = new ArrayList<>(sets.size());
      for (int i = 0; i < sets.size(); i++) {
        groups.add(new Group(sets.get(i), members.getLong(i)));
      }
      return new EarlierKeySets(groups);
    }
  }
}

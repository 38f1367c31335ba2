package org.evenmatch.entity;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gathers connected vertices into stars. */
final class Stars {
  private final IdTable ids = new IdTable();
  private final UnionFind sets = new UnionFind();

  /** The other ids are only candidates for a star's least. */
  private final BitSet vertices = new BitSet();

  /** Adds a vertex as a star of its own, if it is new, and returns its number. */
  int add(Id vertex) {
    int number = number(vertex);
    vertices.set(number);
    return number;
  }

  /** Adds a vertex that is known to be connected to the id {@code least}. */
  int add(Id vertex, Id least) {
    int number = add(vertex);
    if (!least.same(vertex)) {
      sets.unite(number, number(least));
    }
    return number;
  }

  void unite(int a, int b) {
    sets.unite(a, b);
  }

  long heapBytes() {
    return ids.heapBytes();
  }

  /** Sends a link for every vertex, and forgets them. */
  void send(Level level, LevelWriter out) {
    int[] leasts = leasts();
    int[] labels = level.number() == 0 ? leasts : randomLabels(level.number());
    Link link = new Link();
    for (int vertex = vertices.nextSetBit(0);
        vertex >= 0;
        vertex = vertices.nextSetBit(vertex + 1)) {
      int root = sets.root(vertex);
      ids.get(vertex, link.vertex);
      ids.get(labels[root], link.label);
      ids.get(leasts[root], link.least);
      out.link(link);
    }
    ids.clear();
    sets.clear();
    vertices.clear();
  }

  /** Maps a vertex to its star's least, or to null if it is unknown. The view is reused. */
  Function<Id, @Nullable Id> leastOfVertex() {
    int[] leasts = leasts();
    Id least = new Id();
    return vertex -> {
      int number = ids.find(vertex);
      return number == IdTable.ABSENT ? null : ids.get(leasts[sets.root(number)], least);
    };
  }

  private int number(Id id) {
    int number = ids.add(id);
    sets.growTo(ids.size());
    return number;
  }

  private int[] leasts() {
    int[] leasts = new int[ids.size()];
    for (int number = 0; number < leasts.length; number++) {
      int root = sets.root(number);
      leasts[root] = root == number ? number : ids.first(leasts[root], number);
    }
    return leasts;
  }

  /**
   * Labels each star with its vertex of lowest priority. Stars that pick the same vertex merge, and
   * with id order in place of a fresh random one, a sorted chain would shrink by one a level.
   */
  private int[] randomLabels(int seed) {
    int[] labels = new int[ids.size()];
    Arrays.fill(labels, IdTable.ABSENT);
    long[] lowest = new long[ids.size()];
    Id id = new Id();
    for (int vertex = vertices.nextSetBit(0);
        vertex >= 0;
        vertex = vertices.nextSetBit(vertex + 1)) {
      int root = sets.root(vertex);
      long priority = HashCommon.murmurHash3(ids.get(vertex, id).hash() + seed);
      if (labels[root] == IdTable.ABSENT || priority < lowest[root]) {
        labels[root] = vertex;
        lowest[root] = priority;
      }
    }
    return labels;
  }
}

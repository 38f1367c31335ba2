package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.score.measure.Dictionary;

/** Gathers connected vertices into stars. */
final class StarBuilder {
  private static final int ABSENT = -1;

  /** About what an id in a table costs beside its bytes. */
  static final int ENTRY_BYTES = 40;

  /**
   * Up to this level a star's label is its least, on which the stars of a compact component soon
   * agree. What is left then may be a chain, which needs {@link #randomLabels}.
   */
  private static final int LAST_BY_LEAST = 2;

  private final Dictionary ids = new Dictionary(1024);
  private final UnionFind sets = new UnionFind();

  /** The other ids are only candidates for a star's least. */
  private final BitSet vertices = new BitSet();

  /** The matches that were counted at each vertex. Only the first level has any. */
  private long[] matches = new long[0];

  /** Adds a vertex as a star of its own, if it is new, and returns its number. */
  int add(IdView vertex) {
    int number = number(vertex);
    vertices.set(number);
    return number;
  }

  /** Adds a vertex that is known to be connected to the id {@code least}. */
  int add(IdView vertex, IdView least) {
    int number = add(vertex);
    if (!least.same(vertex)) {
      sets.unite(number, number(least));
    }
    return number;
  }

  void unite(int a, int b) {
    sets.unite(a, b);
  }

  void addMatches(int vertex, long count) {
    matches = LongArrays.grow(matches, ids.size());
    matches[vertex] += count;
  }

  long heapBytes() {
    return ids.start(ids.size()) + (long) ids.size() * ENTRY_BYTES;
  }

  int vertices() {
    return vertices.cardinality();
  }

  /** Joins the labels of two stars that share a vertex, unless they agree. */
  void join(StarLink a, StarLink b) {
    if (!(a.label.same(b.label) && a.least.same(b.least))) {
      unite(add(a.label, a.least), add(b.label, b.least));
    }
  }

  /** Gives a link on this level for every vertex, and forgets them. */
  void drain(int level, Consumer<StarLink> links) {
    int[] leasts = leasts();
    int[] labels = level <= LAST_BY_LEAST ? leasts : randomLabels(level);
    StarLink link = new StarLink();
    for (int vertex = vertices.nextSetBit(0);
        vertex >= 0;
        vertex = vertices.nextSetBit(vertex + 1)) {
      int root = sets.root(vertex);
      get(vertex, link.vertex);
      get(labels[root], link.label);
      get(leasts[root], link.least);
      links.accept(link);
    }
    clear();
  }

  /** Writes the stars to the first level, and forgets them. */
  void drain(StarWriter out) {
    long[] counts = LongArrays.grow(matches, ids.size());
    sets.forEach(
        members ->
            out.write(members, this::get, members.intStream().mapToLong(i -> counts[i]).sum()));
    Arrays.fill(matches, 0);
    clear();
  }

  private void clear() {
    ids.clear();
    sets.clear();
    vertices.clear();
  }

  private int number(IdView id) {
    int number = id.addTo(ids);
    sets.growTo(ids.size());
    return number;
  }

  private IdView get(int number, IdView view) {
    return view.set(ids, number);
  }

  /** The id that comes first in UTF-8 byte order. */
  private int first(int a, int b) {
    return Arrays.compareUnsigned(
                ids.bytes(), ids.start(a), ids.end(a), ids.bytes(), ids.start(b), ids.end(b))
            <= 0
        ? a
        : b;
  }

  private int[] leasts() {
    int[] leasts = new int[ids.size()];
    for (int number = 0; number < leasts.length; number++) {
      int root = sets.root(number);
      leasts[root] = root == number ? number : first(leasts[root], number);
    }
    return leasts;
  }

  /**
   * Labels each star with its vertex of lowest priority. Stars that pick the same vertex merge, and
   * with id order in place of a fresh random one, a sorted chain would shrink by one a level.
   */
  private int[] randomLabels(int seed) {
    int[] labels = new int[ids.size()];
    Arrays.fill(labels, ABSENT);
    long[] lowest = new long[ids.size()];
    IdView id = new IdView();
    for (int vertex = vertices.nextSetBit(0);
        vertex >= 0;
        vertex = vertices.nextSetBit(vertex + 1)) {
      int root = sets.root(vertex);
      long priority = HashCommon.murmurHash3(get(vertex, id).hash() + seed);
      if (labels[root] == ABSENT || priority < lowest[root]) {
        labels[root] = vertex;
        lowest[root] = priority;
      }
    }
    return labels;
  }
}

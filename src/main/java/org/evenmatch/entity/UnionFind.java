package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Disjoint sets of the numbers from zero, with path halving. */
final class UnionFind {
  private int[] parents = new int[0];
  private int size;

  /** Adds sets of one until there are this many numbers. */
  void growTo(int count) {
    parents = IntArrays.grow(parents, count);
    for (; size < count; size++) {
      parents[size] = size;
    }
  }

  void clear() {
    size = 0;
  }

  /** The lowest number in the set. */
  int root(int number) {
    int at = number;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  void unite(int a, int b) {
    if (parents[a] != parents[b]) {
      int rootA = root(a);
      int rootB = root(b);
      parents[Math.max(rootA, rootB)] = Math.min(rootA, rootB);
    }
  }
}

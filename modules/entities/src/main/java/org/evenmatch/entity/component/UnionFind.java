package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Consumer;

/** Disjoint sets of the numbers from zero, with path halving. */
public final class UnionFind {
  private int[] parents = new int[0];
  private int size;

  /** Adds sets of one until there are this many numbers. */
  public void growTo(int count) {
    parents = IntArrays.grow(parents, count);
    for (; size < count; size++) {
      parents[size] = size;
    }
  }

  void clear() {
    size = 0;
  }

  /** The lowest number in the set. */
  public int root(int number) {
    int at = number;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  /** Visits each set of two or more, with its numbers in rising order. The list is reused. */
  public void forEach(Consumer<IntList> sets) {
    // A root is lower than its other numbers, so zero can end a chain.
    int[] next = new int[size];
    for (int number = size - 1; number > 0; number--) {
      int root = root(number);
      if (root != number) {
        next[number] = next[root];
        next[root] = number;
      }
    }
    IntArrayList members = new IntArrayList();
    for (int root = 0; root < size; root++) {
      if (parents[root] == root && next[root] != 0) {
        members.clear();
        members.add(root);
        for (int member = next[root]; member != 0; member = next[member]) {
          members.add(member);
        }
        sets.accept(members);
      }
    }
  }

  public void unite(int a, int b) {
    if (parents[a] != parents[b]) {
      int rootA = root(a);
      int rootB = root(b);
      parents[Math.max(rootA, rootB)] = Math.min(rootA, rootB);
    }
  }
}

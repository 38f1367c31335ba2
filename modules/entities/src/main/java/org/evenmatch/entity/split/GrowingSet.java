package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** A set of numbers in the order of adding. Most are tiny, and those need no hash table. */
public final class GrowingSet {
  static final int UNHASHED = 8;

  private final IntArrayList numbers = new IntArrayList(1);
  private @Nullable IntSet hashed;

  int size() {
    return numbers.size();
  }

  int get(int index) {
    return numbers.getInt(index);
  }

  public IntList numbers() {
    return numbers;
  }

  boolean contains(int number) {
    return hashed == null ? numbers.contains(number) : hashed.contains(number);
  }

  void clear() {
    numbers.clear();
    hashed = null;
  }

  void add(int number) {
    if (hashed == null && numbers.size() == UNHASHED) {
      hashed = new IntOpenHashSet(numbers);
    }
    if (hashed == null ? !numbers.contains(number) : hashed.add(number)) {
      numbers.add(number);
    }
  }
}

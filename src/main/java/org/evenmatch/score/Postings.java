package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** For key k, the numbers {@code members[starts[k]]} up to {@code members[starts[k + 1]]}. */
record Postings(int[] starts, int[] members) {
  /** Files {@code members[i]} under {@code keys[i]}, keeping their order. */
  static Postings of(int keyCount, IntArrayList keys, IntArrayList members) {
    int[] starts = new int[keyCount + 2];
    for (int i = 0; i < keys.size(); i++) {
      starts[keys.getInt(i) + 2]++;
    }
    for (int key = 2; key < starts.length; key++) {
      starts[key] += starts[key - 1];
    }
    int[] sorted = new int[keys.size()];
    for (int i = 0; i < sorted.length; i++) {
      sorted[starts[keys.getInt(i) + 1]++] = members.getInt(i);
    }
    return new Postings(starts, sorted);
  }

  long heapBytes() {
    return 4L * (starts.length + members.length);
  }
}

package org.evenmatch.score.measure;

/** For key k, the numbers {@code members[starts[k]]} up to {@code members[starts[k + 1]]}. */
public record Postings(int[] starts, int[] members) {
  /** Files {@code members[i]} under {@code keys[i]} for the first {@code count}, in order. */
  public static Postings of(int keyCount, int[] keys, int[] members, int count) {
    int[] starts = new int[keyCount + 2];
    for (int i = 0; i < count; i++) {
      starts[keys[i] + 2]++;
    }
    for (int key = 2; key < starts.length; key++) {
      starts[key] += starts[key - 1];
    }
    int[] sorted = new int[count];
    for (int i = 0; i < count; i++) {
      sorted[starts[keys[i] + 1]++] = members[i];
    }
    return new Postings(starts, sorted);
  }

  /** The keys of each number, rising. There are so many keys, and all numbers are below a bound. */
  Postings invert(int keyCount, int bound) {
    int[] keys = new int[starts[keyCount]];
    for (int key = 0; key < keyCount; key++) {
      for (int i = starts[key]; i < starts[key + 1]; i++) {
        keys[i] = key;
      }
    }
    return of(bound, members, keys, keys.length);
  }

  int count(int key) {
    return starts[key + 1] - starts[key];
  }

  /** Whether these keys have one number each, which are 1, 2, 3 and so on. */
  public boolean countsFromOne(int[] keys) {
    for (int i = 0; i < keys.length; i++) {
      if (starts[keys[i] + 1] - starts[keys[i]] != 1 || members[starts[keys[i]]] != i + 1) {
        return false;
      }
    }
    return true;
  }

  /** Sets the bit of each number of a key. */
  void set(int key, long[] bits) {
    for (int i = starts[key]; i < starts[key + 1]; i++) {
      bits[members[i] >> 6] |= 1L << members[i];
    }
  }

  public long heapBytes() {
    return 4L * (starts.length + members.length);
  }
}

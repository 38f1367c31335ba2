package org.evenmatch.score;

/**
 * For key k, the numbers {@code members[starts[k]]} up to {@code members[starts[k + 1]]}. If there
 * is just one, it is also {@code sole[k]}.
 */
record Postings(int[] starts, int[] members, int[] sole) {
  /** In {@code sole}, for a key that has more than one number, or none. */
  static final int SEVERAL = -1;

  /** Files {@code members[i]} under {@code keys[i]} for the first {@code count}, in order. */
  static Postings of(int keyCount, int[] keys, int[] members, int count) {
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
    int[] sole = new int[keyCount];
    for (int key = 0; key < keyCount; key++) {
      sole[key] = starts[key + 1] - starts[key] == 1 ? sorted[starts[key]] : SEVERAL;
    }
    return new Postings(starts, sorted, sole);
  }

  long heapBytes() {
    return 4L * (starts.length + members.length + sole.length);
  }
}

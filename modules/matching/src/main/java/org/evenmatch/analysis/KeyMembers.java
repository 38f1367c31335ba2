package org.evenmatch.analysis;

import org.jspecify.annotations.Nullable;

/** The inverse of {@link EarlierKeys}: for each key, its members. Common keys get a bit set too. */
final class KeyMembers {
  private final int[] starts;
  private final int[] members;
  private final long[] @Nullable [] bits;

  KeyMembers(EarlierKeys earlierKeys) {
    int[] sizes = earlierKeys.keySizes();
    int words = Math.ceilDiv(earlierKeys.rows(), Long.SIZE);
    starts = new int[sizes.length + 1];
    bits = new long[sizes.length][];
    for (int key = 0; key < sizes.length; key++) {
      starts[key + 1] = starts[key] + sizes[key];
      bits[key] = sizes[key] > words ? new long[words] : null;
    }
    members = new int[starts[sizes.length]];
    int[] next = starts.clone();
    for (int row = 0; row < earlierKeys.rows(); row++) {
      for (int at = earlierKeys.rowStarts()[row]; at < earlierKeys.rowStarts()[row + 1]; at++) {
        int key = earlierKeys.keys()[at];
        members[next[key]++] = row;
        long[] set = bits[key];
        if (set != null) {
          set[row >>> 6] |= 1L << row;
        }
      }
    }
  }

  /** Sets the bits of a key's members. */
  void addTo(int key, long[] target) {
    if (key >= bits.length) {
      return;
    }
    long[] set = bits[key];
    if (set != null) {
      for (int word = 0; word < set.length; word++) {
        target[word] |= set[word];
      }
    } else {
      for (int at = starts[key]; at < starts[key + 1]; at++) {
        target[members[at] >>> 6] |= 1L << members[at];
      }
    }
  }
}

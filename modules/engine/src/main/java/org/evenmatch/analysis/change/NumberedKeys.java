package org.evenmatch.analysis.change;

import java.util.Arrays;

/**
 * The big keys of the last full job, which {@link KeyHashes} know by their numbers.
 *
 * <p>A stored block <em>covers</em> a key of its member if it owns its pairs before that key does.
 * The key then cannot give that member a pair with another member of the stored block.
 *
 * @param stored for each, whether its members are at hand in stored sub-blocks
 */
public record NumberedKeys(boolean[] stored) {
  static final int NO_COVER = -1;

  public int size() {
    return stored.length;
  }

  /** Takes a key's hash, or a big key's number. */
  public boolean isStored(int hash) {
    return KeyHashes.isNumber(hash, size()) && stored[hash];
  }

  /** The first stored block among a record's keys, or {@link #NO_COVER}. */
  int firstStored(int[] hashes, int from, int to) {
    return Arrays.stream(hashes, from, to).filter(this::isStored).min().orElse(NO_COVER);
  }

  /** That block if it covers this key of the record, or else {@link #NO_COVER}. */
  int cover(int firstStored, int hash) {
    return Integer.compareUnsigned(firstStored, hash) < 0 ? firstStored : NO_COVER;
  }
}

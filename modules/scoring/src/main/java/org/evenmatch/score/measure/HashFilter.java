package org.evenmatch.score.measure;

import org.evenmatch.base.BloomFilter;

/** A filter of 32-bit hashes. It stays in the cache where a table of the hashes would not. */
final class HashFilter {
  private static final int HASHES_PER_WORD = 4;

  private final BloomFilter filter;

  HashFilter(int expected) {
    filter = new BloomFilter(Integer.highestOneBit(2 * expected / HASHES_PER_WORD + 1));
  }

  void add(int hash) {
    filter.add(word(hash), BloomFilter.twoBits(hash));
  }

  /** True for every hash that was added, and for about one in fifty of the others. */
  boolean mayHave(int hash) {
    return filter.mayHave(word(hash), BloomFilter.twoBits(hash));
  }

  long heapBytes() {
    return filter.heapBytes();
  }

  private int word(int hash) {
    return hash >>> 12 & (filter.words() - 1);
  }
}

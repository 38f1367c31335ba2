package org.evenmatch.score.measure;

/**
 * A Bloom filter of one word a hash. It stays in the cache where a table of the hashes would not.
 */
final class HashFilter {
  private static final int HASHES_PER_WORD = 4;

  private final long[] words;

  HashFilter(int expected) {
    words = new long[Integer.highestOneBit(2 * expected / HASHES_PER_WORD + 1)];
  }

  void add(int hash) {
    words[hash >>> 12 & (words.length - 1)] |= bits(hash);
  }

  /** True for every hash that was added, and for about one in fifty of the others. */
  boolean mayHave(int hash) {
    return (bits(hash) & ~words[hash >>> 12 & (words.length - 1)]) == 0;
  }

  long heapBytes() {
    return 8L * words.length;
  }

  private static long bits(int hash) {
    return 1L << hash | 1L << (hash >>> 6);
  }
}

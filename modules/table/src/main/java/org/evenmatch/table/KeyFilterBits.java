package org.evenmatch.table;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import org.evenmatch.base.BloomFilter;
import org.evenmatch.base.ByteWriter;

/** The Bloom filter of a layer's keys, of which a test reads one word. One test in 200 errs. */
final class KeyFilterBits {
  static final int BYTES_PER_KEY = 2;

  private KeyFilterBits() {}

  /** Returns the number of words. */
  static int write(LongList hashes, ByteWriter out) {
    int words = Math.ceilDiv(hashes.size() * BYTES_PER_KEY, Long.BYTES);
    BloomFilter filter = new BloomFilter(words);
    hashes.forEach((long hash) -> filter.add(word(hash, words), pattern(hash)));
    filter.write(out, 0, words);
    return words;
  }

  static int word(long hash, int words) {
    return (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(hash), words);
  }

  static long pattern(long hash) {
    return BloomFilter.sixBits(HashCommon.murmurHash3(hash));
  }
}

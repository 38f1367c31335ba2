package org.evenmatch.base;

import java.util.Iterator;
import java.util.stream.Stream;

/**
 * A Bloom filter that keeps all bits of a hash in one word, so that a test costs one cache miss.
 * The caller picks the word, as some filters are built in slices, and takes the pattern from other
 * bits of the hash.
 */
public final class BloomFilter {
  private final long[] words;

  public BloomFilter(int words) {
    this.words = new long[words];
  }

  /** Reads a filter of so many words from the slices that {@link #write} wrote, in order. */
  public static BloomFilter ofSlices(int words, Stream<byte[]> slices) {
    BloomFilter filter = new BloomFilter(words);
    int from = 0;
    for (Iterator<byte[]> rest = slices.iterator(); rest.hasNext(); ) {
      byte[] slice = rest.next();
      int to = from + slice.length / Long.BYTES;
      filter.read(new ByteReader(slice), from, to);
      from = to;
    }
    return filter;
  }

  /** A pattern from the low 12 bits of a hash. A shift uses only six bits of its distance. */
  public static long twoBits(long hash) {
    return 1L << hash | 1L << (hash >>> 6);
  }

  /** A pattern from the low 30 bits. */
  public static long fiveBits(long hash) {
    return twoBits(hash) | twoBits(hash >>> 12) | 1L << (hash >>> 24);
  }

  /** A pattern from the low 36 bits. */
  public static long sixBits(long hash) {
    return fiveBits(hash) | 1L << (hash >>> 30);
  }

  public void add(int word, long pattern) {
    words[word] |= pattern;
  }

  public boolean mayHave(int word, long pattern) {
    return lacking(word, pattern) == 0;
  }

  /** The bits of a pattern that its word lacks, for a test without a branch. */
  public long lacking(int word, long pattern) {
    return pattern & ~words[word];
  }

  public int words() {
    return words.length;
  }

  public long heapBytes() {
    return (long) Long.BYTES * words.length;
  }

  /** Writes a range of the words. */
  public void write(ByteWriter out, int from, int to) {
    for (int word = from; word < to; word++) {
      out.writeLong(words[word]);
    }
  }

  /** Replaces a range of the words. */
  public void read(ByteReader in, int from, int to) {
    for (int word = from; word < to; word++) {
      words[word] = in.readLong();
    }
  }
}

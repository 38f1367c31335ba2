package org.evenmatch.base;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * Memory that may lie on a disk, read as longs, ints, bits or bytes. Each line of it has a checksum
 * that stays in memory, and every read checks its line or throws a {@link TemporaryFile.Fault}.
 *
 * <p>The checksum is the XOR of a term for each word, so a write exchanges one term. If the word
 * that it replaces was damaged, it takes out the wrong term, and the next read fails all the same.
 *
 * <p>Several threads may read, or {@link #setBit}, but not both at once.
 */
public final class CheckedTable {
  private static final int LINE_WORDS = 16;
  static final int LINE_BYTES = LINE_WORDS * Long.BYTES;

  /** It has no long run of equal bits, so any flipped bit changes the high half of a product. */
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  private static final VarHandle WORD = JAVA_LONG.varHandle();
  private static final VarHandle SUM = JAVA_INT.varHandle();

  private final MemorySegment words;
  private final MemorySegment sums;
  private final Path folder;

  CheckedTable(MemorySegment words, MemorySegment sums, Path folder) {
    this.words = words;
    this.sums = sums;
    this.folder = folder;
  }

  public long getLong(long index) {
    long line = index / LINE_WORDS;
    int place = (int) (index % LINE_WORDS);
    long wanted = words.getAtIndex(JAVA_LONG, index);
    int sum = term(wanted, place);
    for (int i = 0; i < LINE_WORDS; i++) {
      long word = words.getAtIndex(JAVA_LONG, line * LINE_WORDS + i);
      sum ^= term(i == place ? 0 : word, i);
    }
    require(line, sum);
    return wanted;
  }

  public void setLong(long index, long value) {
    change(index, -1, value);
  }

  public int getInt(long index) {
    return (int) (getLong(index / 2) >>> (index % 2 * Integer.SIZE));
  }

  public void setInt(long index, int value) {
    long shift = index % 2 * Integer.SIZE;
    change(index / 2, 0xFFFF_FFFFL << shift, Integer.toUnsignedLong(value) << shift);
  }

  public boolean getBit(long index) {
    return (getLong(index / Long.SIZE) & (1L << index)) != 0;
  }

  public void setBit(long index) {
    long word = index / Long.SIZE;
    long old = (long) WORD.getAndBitwiseOr(words, word * Long.BYTES, 1L << index);
    int change = difference(word, old, old | (1L << index));
    int _ = (int) SUM.getAndBitwiseXor(sums, word / LINE_WORDS * Integer.BYTES, change);
  }

  /** So many bits, numbered from 0. */
  public BitSet bits(long first, int count) {
    int skipped = (int) (first % Long.SIZE);
    long[] all = new long[count == 0 ? 0 : Math.ceilDiv(skipped + count, Long.SIZE)];
    for (int i = 0; i < all.length; i++) {
      all[i] = getLong(first / Long.SIZE + i);
    }
    return BitSet.valueOf(all).get(skipped, skipped + count);
  }

  public byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    long[] copy = new long[LINE_WORDS];
    for (int done = 0; done < length; ) {
      long line = (offset + done) / LINE_BYTES;
      MemorySegment.copy(words, JAVA_LONG, line * LINE_BYTES, copy, 0, LINE_WORDS);
      int sum = 0;
      for (int i = 0; i < LINE_WORDS; i++) {
        sum ^= term(copy[i], i);
      }
      require(line, sum);
      int skipped = (int) ((offset + done) % LINE_BYTES);
      int count = Math.min(length - done, LINE_BYTES - skipped);
      MemorySegment.copy(MemorySegment.ofArray(copy), JAVA_BYTE, skipped, bytes, done, count);
      done += count;
    }
    return bytes;
  }

  public void write(long offset, byte[] bytes, int from, int length) {
    long[] word = new long[1];
    MemorySegment asBytes = MemorySegment.ofArray(word);
    for (int done = 0; done < length; ) {
      long index = (offset + done) / Long.BYTES;
      int skipped = (int) ((offset + done) % Long.BYTES);
      int count = Math.min(length - done, Long.BYTES - skipped);
      long old = words.getAtIndex(JAVA_LONG, index);
      word[0] = old;
      MemorySegment.copy(bytes, from + done, asBytes, JAVA_BYTE, skipped, count);
      replace(index, old, word[0]);
      done += count;
    }
  }

  private void change(long index, long mask, long bits) {
    long old = words.getAtIndex(JAVA_LONG, index);
    replace(index, old, (old & ~mask) | bits);
  }

  private void replace(long index, long old, long value) {
    words.setAtIndex(JAVA_LONG, index, value);
    long line = index / LINE_WORDS;
    sums.setAtIndex(
        JAVA_INT, line, sums.getAtIndex(JAVA_INT, line) ^ difference(index, old, value));
  }

  private void require(long line, int sum) {
    if (sum != sums.getAtIndex(JAVA_INT, line)) {
      throw TemporaryFile.Fault.ofMismatch(folder);
    }
  }

  private static int difference(long index, long old, long value) {
    int place = (int) (index % LINE_WORDS);
    return term(old, place) ^ term(value, place);
  }

  private static int term(long word, int place) {
    return Integer.rotateLeft((int) ((word * SCATTER) >>> Integer.SIZE), place);
  }
}

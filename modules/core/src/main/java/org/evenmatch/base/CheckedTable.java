package org.evenmatch.base;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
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

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads of a prefetch.
  private long fetched;

  CheckedTable(MemorySegment words, MemorySegment sums, Path folder) {
    this.words = words;
    this.sums = sums;
    this.folder = folder;
  }

  /**
   * Reads for one thread. It keeps the last line that it has checked, and sees no write to that.
   */
  public final class Reader {
    private final long[] copy = new long[LINE_WORDS];
    private long line = -1;

    public long getLong(long index) {
      load(index / LINE_WORDS);
      return copy[(int) (index % LINE_WORDS)];
    }

    public int getInt(long index) {
      return (int) (getLong(index / 2) >>> (index % 2 * Integer.SIZE));
    }

    public byte[] read(long offset, int length) {
      byte[] bytes = new byte[length];
      for (int done = 0; done < length; ) {
        load((offset + done) / LINE_BYTES);
        int at = (int) ((offset + done) % LINE_BYTES);
        for (; at < LINE_BYTES && done < length; at++) {
          bytes[done++] = (byte) (copy[at / Long.BYTES] >>> (at % Long.BYTES * Byte.SIZE));
        }
      }
      return bytes;
    }

    /** Lets it go on after a write. */
    public void forget() {
      line = -1;
    }

    private void load(long wanted) {
      if (wanted != line) {
        line = -1;
        MemorySegment.copy(words, JAVA_LONG, wanted * LINE_BYTES, copy, 0, LINE_WORDS);
        require(wanted, sum(copy, 0));
        line = wanted;
      }
    }
  }

  public Reader reader() {
    return new Reader();
  }

  /** Brings the lines of some bytes into the processor's cache, which waits for all at once. */
  public void prefetch(long[] offsets, int count) {
    long any = 0;
    for (int i = 0; i < count; i++) {
      long line = offsets[i] / LINE_BYTES;
      any ^=
          words.get(JAVA_LONG, line * LINE_BYTES)
              ^ words.get(JAVA_LONG, (line + 1) * LINE_BYTES - Long.BYTES)
              ^ sums.getAtIndex(JAVA_INT, line);
    }
    fetched = any;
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
    Reader reader = reader();
    Arrays.setAll(all, i -> reader.getLong(first / Long.SIZE + i));
    return BitSet.valueOf(all).get(skipped, skipped + count);
  }

  public byte[] read(long offset, int length) {
    return reader().read(offset, length);
  }

  /** A line that they fill gets a new sum, as nothing is left of what it had. */
  public void setLongs(long first, long[] values) {
    for (int done = 0; done < values.length; ) {
      long index = first + done;
      if (index % LINE_WORDS == 0 && values.length - done >= LINE_WORDS) {
        MemorySegment.copy(values, done, words, JAVA_LONG, index * Long.BYTES, LINE_WORDS);
        sums.setAtIndex(JAVA_INT, index / LINE_WORDS, sum(values, done));
        done += LINE_WORDS;
      } else {
        setLong(index, values[done++]);
      }
    }
  }

  /** Sets its first ints. */
  public void setInts(int[] values, int count) {
    ByteBuffer bytes = ByteBuffer.allocate(count * Integer.BYTES).order(LITTLE_ENDIAN);
    bytes.asIntBuffer().put(values, 0, count);
    write(0, bytes.array(), 0, bytes.capacity());
  }

  public void write(long offset, byte[] bytes, int from, int length) {
    int head = Math.min(length, (int) (-offset & (Long.BYTES - 1)));
    long[] whole = new long[(length - head) / Long.BYTES];
    ByteBuffer.wrap(bytes, from + head, length - head)
        .order(LITTLE_ENDIAN)
        .asLongBuffer()
        .get(whole);
    setLongs((offset + head) / Long.BYTES, whole);
    for (int at = 0; at < head; at++) {
      setByte(offset + at, bytes[from + at]);
    }
    for (int at = head + whole.length * Long.BYTES; at < length; at++) {
      setByte(offset + at, bytes[from + at]);
    }
  }

  private void setByte(long offset, byte value) {
    long shift = offset % Long.BYTES * Byte.SIZE;
    change(offset / Long.BYTES, 0xFFL << shift, Byte.toUnsignedLong(value) << shift);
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

  private static int sum(long[] line, int first) {
    int sum = 0;
    for (int i = 0; i < LINE_WORDS; i++) {
      sum ^= term(line[first + i], i);
    }
    return sum;
  }

  private static int difference(long index, long old, long value) {
    int place = (int) (index % LINE_WORDS);
    return term(old, place) ^ term(value, place);
  }

  private static int term(long word, int place) {
    return Integer.rotateLeft((int) ((word * SCATTER) >>> Integer.SIZE), place);
  }
}

package org.evenmatch.analysis.change;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * 32 bits for each key of a segment's rows. The lowest values are the numbers of big keys, and no
 * other key has one of those. So the hashes tell exactly which big blocks a row is in.
 *
 * <pre>
 * stored := count* hash*      a byte for each row, and then an int for each key
 * </pre>
 */
public final class KeyHashes {
  /** A row with more keys has no hashes, and every scan reads it. */
  static final int MOST_KEYS = 64;

  // Both stand in place of a count.
  private static final byte UNKNOWN = -1;
  private static final byte TOO_MANY = -2;

  private final byte[] counts;
  private final int[] hashes;

  private KeyHashes(byte[] counts, int[] hashes) {
    this.counts = counts;
    this.hashes = hashes;
  }

  /**
   * A key's hash.
   *
   * @param bigNumber -1 unless the key is big
   * @param numberedKeys so many of the big keys are known by their numbers
   */
  public static int of(long keyLow, int bigNumber, int numberedKeys) {
    if (bigNumber >= 0 && bigNumber < numberedKeys) {
      return bigNumber;
    }
    int hash = (int) keyLow;
    return isNumber(hash, numberedKeys) ? hash + numberedKeys : hash;
  }

  static boolean isNumber(int hash, int numberedKeys) {
    return Integer.compareUnsigned(hash, numberedKeys) < 0;
  }

  /** For a segment of whose rows nothing is known. */
  public static KeyHashes unknown(int rows) {
    byte[] counts = new byte[rows];
    Arrays.fill(counts, UNKNOWN);
    return new KeyHashes(counts, new int[0]);
  }

  /** Those of a segment of so many rows, which may have none stored. */
  public static KeyHashes read(FileSource files, @Nullable FileRange stored, int rows) {
    return stored == null ? unknown(rows) : decode(stored.read(files), rows);
  }

  public static KeyHashes decode(byte[] stored, int rows) {
    int[] hashes = new int[(stored.length - rows) / Integer.BYTES];
    intsOf(stored, rows).get(hashes);
    return new KeyHashes(Arrays.copyOf(stored, rows), hashes);
  }

  byte[] encode() {
    byte[] stored = Arrays.copyOf(counts, counts.length + hashes.length * Integer.BYTES);
    intsOf(stored, counts.length).put(hashes);
    return stored;
  }

  private static IntBuffer intsOf(byte[] stored, int rows) {
    return ByteBuffer.wrap(stored).position(rows).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }

  /** Those of some rows whose keys it lacks, as they were not live when it was made. */
  public BitSet unknownAmong(BitSet rows) {
    BitSet unknown = new BitSet();
    for (int row = 0; row < counts.length; row++) {
      if (counts[row] == UNKNOWN) {
        unknown.set(row);
      }
    }
    unknown.and(rows);
    return unknown;
  }

  /** Takes the hashes of one row. */
  public interface RowVisitor {
    void accept(int row, int[] hashes, int from, int to);
  }

  /** Visits those of some rows whose hashes it has, and returns the others. */
  public BitSet visit(BitSet rows, RowVisitor visitor) {
    BitSet others = new BitSet();
    for (int next = rows.nextSetBit(0), row = 0, from = 0;
        next >= 0;
        next = rows.nextSetBit(next + 1)) {
      for (; row < next; row++) {
        from += Math.max(0, counts[row]);
      }
      if (counts[row] < 0) {
        others.set(row);
      } else {
        visitor.accept(row, hashes, from, from + counts[row]);
      }
    }
    return others;
  }

  /** Like {@link #passing}, and quicker for few rows. */
  public BitSet passingOfFew(KeyFilter filter, BitSet rows) {
    BitSet passing = new BitSet();
    BitSet unhashed =
        visit(rows, (row, all, from, to) -> passing.set(row, filter.passesAny(all, from, to)));
    passing.or(unhashed);
    return passing;
  }

  /** Whether one of some known rows has a key. */
  public boolean anyKeyed(BitSet rows) {
    return rows.stream().anyMatch(row -> counts[row] != 0);
  }

  /** Those of some known rows that may have a key which passes a filter. */
  public BitSet passing(KeyFilter filter, BitSet rows) {
    BitSet passing = new BitSet();
    BitSet hits = filter.hits(hashes);
    hits.set(hashes.length);
    int nextHit = hits.nextSetBit(0);
    for (int row = 0, from = 0; row < counts.length; row++) {
      int to = from + Math.max(0, counts[row]);
      if (nextHit < to || counts[row] == TOO_MANY) {
        passing.set(row, counts[row] == TOO_MANY || filter.passesAny(hashes, from, to));
        nextHit = hits.nextSetBit(to);
      }
      from = to;
    }
    passing.and(rows);
    return passing;
  }

  /** Takes a key's hash with its row. */
  public interface HashConsumer {
    void accept(long hash, int row);
  }

  /** Gives all hashes, and one of two stand-ins for each row that has none stored. */
  public void forEach(long forTooMany, long forUnknown, HashConsumer consumer) {
    for (int row = 0, next = 0; row < counts.length; row++) {
      if (counts[row] < 0) {
        consumer.accept(counts[row] == TOO_MANY ? forTooMany : forUnknown, row);
      }
      for (int key = 0; key < counts[row]; key++) {
        consumer.accept(hashes[next++], row);
      }
    }
  }

  /** Adds unknown rows to these hashes. */
  public final class Extension {
    private final BitSet rows;
    private final byte[] allCounts = counts.clone();
    private final IntArrayList all = new IntArrayList(hashes.length);
    private int row;
    private int copied;

    public Extension(BitSet rows) {
      this.rows = rows;
    }

    /** Takes the next of the rows. The r-th has the hashes from {@code starts[r]} on. */
    public void add(int[] added, int[] starts, int count) {
      for (int next = 0; next < count; next++) {
        copyUpTo(rows.nextSetBit(row));
        int keys = starts[next + 1] - starts[next];
        allCounts[row++] = keys > MOST_KEYS ? TOO_MANY : (byte) keys;
        for (int key = 0; key < keys && keys <= MOST_KEYS; key++) {
          all.add(added[starts[next] + key]);
        }
      }
    }

    public KeyHashes finish() {
      copyUpTo(counts.length);
      return new KeyHashes(allCounts, all.toIntArray());
    }

    private void copyUpTo(int end) {
      for (; row < end; row++) {
        for (int key = 0; key < counts[row]; key++) {
          all.add(hashes[copied++]);
        }
      }
    }
  }
}

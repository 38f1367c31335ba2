package org.evenmatch.dataset.index;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * What stands for an id in an index: its XXH3-128 hash, and a check that tells apart the ids that
 * were crafted to have one. Among texts of one length up to 16 bytes XXH3-128 is injective, so such
 * an id's length is enough. A longer one has its {@link StrongHash}.
 *
 * <p>Indexes of version 1 have no checks, so their entries stand for every id with their hash.
 * {@code AddChecks} gives their rows checks, but their deletions stay unchecked.
 *
 * <p>A stored check is one byte for a short id, and for a longer id the byte 18 and the first half
 * of its SHA-256. The check 0 marks a deletion that compaction took from a file of version 1, or a
 * row that such a deletion ends.
 *
 * @param kind {@link #UNCHECKED}, a short id's length plus one, or {@link #LONG}
 */
public record IdHash(long high, long low, int kind, long checkHigh, long checkLow)
    implements Comparable<IdHash> {
  static final int LEAST_BYTES = 2 * Long.BYTES + 1;
  static final int MOST_BYTES = LEAST_BYTES + 2 * Long.BYTES;

  private static final int SHORT_BYTES = 16;
  private static final int UNCHECKED = 0;
  private static final int LONG = SHORT_BYTES + 2;
  private static final Hasher128 HASHER = Hashing.xxh3_128();

  public static IdHash of(String id) {
    byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
    return of(utf8, 0, utf8.length);
  }

  public static IdHash of(byte[] bytes, int offset, int length) {
    HashValue128 hash = HASHER.hashBytesTo128Bits(bytes, offset, length);
    long high = hash.getMostSignificantBits();
    long low = hash.getLeastSignificantBits();
    if (length <= SHORT_BYTES) {
      return new IdHash(high, low, length + 1, 0, 0);
    }
    HashValue128 check = StrongHash.of(bytes, offset, length);
    return new IdHash(
        high, low, LONG, check.getMostSignificantBits(), check.getLeastSignificantBits());
  }

  /** Reads what {@link #write} wrote, or only the hash of an index that has no checks. */
  public static IdHash read(ByteReader in, boolean withCheck) {
    long high = in.readLong();
    long low = in.readLong();
    int kind = withCheck ? in.readByte() : UNCHECKED;
    return kind == LONG
        ? new IdHash(high, low, kind, in.readLong(), in.readLong())
        : new IdHash(high, low, kind, 0, 0);
  }

  /** The bytes that {@link #read} would take from this place. */
  static int sizeAt(byte[] bytes, int at, boolean withCheck) {
    if (!withCheck) {
      return 2 * Long.BYTES;
    }
    return bytes[at + 2 * Long.BYTES] == LONG ? MOST_BYTES : LEAST_BYTES;
  }

  public void write(ByteWriter out) {
    out.writeLong(high);
    out.writeLong(low);
    out.writeByte(kind);
    if (kind == LONG) {
      out.writeLong(checkHigh);
      out.writeLong(checkLow);
    }
  }

  public boolean isChecked() {
    return kind != UNCHECKED;
  }

  public boolean hasHashOf(IdHash other) {
    return high == other.high && low == other.low;
  }

  public boolean standsFor(IdHash wanted) {
    return hasHashOf(wanted) && (!isChecked() || equals(wanted));
  }

  /** Enough bits to pick the id from a short list. */
  public long brief() {
    return high ^ checkHigh;
  }

  /** By hash, and then by check, with the unchecked first. */
  @Override
  public int compareTo(IdHash other) {
    if (!hasHashOf(other)) {
      return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }
    if (kind != other.kind) {
      return Integer.compare(kind, other.kind);
    }
    return checkHigh != other.checkHigh
        ? Long.compare(checkHigh, other.checkHigh)
        : Long.compare(checkLow, other.checkLow);
  }
}

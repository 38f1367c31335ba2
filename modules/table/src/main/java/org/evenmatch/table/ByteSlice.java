package org.evenmatch.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/** Some bytes of an array that nobody changes. Slices compare by their unsigned bytes. */
public final class ByteSlice implements Comparable<ByteSlice> {
  /** Takes bytes, and does not change them. */
  public interface Receiver {
    void accept(byte[] array, int offset, int length);
  }

  public static final ByteSlice EMPTY = new ByteSlice(new byte[0], 0, 0);

  /** A value that is a number is below this. */
  static final long NUMBER_LIMIT = 1L << 61;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final byte[] array;
  private final int start;
  private final int end;

  private ByteSlice(byte[] array, int start, int end) {
    this.array = array;
    this.start = start;
    this.end = end;
  }

  public static ByteSlice of(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new ByteSlice(utf8, 0, utf8.length);
  }

  public static ByteSlice of(byte[] bytes) {
    return new ByteSlice(bytes, 0, bytes.length);
  }

  /** All that a writer holds. The writer must not be used again. */
  public static ByteSlice of(ByteWriter written) {
    return new ByteSlice(written.array(), 0, written.size());
  }

  public static ByteSlice of(Column column, int value) {
    return new ByteSlice(column.bytes(), column.start(value), column.start(value + 1));
  }

  /** A number from 0 to below 2^61, in bytes that sort as it does. */
  public static ByteSlice ofNumber(long number) {
    byte[] bytes = new byte[Long.BYTES];
    ByteWriter.setLong(bytes, 0, Long.reverseBytes(number));
    return of(bytes);
  }

  /** The last bytes that a reader has passed. */
  public static ByteSlice behind(ByteReader in, int length) {
    return new ByteSlice(in.array(), in.position() - length, in.position());
  }

  /** Reads what {@link #write} wrote, without a copy. */
  public static ByteSlice read(ByteReader in) {
    int length = in.readVarInt();
    in.skip(length);
    return behind(in, length);
  }

  /** Reads what {@link #writeUnless} wrote. */
  public static ByteSlice readOr(ByteSlice usual, ByteReader in) {
    ByteSlice slice = read(in);
    return slice.isEmpty() ? usual : slice;
  }

  /** Reads what {@link #writeSortable} wrote. */
  public static ByteSlice readSortable(ByteReader in) {
    ByteWriter text = new ByteWriter(32);
    for (int next = in.readByte(); next != 0; next = in.readByte()) {
      text.writeByte(next - 1);
    }
    return of(text);
  }

  public void write(ByteWriter out) {
    out.writeSized(array, start, length());
  }

  void writeBare(ByteWriter out) {
    out.write(array, start, length());
  }

  public void passTo(Receiver receiver) {
    receiver.accept(array, start, length());
  }

  public void write(ColumnBuilder out) {
    out.add(array, start, length());
  }

  /** Writes a slice that is not empty, in one byte if it is the usual one. */
  public void writeUnless(ByteSlice usual, ByteWriter out) {
    (equals(usual) ? EMPTY : this).write(out);
  }

  /** Writes UTF-8, which has no byte 255, so that it keeps its order whatever follows. */
  public void writeSortable(ByteWriter out) {
    for (int at = start; at < end; at++) {
      out.writeByte(array[at] + 1);
    }
    out.writeByte(0);
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, start, end);
  }

  /** What {@link #ofNumber} was given. */
  public long number() {
    if (length() != Long.BYTES) {
      throw new IllegalArgumentException("a value of " + length() + " bytes is no number");
    }
    return Long.reverseBytes(ByteReader.longAt(array, start));
  }

  public ByteReader reader() {
    return new ByteReader(array, start, length());
  }

  public int length() {
    return end - start;
  }

  public boolean isEmpty() {
    return start == end;
  }

  /** What comes before the first such ASCII character; empty if there is none. */
  public ByteSlice before(char separator) {
    for (int at = start; at < end; at++) {
      if (array[at] == separator) {
        return new ByteSlice(array, start, at);
      }
    }
    return EMPTY;
  }

  /** XXH3, shifted so that signed order is the hash's unsigned order. Stored tables rely on it. */
  public long hash() {
    return HASHER.hashBytesToLong(array, start, length()) ^ Long.MIN_VALUE;
  }

  @Override
  public int compareTo(ByteSlice other) {
    return Arrays.compareUnsigned(array, start, end, other.array, other.start, other.end);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ByteSlice that
        && Arrays.equals(array, start, end, that.array, that.start, that.end);
  }

  @Override
  public int hashCode() {
    return (int) hash();
  }

  /** The bytes as UTF-8 text. */
  @Override
  public String toString() {
    return new String(array, start, length(), StandardCharsets.UTF_8);
  }
}

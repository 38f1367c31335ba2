package org.evenmatch.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing byte array with little-endian and variable-length numbers. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int SHORT = 2 * Long.BYTES;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  public void writeInt(int value) {
    reserve(Integer.BYTES);
    INTS.set(bytes, size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += Long.BYTES;
  }

  /** Writes seven bits a byte, lowest first. */
  public void writeVar(long value) {
    reserve(10);
    if ((value & ~0x7FL) == 0) {
      bytes[size++] = (byte) value;
    } else {
      writeLongVar(value);
    }
  }

  private void writeLongVar(long value) {
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
  }

  /** The bytes that {@link #writeVar} takes for a value. */
  public static int varSize(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  public void write(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  /** Like {@link #write}, but faster for mostly short values, which it copies as whole words. */
  public void writeValue(byte[] source, int offset, int length) {
    if (length > SHORT || SHORT > Math.min(source.length - offset, bytes.length - size)) {
      write(source, offset, length);
      return;
    }
    byte[] target = bytes;
    int start = size;
    LONGS.set(target, start, (long) LONGS.get(source, offset));
    LONGS.set(target, start + Long.BYTES, (long) LONGS.get(source, offset + Long.BYTES));
    size = start + length;
  }

  /** Writes the characters and returns true if they are all ASCII, or else writes nothing. */
  public boolean writeAscii(char[] chars, int offset, int length) {
    reserve(length);
    byte[] target = bytes;
    int start = size;
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      char c = chars[offset + i];
      allBits |= c;
      target[start + i] = (byte) c;
    }
    size = allBits < 0x80 ? start + length : start;
    return allBits < 0x80;
  }

  /** Writes the length and then the bytes. */
  public void writeSized(byte[] source, int offset, int length) {
    writeVar(length);
    write(source, offset, length);
  }

  public int size() {
    return size;
  }

  /** The backing array with room for so many more bytes, which {@link #truncate} can take in. */
  public byte[] room(int more) {
    reserve(more);
    return bytes;
  }

  public static void setInt(byte[] target, int offset, int value) {
    INTS.set(target, offset, value);
  }

  public static void setLong(byte[] target, int offset, long value) {
    LONGS.set(target, offset, value);
  }

  /** Keeps only the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = newSize;
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
  }

  private void grow(int more) {
    bytes =
        Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length + bytes.length / 2));
  }
}

package org.evenmatch.base;

import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  public static long longAt(byte[] bytes, int offset) {
    return (long) ByteWriter.LONGS.get(bytes, offset);
  }

  /** Like {@link #longAt}, with zeros for the bytes past the array's end. */
  public static long paddedLongAt(byte[] bytes, int offset) {
    return offset <= bytes.length - Long.BYTES ? longAt(bytes, offset) : tail(bytes, offset);
  }

  /** Up to eight bytes from one offset to another, and then zeros. There must be at least one. */
  public static long wordAt(byte[] bytes, int from, int to) {
    return paddedLongAt(bytes, from) & (-1L >>> Math.max(0, Long.SIZE - 8L * (to - from)));
  }

  private static long tail(byte[] bytes, int offset) {
    long word = 0;
    for (int at = bytes.length - 1; at >= offset; at--) {
      word = (word << 8) | (bytes[at] & 0xFF);
    }
    return word;
  }

  public int readByte() {
    return bytes[position++] & 0xFF;
  }

  public int readInt() {
    int value = (int) ByteWriter.INTS.get(bytes, position);
    position += Integer.BYTES;
    return value;
  }

  public long readLong() {
    long value = longAt(bytes, position);
    position += Long.BYTES;
    return value;
  }

  public long readVar() {
    byte next = bytes[position++];
    long value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = bytes[position++];
      value |= (next & 0x7FL) << shift;
    }
    return value;
  }

  public int readVarInt() {
    byte first = bytes[position];
    if (first < 0) {
      return (int) readVar();
    }
    position++;
    return first;
  }

  /** Reads a length and then a copy of that many bytes. */
  public byte[] readSized() {
    int length = readVarInt();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public void skip(int length) {
    position += length;
  }

  public boolean hasMore() {
    return position < end;
  }

  public int position() {
    return position;
  }

  public int end() {
    return end;
  }

  public byte[] array() {
    return bytes;
  }
}

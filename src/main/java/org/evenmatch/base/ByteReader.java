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

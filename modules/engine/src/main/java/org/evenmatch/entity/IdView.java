package org.evenmatch.entity;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Dictionary;

/** A movable view of a record id's bytes. */
final class IdView {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  byte[] bytes = new byte[0];
  int start;
  int length;

  static IdView of(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new IdView().set(utf8, 0, utf8.length);
  }

  /** One of some equal parts of the hash range. Hash tables use the other end of the hash. */
  static int partition(long hash, int partitions) {
    return (int) Math.unsignedMultiplyHigh(hash, partitions);
  }

  IdView set(byte[] array, int offset, int size) {
    bytes = array;
    start = offset;
    length = size;
    return this;
  }

  IdView set(IdView other) {
    return set(other.bytes, other.start, other.length);
  }

  IdView set(Column ids, int row) {
    return set(ids.bytes(), ids.start(row), ids.length(row));
  }

  IdView read(ByteReader in) {
    int size = in.readVarInt();
    set(in.array(), in.position(), size);
    in.skip(size);
    return this;
  }

  /** Reads what {@link #writeAfter} wrote. */
  IdView readAfter(IdView previous, ByteReader in) {
    return read(in).length == 0 ? set(previous) : this;
  }

  void write(ByteWriter out) {
    out.writeSized(bytes, start, length);
  }

  /** Writes one byte for a repeat of the previous id. No id is empty. */
  void writeAfter(IdView previous, ByteWriter out) {
    out.writeSized(bytes, start, same(previous) ? 0 : length);
  }

  /** This id's number in a dictionary, which gets it if it is new. */
  int addTo(Dictionary ids) {
    return ids.add(bytes, start, start + length);
  }

  /** This id's number in a dictionary, or -1. */
  int findIn(Dictionary ids) {
    return ids.find(bytes, start, start + length);
  }

  long hash() {
    return HASHER.hashBytesToLong(bytes, start, length);
  }

  boolean same(IdView other) {
    return Arrays.equals(
        bytes, start, start + length, other.bytes, other.start, other.start + other.length);
  }

  /** Compares in UTF-8 byte order. */
  boolean isBefore(IdView other) {
    return Arrays.compareUnsigned(
            bytes, start, start + length, other.bytes, other.start, other.start + other.length)
        < 0;
  }

  String text() {
    return new String(bytes, start, length, StandardCharsets.UTF_8);
  }
}

package org.evenmatch.entity.rows;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.table.ByteSlice;

/** A movable view of a record id's bytes. */
public final class IdView {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int LONGEST_UNABRIDGED = 32;

  /** No UTF-8 text has this byte. */
  private static final int ABRIDGED = 0xff;

  public byte[] bytes = new byte[0];
  public int start;
  public int length;

  public static IdView of(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new IdView().set(utf8, 0, utf8.length);
  }

  public static IdView of(ByteSlice id) {
    IdView view = new IdView();
    id.passTo(view::set);
    return view;
  }

  /** One of some equal parts of the hash range. Hash tables use the other end of the hash. */
  public static int partition(long hash, int partitions) {
    return (int) Math.unsignedMultiplyHigh(hash, partitions);
  }

  public IdView set(byte[] array, int offset, int size) {
    bytes = array;
    start = offset;
    length = size;
    return this;
  }

  public IdView set(IdView other) {
    return set(other.bytes, other.start, other.length);
  }

  public IdView set(Column ids, int row) {
    return set(ids.bytes(), ids.start(row), ids.length(row));
  }

  public IdView set(Dictionary ids, int number) {
    return set(ids.bytes(), ids.start(number), ids.end(number) - ids.start(number));
  }

  public IdView read(ByteReader in) {
    int size = in.readVarInt();
    set(in.array(), in.position(), size);
    in.skip(size);
    return this;
  }

  /** Reads what {@link #writeAfter} wrote. */
  public IdView readAfter(IdView previous, ByteReader in) {
    return read(in).length == 0 ? set(previous) : this;
  }

  public void write(ByteWriter out) {
    out.writeSized(bytes, start, length);
  }

  /** Writes one byte for a repeat of the previous id. No id is empty. */
  public void writeAfter(IdView previous, ByteWriter out) {
    out.writeSized(bytes, start, same(previous) ? 0 : length);
  }

  /** This id's number in a dictionary, which gets it if it is new. */
  public int addTo(Dictionary ids) {
    return ids.add(bytes, start, start + length);
  }

  /** Adds this id to a dictionary, and returns whether it was new. */
  public boolean addIfNew(Dictionary ids) {
    int before = ids.size();
    return addTo(ids) == before;
  }

  /** This id's number in a dictionary, or -1. */
  public int findIn(Dictionary ids) {
    return ids.find(bytes, start, start + length);
  }

  /** This id if it is short, or else a short stand-in that tells it from others by its hash. */
  public IdView abridged() {
    if (length <= LONGEST_UNABRIDGED) {
      return this;
    }
    HashValue128 hash = StrongHash.of(bytes, start, length);
    ByteWriter out = new ByteWriter(LONGEST_UNABRIDGED);
    out.writeByte(ABRIDGED);
    out.writeLong(hash.getMostSignificantBits());
    out.writeLong(hash.getLeastSignificantBits());
    return new IdView().set(out.array(), 0, out.size());
  }

  public long hash() {
    return HASHER.hashBytesToLong(bytes, start, length);
  }

  public boolean same(IdView other) {
    return Arrays.equals(
        bytes, start, start + length, other.bytes, other.start, other.start + other.length);
  }

  /** Compares in UTF-8 byte order. */
  public boolean isBefore(IdView other) {
    return Arrays.compareUnsigned(
            bytes, start, start + length, other.bytes, other.start, other.start + other.length)
        < 0;
  }

  public ByteSlice copy() {
    return ByteSlice.of(Arrays.copyOfRange(bytes, start, start + length));
  }

  public String text() {
    return new String(bytes, start, length, StandardCharsets.UTF_8);
  }
}

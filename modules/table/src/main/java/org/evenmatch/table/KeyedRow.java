package org.evenmatch.table;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * A row of a table. Rows are ordered by hash, key and value, and several may share a key. Where
 * layers {@linkplain TableLayout.Layering#REPLACE replace}, an empty value is a tombstone: it only
 * hides the key's rows in older layers.
 *
 * @param hash that of the key's bytes. A key without bytes is this number itself.
 * @param cancels whether it removes an equal row, where layers {@linkplain TableLayout.Layering#ADD
 *     add}
 */
public record KeyedRow(long hash, ByteSlice key, ByteSlice value, boolean cancels)
    implements Comparable<KeyedRow> {
  /** The low bits of a given hash that a table does not keep. */
  static final int DROPPED_BITS = 16;

  public KeyedRow(long hash, ByteSlice key, ByteSlice value) {
    this(hash, key, value, false);
  }

  public KeyedRow(ByteSlice key, ByteSlice value) {
    this(key.hash(), key, value);
  }

  public static KeyedRow ofNumber(long number, ByteSlice value) {
    return new KeyedRow(number, ByteSlice.EMPTY, value);
  }

  public static KeyedRow ofHash(long hash, ByteSlice value) {
    return ofNumber(shorten(hash), value);
  }

  /** The key of a given hash: its upper 48 bits, in their place. */
  public static long shorten(long hash) {
    return hash >> DROPPED_BITS << DROPPED_BITS;
  }

  static KeyedRow read(ByteReader in) {
    ByteSlice key = ByteSlice.read(in);
    if (!key.isEmpty()) {
      return new KeyedRow(key, ByteSlice.read(in));
    }
    boolean cancels = in.readByte() != 0;
    long hash = in.readLong();
    return new KeyedRow(hash, ByteSlice.read(in), ByteSlice.read(in), cancels);
  }

  /** A row that its key's bytes and its value do not describe starts like an empty key. */
  void write(ByteWriter out) {
    if (cancels || key.isEmpty()) {
      out.writeByte(0);
      out.writeByte(cancels ? 1 : 0);
      out.writeLong(hash);
    }
    key.write(out);
    value.write(out);
  }

  public KeyedRow with(ByteSlice other) {
    return new KeyedRow(hash, key, other, cancels);
  }

  /** The row that removes this one. */
  public KeyedRow cancelling() {
    return new KeyedRow(hash, key, value, true);
  }

  public boolean isTombstone() {
    return value.isEmpty();
  }

  public int compareKeys(KeyedRow other) {
    return hash != other.hash ? Long.compare(hash, other.hash) : key.compareTo(other.key);
  }

  /** A row and the one that cancels it have the same place. */
  @Override
  public int compareTo(KeyedRow other) {
    int byKey = compareKeys(other);
    return byKey != 0 ? byKey : value.compareTo(other.value);
  }
}

package org.evenmatch.catalogue.table;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * A row of a table. Rows are ordered by hash, key and value, and several may share a key. In a
 * layered table, an empty value is a tombstone: it only hides the key's rows in older layers.
 */
public record KeyedRow(long hash, ByteSlice key, ByteSlice value) implements Comparable<KeyedRow> {
  public KeyedRow(ByteSlice key, ByteSlice value) {
    this(key.hash(), key, value);
  }

  static KeyedRow read(ByteReader in) {
    return new KeyedRow(ByteSlice.read(in), ByteSlice.read(in));
  }

  void write(ByteWriter out) {
    key.write(out);
    value.write(out);
  }

  public KeyedRow with(ByteSlice other) {
    return new KeyedRow(hash, key, other);
  }

  public boolean isTombstone() {
    return value.isEmpty();
  }

  public int compareKeys(KeyedRow other) {
    return hash != other.hash ? Long.compare(hash, other.hash) : key.compareTo(other.key);
  }

  @Override
  public int compareTo(KeyedRow other) {
    int byKey = compareKeys(other);
    return byKey != 0 ? byKey : value.compareTo(other.value);
  }
}

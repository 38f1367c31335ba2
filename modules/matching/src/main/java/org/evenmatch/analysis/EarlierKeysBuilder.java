package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.evenmatch.base.ByteReader;

/** Builds {@link EarlierKeys} row by row. */
final class EarlierKeysBuilder {
  private final IntArrayList rowStarts = IntArrayList.of(0);
  private final IntArrayList keys = new IntArrayList();

  void add(int key) {
    keys.add(key);
  }

  void endRow() {
    rowStarts.add(keys.size());
  }

  /** Reads a count and that many keys. */
  void readRow(ByteReader in) {
    for (int left = in.readVarInt(); left > 0; left--) {
      add(in.readVarInt());
    }
    endRow();
  }

  /** The result shares this builder's arrays. */
  EarlierKeys build() {
    return new EarlierKeys(rowStarts.size() - 1, rowStarts.elements(), keys.elements());
  }

  void clear() {
    rowStarts.size(1);
    keys.clear();
  }
}

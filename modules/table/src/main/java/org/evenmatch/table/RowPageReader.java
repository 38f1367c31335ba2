package org.evenmatch.table;

import org.evenmatch.base.ByteReader;

/** Steps through what a {@link RowPageWriter} wrote, and makes only the rows that are asked for. */
final class RowPageReader {
  private final ByteReader in;
  private final boolean byteKeys;
  private final boolean numbers;
  private final int signBits;
  private final int zeroBits;
  private long hash;
  private ByteSlice key = ByteSlice.EMPTY;
  private long code;
  private long number;

  RowPageReader(TableLayout format, ByteReader in, long firstHash) {
    this.in = in;
    byteKeys = format.keys() == TableLayout.Keys.BYTES;
    numbers = format.values() == TableLayout.Values.NUMBERS;
    signBits = format.signBits();
    zeroBits = format.zeroBits();
    hash = firstHash;
  }

  /** Goes to the next row, unless the page has ended. */
  boolean next() {
    if (!in.hasMore()) {
      return false;
    }
    if (byteKeys) {
      ByteSlice written = ByteSlice.read(in);
      if (!written.isEmpty()) {
        key = written;
        hash = key.hash();
        number = 0;
      }
    } else {
      long gap = in.readVar();
      hash += gap << zeroBits;
      number = gap == 0 ? number : 0;
    }
    code = in.readVar();
    if (numbers) {
      number += Math.max(0, (code >>> signBits) - 1);
    } else {
      in.skip((int) (code >>> signBits));
    }
    return true;
  }

  long hash() {
    return hash;
  }

  KeyedRow row() {
    long size = code >>> signBits;
    ByteSlice value =
        size == 0
            ? ByteSlice.EMPTY
            : numbers ? ByteSlice.ofNumber(number) : ByteSlice.behind(in, (int) size);
    return new KeyedRow(hash, key, value, (code & signBits) != 0);
  }
}

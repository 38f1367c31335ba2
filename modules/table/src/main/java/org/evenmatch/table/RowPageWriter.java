package org.evenmatch.table;

import org.evenmatch.base.ByteWriter;

/**
 * Writes rows that come in order as a page, each as its key and its value.
 *
 * <ul>
 *   <li>A key of bytes is sized, and an empty one repeats the key before. Any other key is the gap
 *       from the key before, or from the page's first, which the index has.
 *   <li>A value starts with a code, whose lowest bit says in a layer that adds whether the row
 *       cancels. The rest is the length of the bytes that follow. For a number it is 1 plus the gap
 *       from the key's number before in this page, and 0 for a tombstone.
 * </ul>
 */
final class RowPageWriter {
  private final ByteWriter bytes = new ByteWriter();
  private final boolean byteKeys;
  private final boolean numbers;
  private final int signBits;
  private final int zeroBits;
  private long firstHash;
  private long lastHash = Long.MIN_VALUE;
  private ByteSlice lastKey = ByteSlice.EMPTY;
  private long lastNumber;

  RowPageWriter(TableLayout format) {
    byteKeys = format.keys() == TableLayout.Keys.BYTES;
    numbers = format.values() == TableLayout.Values.NUMBERS;
    signBits = format.signBits();
    zeroBits = format.zeroBits();
  }

  void add(KeyedRow row) {
    ByteSlice value = row.value();
    if (numbers && !value.isEmpty()) {
      add(row.hash(), row.key(), value.number(), row.cancels());
    } else {
      writeKey(row.hash(), row.key());
      writeCode(value.length(), row.cancels());
      value.writeBare(bytes);
    }
  }

  void add(long hash, ByteSlice key, long number, boolean cancels) {
    writeKey(hash, key);
    require(numbers && number >= lastNumber && number < ByteSlice.NUMBER_LIMIT, "value");
    writeCode(number - lastNumber + 1, cancels);
    lastNumber = number;
  }

  private void writeKey(long hash, ByteSlice key) {
    require(
        hash >= lastHash
            && key.isEmpty() != byteKeys
            && Long.numberOfTrailingZeros(hash) >= zeroBits,
        "key");
    if (bytes.size() == 0) {
      firstHash = hash;
      lastHash = hash;
    }
    boolean repeats = hash == lastHash && (!byteKeys || key.equals(lastKey));
    if (byteKeys) {
      (repeats ? ByteSlice.EMPTY : key).write(bytes);
    } else {
      bytes.writeVar((hash - lastHash) >>> zeroBits);
    }
    lastHash = hash;
    lastKey = key;
    lastNumber = repeats ? lastNumber : 0;
  }

  private void writeCode(long code, boolean cancels) {
    require(!cancels || signBits > 0, "cancelling");
    bytes.writeVar(code << signBits | (cancels ? 1 : 0));
  }

  private static void require(boolean fits, String what) {
    if (!fits) {
      throw new IllegalArgumentException(
          "a row's " + what + " is out of order, or of another format");
    }
  }

  ByteWriter bytes() {
    return bytes;
  }

  long firstHash() {
    return firstHash;
  }

  long lastHash() {
    return lastHash;
  }

  /** Starts the next page. */
  void clear() {
    bytes.truncate(0);
    lastKey = ByteSlice.EMPTY;
    lastNumber = 0;
  }
}

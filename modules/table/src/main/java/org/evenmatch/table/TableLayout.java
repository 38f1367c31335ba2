package org.evenmatch.table;

import java.util.List;
import org.evenmatch.files.FileSink;
import org.jspecify.annotations.Nullable;

/**
 * What a table's rows are, and how its pages are written.
 *
 * @param pageBytes before compression. A look-up unpacks one page.
 * @param layer whether it lies over a base. It then has a filter of its keys, and may cancel rows.
 */
public record TableLayout(
    Keys keys,
    Values values,
    Layering layering,
    int pageBytes,
    @Nullable PageDictionary dictionary,
    boolean layer) {
  /** That of a table which names none, as before format 8. */
  public static final TableLayout PLAIN = of(Keys.BYTES, Values.BYTES, Layering.REPLACE);

  private static final int PAGE_BYTES = 4 << 10;

  /** What a table's keys are. */
  public enum Keys {
    /** Any bytes but none, in the order of their hashes. */
    BYTES,
    /** {@link KeyedRow#ofNumber Numbers}, in their order. */
    NUMBERS,
    /** {@link KeyedRow#ofHash Given hashes} of 48 bits. A hit is only a candidate. */
    HASHES
  }

  /** What a table's values are. */
  public enum Values {
    BYTES,
    /** {@link ByteSlice#ofNumber Numbers}. */
    NUMBERS,

    /** Bytes that are compressed already. */
    CODED
  }

  /** What a layer does to the rows under it. */
  public enum Layering {
    /** A key's rows are those of the last layer that has the key. */
    REPLACE,
    /** The rows of all layers count, less one equal row for each row that cancels. */
    ADD
  }

  public static TableLayout of(Keys keys, Values values, Layering layering) {
    return new TableLayout(keys, values, layering, PAGE_BYTES, null, false);
  }

  public TableLayout withPageBytes(int bytes) {
    return new TableLayout(keys, values, layering, bytes, dictionary, layer);
  }

  /** Trains a dictionary on some values, and saves it. Too few values give none. */
  public TableLayout withDictionary(FileSink sink, List<byte[]> samples) {
    return new TableLayout(
        keys, values, layering, pageBytes, PageDictionary.train(sink, samples), layer);
  }

  public TableLayout forLayer() {
    return new TableLayout(keys, values, layering, pageBytes, dictionary, true);
  }

  public TableLayout forBase() {
    return new TableLayout(keys, values, layering, pageBytes, dictionary, false);
  }

  /** Coded values and gaps between numbers do not shrink any further. */
  boolean compresses() {
    return keys == Keys.BYTES || values == Values.BYTES;
  }

  /** The low bits of a value's code that say whether the row cancels. */
  int signBits() {
    return layer && layering == Layering.ADD ? 1 : 0;
  }

  /** The low bits that are zero in every key without bytes. */
  int zeroBits() {
    return keys == Keys.HASHES ? KeyedRow.DROPPED_BITS : 0;
  }
}

package org.evenmatch.format.parquet;

import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A page of a column chunk, as its header describes it.
 *
 * @param values the values and nulls of a data page, or the entries of a dictionary
 * @param levels where a data page has its levels
 * @param body the stored bytes after the header
 * @param storedBytes the length of the header and the body
 */
record ParquetPage(
    PageType type,
    int values,
    Encoding encoding,
    Levels levels,
    int unpackedBytes,
    @Nullable Integer crc,
    ByteBuffer body,
    int storedBytes) {
  /** The levels of either version of data pages. */
  sealed interface Levels {}

  /** The first version packs them with the values. */
  record Packed(Encoding repetition, Encoding definition) implements Levels {}

  /**
   * The second version puts so many bytes of them before the values, which it may leave unpacked.
   */
  record Apart(int repetitionBytes, int definitionBytes, boolean valuesPacked) implements Levels {}

  /** Other pages have none. */
  record None() implements Levels {}
}

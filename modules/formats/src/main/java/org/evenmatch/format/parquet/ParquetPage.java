package org.evenmatch.format.parquet;

import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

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
  /** The body, once its checksum has been compared. */
  DataInputStream open() throws IOException {
    if (crc != null) {
      CRC32 sum = new CRC32();
      sum.update(body.duplicate());
      if ((int) sum.getValue() != crc) {
        throw new IOException("wrong checksum of a page");
      }
    }
    return new DataInputStream(
        new BufferedInputStream(new ByteBufferBackedInputStream(body.duplicate())));
  }

  /** How many bytes at the start of the body the codec has not packed. */
  int plainBytes() {
    if (levels instanceof Apart apart) {
      return apart.valuesPacked() ? apart.repetitionBytes + apart.definitionBytes : unpackedBytes;
    }
    return 0;
  }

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

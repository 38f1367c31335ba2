package org.evenmatch.format;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes, beside its bytes, to read some whole records out of a file.
 *
 * @param offset the place of its bytes in the unpacked file
 * @param groups for Parquet, the row groups that it holds
 */
public record Piece(
    String file,
    Format format,
    ReadOptions options,
    ReaderState state,
    long offset,
    @Nullable Groups groups) {
  /**
   * The row groups from {@code first} up to {@code end}, and the file's end that describes them.
   */
  public record Groups(int first, int end, int bytes, byte[] footer) {}

  /** The piece of the same file that starts somewhere else. */
  public Piece at(ReaderState newCarry, long newOffset, @Nullable Groups newGroups) {
    return new Piece(file, format, options, newCarry, newOffset, newGroups);
  }

  /** Whether its text is UTF-8 with no byte order mark, given its first byte. */
  public boolean isUtf8(byte first) {
    return options.charset().equals(StandardCharsets.UTF_8) && (offset > 0 || first > 0);
  }
}

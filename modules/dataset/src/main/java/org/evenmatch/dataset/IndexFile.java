package org.evenmatch.dataset;

import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A part of a batch's id index: entries of an {@link IdHash} and a position, in ascending order.
 * The hash's upper half, as a signed number, is what ranges and page fences hold.
 *
 * <p>Row r has the position 2r + 1 and a deletion that precedes it 2r, so that positions order
 * both.
 *
 * @param extent its place in the file, if that is a pack
 */
public record IndexFile(
    FileRef file, int entries, long firstHash, long lastHash, @Nullable Extent extent) {
  static final int VERSION = 2;
  static final int MOST_ENTRY_BYTES = IdHash.MOST_BYTES + Integer.BYTES;
  static final int PAGE_ENTRIES = 256;
  static final int MAX_ENTRIES = 800 * PAGE_ENTRIES;

  /** A file ends once its entries take this much, so it has fewer if their ids are long. */
  static final int FULL_BYTES = MAX_ENTRIES * (IdHash.LEAST_BYTES + Integer.BYTES);

  public IndexFile(FileRef file, int entries, long firstHash, long lastHash) {
    this(file, entries, firstHash, lastHash, null);
  }

  Part part() {
    return new Part(file, extent);
  }

  IndexFile at(Part part) {
    return new IndexFile(part.file(), entries, firstHash, lastHash, part.extent());
  }

  static int rowPosition(int row) {
    return 2 * row + 1;
  }

  static int deletionPosition(int nextRow) {
    return 2 * nextRow;
  }

  static boolean holdsRow(int position) {
    return (position & 1) == 1;
  }

  static int row(int position) {
    return position >>> 1;
  }
}

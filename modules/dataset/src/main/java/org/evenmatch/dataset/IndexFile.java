package org.evenmatch.dataset;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A part of a batch's id index: entries of a 128-bit id hash and a position, in ascending order.
 * The hash's upper half, as a signed number, is what ranges and page fences hold.
 *
 * <p>Row r has the position 2r + 1 and a deletion that precedes it 2r, so that positions order
 * both.
 *
 * @param extent its place in the file, if that is a pack
 */
public record IndexFile(
    FileRef file, int entries, long firstHash, long lastHash, @Nullable Extent extent) {
  static final int VERSION = 1;
  static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  static final int PAGE_ENTRIES = 256;
  static final int MAX_ENTRIES = 800 * PAGE_ENTRIES;

  /** The entries from {@code first} up to {@code end}. */
  record Span(int first, int end) {}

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

  /** Reads the trailer, which holds the first hash of every page, from the opened part. */
  long[] fences(FileSource files) {
    int start = entries * ENTRY_BYTES;
    ByteReader trailer = new ByteReader(files.read(file, start, part().size() - start));
    StoredFiles.checkVersion(file, trailer.array()[trailer.end() - 1], VERSION);
    long[] fences = new long[Math.ceilDiv(entries, PAGE_ENTRIES)];
    Arrays.setAll(fences, _ -> trailer.readLong());
    return fences;
  }

  /** The pages that may hold hashes of a range. */
  Span pagesOf(long[] fences, HashRange range) {
    int first = Math.max(0, countWhile(fences, fence -> fence < range.first()) - 1);
    int end = countWhile(fences, fence -> fence <= range.last());
    return new Span(first * PAGE_ENTRIES, Math.min(entries, end * PAGE_ENTRIES));
  }

  ByteReader read(FileSource files, int first, int end) {
    return new ByteReader(files.read(file, first * ENTRY_BYTES, (end - first) * ENTRY_BYTES));
  }

  private static int countWhile(long[] sorted, LongPredicate holds) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holds.test(sorted[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

package org.evenmatch.dataset.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Originals;
import org.evenmatch.record.Originals.Page;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * The end of a segment that has {@link Originals}: a directory with each page's rows and size, and
 * then the pages.
 *
 * <p>The directory has each page's rows and size as {@code var}, with size 0 for rows that have no
 * original. Each page is one zstd frame of originals, each after its 4-byte length.
 *
 * @param rows how many of the segment's rows have an original
 * @param bytes the size of the directory and the pages together
 */
public record StoredOriginals(int rows, int directoryBytes, int bytes) {
  /** Adds the pieces that hold a chunk's originals. Returns null if it has none. */
  static @Nullable StoredOriginals encode(RecordChunk chunk, List<byte[]> pieces) {
    List<Page> pages = chunk.originals().pages(chunk.rows());
    ByteWriter directory = new ByteWriter();
    int rows = 0;
    int bytes = 0;
    for (Page page : pages) {
      directory.writeVar(page.rows());
      directory.writeVar(page.frame().length);
      rows += page.isGap() ? 0 : page.rows();
      bytes += page.frame().length;
    }
    if (rows == 0) {
      return null;
    }
    pieces.add(directory.toArray());
    pages.forEach(page -> pieces.add(page.frame()));
    return new StoredOriginals(rows, directory.size(), directory.size() + bytes);
  }

  /**
   * Fetches the pages that hold any of the wanted rows. The rows of the others have no original.
   */
  Originals read(FileSource files, FileRef file, int start, BitSet wanted) {
    FileSource source = files;
    if (bytes <= SharedFiles.CALL_BYTES || wanted.cardinality() > Math.max(1, rows / 16)) {
      byte[] all = files.read(file, start, bytes);
      source =
          (_, offset, length) -> Arrays.copyOfRange(all, offset - start, offset - start + length);
    }
    List<Page> pages = new ArrayList<>();
    ByteReader directory = new ByteReader(source.read(file, start, directoryBytes));
    for (int row = 0, offset = start + directoryBytes; directory.hasMore(); ) {
      int count = directory.readVarInt();
      int length = directory.readVarInt();
      boolean needed = length > 0 && wanted.previousSetBit(row + count - 1) >= row;
      pages.add(needed ? new Page(count, source.read(file, offset, length)) : Page.gap(count));
      row += count;
      offset += length;
    }
    return Originals.of(pages);
  }
}

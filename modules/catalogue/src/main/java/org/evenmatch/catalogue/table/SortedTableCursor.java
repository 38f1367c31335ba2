package org.evenmatch.catalogue.table;

import java.util.Iterator;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a span from the files of a {@link SortedTable}, and only their pages. */
final class SortedTableCursor extends RowCursor {
  private final FileSource files;
  private final Iterator<SortedTable.Piece> pieces;
  private final HashSpan span;
  private final int readBytes;
  private @Nullable Pages pages;
  private ByteReader page = ByteSlice.EMPTY.reader();
  private ByteSlice key = ByteSlice.EMPTY;
  private long hash;

  SortedTableCursor(
      FileSource files, List<SortedTable.Piece> pieces, HashSpan span, int readBytes) {
    this.files = files;
    this.pieces = pieces.iterator();
    this.span = span;
    this.readBytes = readBytes;
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    while (page.hasMore() || turnPage()) {
      ByteSlice written = ByteSlice.read(page);
      if (!written.isEmpty()) {
        key = written;
        hash = key.hash();
      }
      if (hash >= span.first()) {
        return hash > span.last() ? null : new KeyedRow(hash, key, ByteSlice.read(page));
      }
      page.skip(page.readVarInt());
    }
    return null;
  }

  private boolean turnPage() {
    while (pages == null || pages.next == pages.end) {
      if (!pieces.hasNext()) {
        return false;
      }
      pages = new Pages(pieces.next());
    }
    Waits.checkInterrupt();
    page = pages.take();
    return true;
  }

  /** The pages of one file that reach into the span. */
  private final class Pages {
    private final FileRef file;
    private final byte[] index;
    private final int end;
    private int next;
    private byte[] frames = new byte[0];
    private int framesOffset;

    Pages(SortedTable.Piece piece) {
      file = piece.file();
      int offset = piece.outline().indexOffset();
      index = files.read(file, offset, file.size() - offset);
      int count = index.length / SortedTable.INDEX_ENTRY_BYTES;
      next = SortedTable.firstWhere(count, at -> entry(at, Long.BYTES).readLong() >= span.first());
      end = SortedTable.firstWhere(count, at -> entry(at, 0).readLong() > span.last());
    }

    ByteReader take() {
      int start = offset(next);
      if (start >= framesOffset + frames.length) {
        int until = next + 1;
        while (until < end && offset(until + 1) - start <= readBytes) {
          until++;
        }
        frames = files.read(file, start, offset(until) - start);
        framesOffset = start;
      }
      next++;
      return new ByteReader(
          Compression.decompress(frames, start - framesOffset, offset(next) - start));
    }

    private int offset(int number) {
      return number == 0 ? 0 : entry(number - 1, 2 * Long.BYTES).readInt();
    }

    private ByteReader entry(int number, int field) {
      ByteReader in = new ByteReader(index);
      in.skip(number * SortedTable.INDEX_ENTRY_BYTES + field);
      return in;
    }
  }
}

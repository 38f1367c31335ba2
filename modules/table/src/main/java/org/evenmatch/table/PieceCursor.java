package org.evenmatch.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Reads the wanted rows of one piece. It reads only their pages, and neighbours together. */
final class PieceCursor extends RowCursor {
  private final FileSource files;
  private final TableLayout format;
  private final WantedKeys wanted;
  private final int readBytes;
  private final PieceIndex index;
  private final IntArrayList pages = new IntArrayList();

  /** The places among the pages of the next one to unpack, and of the next one to read. */
  private int unpacked;

  private int fetched;
  private final Deque<ByteReader> waiting = new ArrayDeque<>(2);
  private ByteReader frames = ByteSlice.EMPTY.reader();
  private @Nullable RowPageReader page;
  private long pageEnd;
  private int at;

  /** Leaves out the pages before {@code firstPage}. */
  PieceCursor(
      FileSource files,
      SortedTable.Piece piece,
      TableLayout format,
      WantedKeys keys,
      int firstPage,
      int readBytes) {
    this.files = files;
    this.format = format;
    this.readBytes = readBytes;
    wanted = keys.within(piece.outline().hashes());
    index = new PieceIndex(files, piece);
    int next = firstPage;
    for (int key = 0; key < wanted.size(); key++) {
      long first = wanted.first(key);
      long last = wanted.last(key);
      if (first != last || index.mayHave(first)) {
        next = Math.max(next, index.pageOf(first));
        while (next < index.pages() && index.firstHash(next) <= last) {
          pages.add(next++);
        }
      }
    }
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    KeyedRow row = nextInPage();
    while (row == null && nextPage() >= 0) {
      turnPage();
      row = nextInPage();
    }
    return row;
  }

  /** The number of the page that {@link #turnPage} goes to, or -1 at the end. */
  int nextPage() {
    return unpacked < pages.size() ? pages.getInt(unpacked) : -1;
  }

  @Nullable KeyedRow nextInPage() {
    while (page != null && page.next()) {
      long hash = page.hash();
      while (at < wanted.size() && wanted.last(at) < hash) {
        at++;
      }
      if (at == wanted.size() || wanted.first(at) > pageEnd) {
        page = null;
      } else if (hash >= wanted.first(at)) {
        return page.row();
      }
    }
    return null;
  }

  void turnPage() {
    Waits.checkInterrupt();
    if (unpacked == fetched) {
      readFrames();
    }
    if (!frames.hasMore()) {
      frames = waiting.remove();
    }
    int number = pages.getInt(unpacked++);
    int offset = frames.position();
    int length = index.start(number + 1) - index.start(number);
    frames.skip(length);
    page =
        new RowPageReader(format, unpack(frames.array(), offset, length), index.firstHash(number));
    pageEnd = index.lastHash(number);
  }

  /** Reads about one read's worth of the wanted pages, wherever they lie. It unpacks none. */
  PieceCursor readAhead() {
    for (int bytes = 0; bytes < readBytes && fetched < pages.size(); ) {
      readFrames();
      bytes += waiting.getLast().end() - waiting.getLast().position();
    }
    return this;
  }

  private void readFrames() {
    int first = pages.getInt(fetched++);
    int start = index.start(first);
    int end = first + 1;
    while (fetched < pages.size()
        && pages.getInt(fetched) == end
        && index.start(end + 1) - start <= readBytes) {
      fetched++;
      end++;
    }
    // A page that is read alone may be that of a busy key.
    waiting.add(index.read(start, index.start(end) - start, end == first + 1));
  }

  private ByteReader unpack(byte[] bytes, int offset, int length) {
    if (!format.compresses()) {
      return new ByteReader(bytes, offset, length);
    }
    PageDictionary dictionary = format.dictionary();
    return new ByteReader(
        dictionary == null
            ? Compression.decompress(bytes, offset, length)
            : dictionary.unpack(files, bytes, offset, length));
  }
}

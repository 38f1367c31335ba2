package org.evenmatch.dataset;

import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Walks one index's entries within a hash range, holding a bounded number of them. */
final class IndexCursor {
  private static final IdHash NONE = new IdHash(0, 0, 0, 0, 0);

  /** The index's place among those merged. Of two entries for one id, the later index's wins. */
  final int rank;

  /** The upper half of the entry's hash, or the highest one at the end. */
  long high;

  IdHash id = NONE;
  int position;
  boolean ended;

  private final FileSource files;
  private final List<IndexFile> index;
  private final HashRange range;
  private final int bufferBytes;
  private @Nullable IndexPages pages;
  private IndexPages.Span unread = new IndexPages.Span(0, 0);
  private boolean checked;
  private ByteReader buffer = new ByteReader(new byte[0]);
  private int file = -1;

  IndexCursor(FileSource files, List<IndexFile> index, HashRange range, int rank, int bufferBytes) {
    this.files = files;
    this.index = range.filesOf(index);
    this.range = range;
    this.rank = rank;
    this.bufferBytes = bufferBytes;
  }

  /** Moves to the next entry, or ends. */
  IndexCursor advance() {
    do {
      if (!buffer.hasMore() && !fill()) {
        return end();
      }
      id = IdHash.read(buffer, checked);
      high = id.high();
      position = buffer.readInt();
    } while (high < range.first());
    return high <= range.last() ? this : end();
  }

  /** Orders cursors by entry and then by rank, with ended ones last. */
  boolean precedes(IndexCursor other) {
    if (ended || other.ended) {
      return !ended;
    }
    int order = id.compareTo(other.id);
    return order != 0 ? order < 0 : rank < other.rank;
  }

  private IndexCursor end() {
    ended = true;
    high = Long.MAX_VALUE;
    return this;
  }

  private boolean fill() {
    while (pages == null || unread.first() == unread.end()) {
      if (++file >= index.size()) {
        return false;
      }
      pages = new IndexPages(index.get(file), files);
      checked = pages.areChecked();
      unread = pages.holding(range);
    }
    IndexPages.Span next = pages.start(unread, bufferBytes);
    buffer = new ByteReader(pages.read(next));
    unread = new IndexPages.Span(next.end(), unread.end());
    if (unread.first() == unread.end()) {
      pages = null;
    }
    return true;
  }
}

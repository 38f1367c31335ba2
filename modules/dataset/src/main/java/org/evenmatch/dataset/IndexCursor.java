package org.evenmatch.dataset;

import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileSource;

/** Walks one index's entries within a hash range, holding a bounded number of them. */
final class IndexCursor {
  /** The index's place among those merged. Of two entries for one id, the later index's wins. */
  final int rank;

  long high;
  long low;
  int position;
  boolean ended;

  private final FileSource files;
  private final List<IndexFile> index;
  private final HashRange range;
  private final int bufferEntries;
  private FileSource source;
  private ByteReader buffer = new ByteReader(new byte[0]);
  private int file = -1;
  private int next;
  private int end;

  IndexCursor(
      FileSource files, List<IndexFile> index, HashRange range, int rank, int bufferEntries) {
    this.files = files;
    this.source = files;
    this.index = range.filesOf(index);
    this.range = range;
    this.rank = rank;
    this.bufferEntries = bufferEntries;
  }

  /** Moves to the next entry, or ends. */
  IndexCursor advance() {
    do {
      if (!buffer.hasMore() && !fill()) {
        return end();
      }
      high = buffer.readLong();
      low = buffer.readLong();
      position = buffer.readInt();
    } while (high < range.first());
    return high <= range.last() ? this : end();
  }

  /** Orders cursors by entry and then by rank, with ended ones last. */
  boolean precedes(IndexCursor other) {
    if (ended || other.ended) {
      return !ended;
    }
    if (high != other.high) {
      return high < other.high;
    }
    return low != other.low ? low < other.low : rank < other.rank;
  }

  private IndexCursor end() {
    ended = true;
    high = Long.MAX_VALUE;
    return this;
  }

  private boolean fill() {
    while (next == end) {
      if (++file >= index.size()) {
        return false;
      }
      IndexFile opened = index.get(file);
      source = opened.part().open(files);
      IndexFile.Span span = opened.pagesOf(opened.fences(source), range);
      next = span.first();
      end = span.end();
    }
    int first = next;
    next = Math.min(end, first + bufferEntries);
    buffer = index.get(file).read(source, first, next);
    if (next == end) {
      source = files;
    }
    return true;
  }
}

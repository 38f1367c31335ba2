package org.evenmatch.dataset;

import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileSource;

/** Walks one index's entries within a hash range, holding a bounded number of them. */
final class IndexCursor implements Comparable<IndexCursor> {
  /** The index's place among those merged. Of two entries for one id, the later index's wins. */
  final int rank;

  long high;
  long low;
  int position;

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

  /** Moves to the next entry, if there is one. */
  boolean advance() {
    do {
      if (!buffer.hasMore() && !fill()) {
        return false;
      }
      high = buffer.readLong();
      low = buffer.readLong();
      position = buffer.readInt();
    } while (high < range.first());
    return high <= range.last();
  }

  @Override
  public int compareTo(IndexCursor other) {
    if (high != other.high) {
      return Long.compare(high, other.high);
    }
    return low != other.low ? Long.compare(low, other.low) : Integer.compare(rank, other.rank);
  }

  private boolean fill() {
    while (next == end) {
      if (++file >= index.size()) {
        return false;
      }
      IndexFile opened = index.get(file);
      source = StoredFiles.prefetchIfSmall(files, opened.file());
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

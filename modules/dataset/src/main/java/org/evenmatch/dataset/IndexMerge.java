package org.evenmatch.dataset;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileSource;

/** Merges a hash range of several indexes, which brings the entries of each id together. */
final class IndexMerge {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int READS_AT_ONCE = 16;

  /** Takes the entries in ascending order, and an id's entries from the oldest to the latest. */
  interface Visitor {
    /** {@code latest} marks the last entry of its id, which is the one that counts. */
    void entry(long high, long low, int index, int position, boolean latest);
  }

  private IndexMerge() {}

  /** Merges indexes that are listed from the oldest to the latest. */
  static void run(
      FileSource files, List<List<IndexFile>> indexes, HashRange range, Visitor visitor) {
    int bufferEntries =
        Math.max(
            IndexFile.PAGE_ENTRIES,
            BUFFER_BYTES / IndexFile.ENTRY_BYTES / Math.max(1, indexes.size()));
    List<IndexCursor> cursors =
        IntStream.range(0, indexes.size())
            .mapToObj(rank -> new IndexCursor(files, indexes.get(rank), range, rank, bufferEntries))
            .toList();
    if (cursors.isEmpty()) {
      return;
    }
    LoserTree tree = new LoserTree(Parallel.map(cursors, READS_AT_ONCE, IndexCursor::advance));
    for (IndexCursor next = tree.winner(); !next.ended; ) {
      long high = next.high;
      long low = next.low;
      int rank = next.rank;
      int position = next.position;
      tree.advance();
      next = tree.winner();
      visitor.entry(high, low, rank, position, next.high != high || next.low != low || next.ended);
    }
  }
}

package org.evenmatch.format;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PageEncodingStats;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SizeStatistics;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;

/**
 * Shares a heap between Parquet readers. The library decodes pages ahead in every column, whatever
 * their size, so a reader's need is worked out from the file's footer.
 */
final class ParquetMemory {
  static final ParquetMemory OF_PROCESS = new ParquetMemory(Runtime.getRuntime().maxMemory());

  private static final int PAGES_AHEAD = 2;

  /** Those ahead and the one in use, each as bytes and as decoded values. */
  private static final int PAGES_HELD = 2 * (PAGES_AHEAD + 1);

  private static final int DICTIONARY_BYTES = 2 << 20;
  private static final int BATCHES_HELD = 6;
  private static final long BATCH_BYTES = 1 << 19;
  private static final int MAX_BATCH_ROWS = 8192;

  static {
    // The library's default of 8 doubles the heap that a wide file takes.
    System.getProperties()
        .putIfAbsent("hardwood.internal.maxOutstanding", Integer.toString(PAGES_AHEAD));
  }

  /** About the heap that reading a file takes, in batches of so many rows. */
  record Need(long bytes, int batchRows) {}

  /** Heap that a reader holds until it closes this. */
  interface Lease extends AutoCloseable {
    @Override
    void close();
  }

  private final long mostMebibytes;
  private final int sharedMebibytes;
  private final Semaphore free;

  ParquetMemory(long heap) {
    mostMebibytes = (heap >> 20) * 6 / 10;
    sharedMebibytes = Math.clamp((heap >> 20) / 5, 1, Integer.MAX_VALUE);
    free = new Semaphore(sharedMebibytes, true);
  }

  /** Waits until there is room for a reader. One that needs more than readers share runs alone. */
  Lease take(long bytes) {
    long mebibytes = (bytes >> 20) + 1;
    if (mebibytes > mostMebibytes) {
      throw new BadRecord(
          ("reading it takes about %d MiB, over this node's limit of %d MiB; give the nodes more"
                  + " memory, or write the file with fewer columns, in smaller parts, or as CSV or JSON Lines")
              .formatted(mebibytes, mostMebibytes));
    }
    int share = Math.clamp(mebibytes, 1, sharedMebibytes);
    try {
      free.acquire(share);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    return () -> free.release(share);
  }

  static Need need(FileMetaData file) {
    double pages = 0;
    double rowBytes = 0;
    double total = 0;
    for (RowGroup group : file.rowGroups()) {
      List<ColumnMetaData> chunks =
          group.columns().stream().map(chunk -> chunk.metaData()).toList();
      double bytes = chunks.stream().mapToDouble(ParquetMemory::decodedBytes).sum();
      pages = Math.max(pages, chunks.stream().mapToDouble(ParquetMemory::pageBytes).sum());
      rowBytes = Math.max(rowBytes, bytes / Math.max(1, group.numRows()));
      total += bytes;
    }
    int rows = Math.clamp((long) (BATCH_BYTES / Math.max(1, rowBytes)), 1, MAX_BATCH_ROWS);
    double batches = Math.min(BATCHES_HELD * rows * rowBytes, 1.5 * total);
    return new Need((long) (Math.min(pages, 2 * total) + batches), rows);
  }

  private static double decodedBytes(ColumnMetaData chunk) {
    SizeStatistics sizes = chunk.sizeStatistics();
    Long text = sizes == null ? null : sizes.unencodedByteArrayDataBytes();
    return (double) Math.max(chunk.totalUncompressedSize(), text == null ? 0 : text);
  }

  /** Writers that do not count their pages, such as DuckDB, make one for a whole chunk. */
  private static double pageBytes(ColumnMetaData chunk) {
    List<PageEncodingStats> counts = chunk.encodingStats();
    long pages = counts == null ? 1 : counts.stream().mapToLong(PageEncodingStats::count).sum();
    return (double) PAGES_HELD * chunk.totalUncompressedSize() / Math.max(1, pages)
        + DICTIONARY_BYTES;
  }
}

package org.evenmatch.format;

import java.util.concurrent.Semaphore;
import org.evenmatch.base.Waits;

/**
 * Shares a heap between Parquet readers. A page is decoded whole, and its writer chose its size.
 */
final class ParquetMemory {
  static final ParquetMemory OF_PROCESS = new ParquetMemory(Runtime.getRuntime().maxMemory());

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

  long sharedBytes() {
    return (long) sharedMebibytes << 20;
  }

  /** How many threads one reader may use, if each holds so many bytes. */
  int threads(long bytes, int wanted) {
    return Math.clamp(sharedBytes() / (bytes + 1), 1, wanted);
  }

  /** Waits until there is room for a reader. One that needs more than readers share runs alone. */
  Lease take(long bytes) {
    long mebibytes = (bytes >> 20) + 1;
    if (mebibytes > mostMebibytes) {
      throw new BadRecord(
          ("its largest page takes about %d MiB, over this node's limit of %d MiB; give the nodes more"
                  + " memory, or write the file with smaller row groups")
              .formatted(mebibytes, mostMebibytes));
    }
    int share = Math.clamp(mebibytes, 1, sharedMebibytes);
    Waits.acquire(free, share);
    return () -> free.release(share);
  }
}

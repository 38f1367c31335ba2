package org.evenmatch.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A call of this process that opens or reads a stored file. Nothing can end one that hangs, so the
 * {@link DiskMonitor} must know of it, and no further thread may be lost to the same file.
 */
public final class PendingRead implements AutoCloseable {
  private static final Set<PendingRead> ALL = ConcurrentHashMap.newKeySet();

  /** A read that has outlasted so many ticks hangs. */
  private static final int HANGING_TICKS = 5;

  private static final int LOOKS_PER_TICK = 10;

  private static volatile boolean anyHanging;

  private final Path file;
  private volatile boolean hanging;

  private PendingRead(Path file) {
    this.file = file;
  }

  /** Throws while an earlier read of the file hangs. */
  public static PendingRead begin(Path file) throws IOException {
    if (anyHanging && ALL.stream().anyMatch(other -> other.hanging && other.file.equals(file))) {
      throw new IOException("an earlier read of " + file + " has not returned");
    }
    PendingRead read = new PendingRead(file);
    ALL.add(read);
    return read;
  }

  /** Returns once all reads that are under way now have. */
  static void awaitAll(Duration tick) {
    List<PendingRead> awaited = List.copyOf(ALL);
    List<PendingRead> suspects = awaited;
    for (int looks = 1; awaited.stream().anyMatch(ALL::contains); looks++) {
      Threads.sleep(tick.dividedBy(LOOKS_PER_TICK));
      if (looks % (HANGING_TICKS * LOOKS_PER_TICK) == 0) {
        suspects.forEach(read -> read.hanging = true);
        // Reads that hang later must be found too, while these keep the monitor waiting.
        suspects = List.copyOf(ALL);
        anyHanging = true;
      }
    }
    anyHanging = anyHanging && ALL.stream().anyMatch(read -> read.hanging);
  }

  @Override
  public void close() {
    ALL.remove(this);
  }
}

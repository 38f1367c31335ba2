package org.evenmatch.store;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Threads;
import org.evenmatch.store.ReplicaDisk.Condition;
import org.jspecify.annotations.Nullable;

/** Copies files from their holders to this node's disk. The caller syncs the names afterwards. */
final class ReplicaFetcher {
  static final int FILES_AT_ONCE = 8;

  /** Smaller files cost mostly waiting. Larger ones share the {@link #ROOM}. */
  static final int LARGE_BYTES = 1 << 20;

  private static final int BYTES_AT_ONCE =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 64, 128 << 20);

  /**
   * The heap for all large files in transit, so that the network and the disk work side by side.
   */
  private static final Semaphore ROOM = new Semaphore(BYTES_AT_ONCE, true);

  /** Gentle copying rests this many times as long as it works. */
  private static final int REST_FACTOR = 3;

  private static final Duration LONGEST_REST = Duration.ofSeconds(2);

  private final ReplicaDisk disk;
  private final FileSource reader;
  private final boolean gently;
  private final long deadline;
  private final Object gentleTurn = new Object();
  private volatile boolean late;
  private volatile @Nullable Failure lastFailure;

  /** Prepares one batch. Once a file ends after {@code time}, no other is begun. */
  ReplicaFetcher(ReplicaDisk disk, FileSource reader, boolean gently, Duration time) {
    this.disk = disk;
    this.reader = reader;
    this.gently = gently;
    this.deadline = System.nanoTime() + time.toNanos();
  }

  /** Returns the files that are now on the disk, and throws if that is none. */
  List<String> fetch(List<FileRef> files) {
    List<String> held =
        Parallel.map(files, FILES_AT_ONCE, this::inTurn).stream()
            .flatMap(Optional::stream)
            .toList();
    Failure failure = lastFailure;
    if (held.isEmpty() && failure != null) {
      throw failure;
    }
    return held;
  }

  private Optional<String> inTurn(FileRef file) {
    if (file.size() < LARGE_BYTES) {
      return tryCopy(file);
    }
    if (!gently) {
      return copyLarge(file);
    }
    synchronized (gentleTurn) {
      long start = System.nanoTime();
      Optional<String> held = copyLarge(file);
      if (!late) {
        long rest = REST_FACTOR * (System.nanoTime() - start);
        Threads.sleep(Duration.ofNanos(Math.min(rest, LONGEST_REST.toNanos())));
      }
      return held;
    }
  }

  private Optional<String> copyLarge(FileRef file) {
    int bytes = Math.min(file.size(), BYTES_AT_ONCE);
    Waits.acquire(ROOM, bytes);
    try {
      return tryCopy(file);
    } finally {
      ROOM.release(bytes);
    }
  }

  private Optional<String> tryCopy(FileRef file) {
    if (late) {
      return Optional.empty();
    }
    try {
      Condition found = disk.check(file.name());
      if (found != Condition.INTACT) {
        byte[] content = reader.read(file);
        byte[] checksums = new FileFormat(file.name(), file.size()).checksums(content);
        disk.place(file.name(), file.size(), checksums, new ByteArrayInputStream(content));
        // What spoiled the old copy may spoil the new one.
        if (found != Condition.MISSING && !disk.isIntact(file.name())) {
          throw Failure.notNow("it cannot read its new copy of file " + file.name());
        }
      }
      return Optional.of(file.name());
    } catch (Failure e) {
      StoreNodes.checkInterrupt();
      lastFailure = e;
      return Optional.empty();
    } finally {
      if (deadline - System.nanoTime() <= 0) {
        late = true;
      }
    }
  }
}

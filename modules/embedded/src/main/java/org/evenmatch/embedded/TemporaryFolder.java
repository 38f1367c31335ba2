package org.evenmatch.embedded;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.file.PathUtils;

/**
 * A folder that ends with this process. One that a killed process left is no longer locked, and the
 * next folder beside it deletes it.
 */
public final class TemporaryFolder implements AutoCloseable {
  private static final String PREFIX = "evenmatch-engine-";
  private static final String LOCK = "lock";
  private static final long MARKING_NANOS = 10_000_000;

  /** A folder that is younger may not have its lock yet. */
  private static final Duration UNLOCKED = Duration.ofMinutes(10);

  private final Path path;
  private final FileChannel lock;
  private final Thread cleaner = new Thread(this::deleteAfterHooks);
  private volatile boolean deleted;
  private volatile boolean ending;

  public TemporaryFolder(Path parent) throws IOException {
    // In a container, every process may have the same id.
    ProcessHandle self = ProcessHandle.current();
    String own =
        PREFIX
            + self.pid()
            + "-"
            + self.info().startInstant().map(Instant::toEpochMilli).orElse(0L)
            + "-";
    path = Files.createTempDirectory(parent, own);
    // Others see the lock only once it is held.
    Path draft = path.resolve(LOCK + ".new");
    lock = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    lock.lock();
    Files.move(draft, path.resolve(LOCK));
    Runtime.getRuntime().addShutdownHook(cleaner);
    try (DirectoryStream<Path> all = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path other : all) {
        // Trying a lock of this process would release it.
        if (!String.valueOf(other.getFileName()).startsWith(own)) {
          deleteIfAbandoned(other);
        }
      }
    } catch (AccessDeniedException _) {
      // A shared folder may hide what it holds.
    }
  }

  public Path path() {
    return path;
  }

  boolean isDeleted() {
    return deleted;
  }

  private void deleteIfAbandoned(Path other) {
    try {
      if (Files.isDirectory(other, LinkOption.NOFOLLOW_LINKS)
          && Files.getOwner(other).equals(Files.getOwner(path))) {
        if (Files.notExists(other.resolve(LOCK))) {
          // A file that was written as its process ended has outlived the lock.
          if (PathUtils.isOlder(other, Instant.now().minus(UNLOCKED))) {
            PathUtils.deleteDirectory(other);
          }
          return;
        }
        try (FileChannel its = FileChannel.open(other.resolve(LOCK), StandardOpenOption.WRITE)) {
          if (its.tryLock() != null) {
            PathUtils.deleteDirectory(other);
          }
        }
      }
    } catch (IOException | OverlappingFileLockException _) {
      // Its owner, or another engine, is at work on it.
    }
  }

  /**
   * The program's own hooks may still use the engine. Only {@link File#deleteOnExit} acts after
   * them, so it is told of the files, and then of new ones until the process ends.
   */
  private void deleteAfterHooks() {
    ending = true;
    noteNewFiles();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (!deleted) {
                LockSupport.parkNanos(MARKING_NANOS);
                noteNewFiles();
              }
            });
  }

  /** Call it at the end of a load or a run, as a hook may end the process right afterwards. */
  void noteNewFiles() {
    try {
      if (ending) {
        markForDeletion(path.toFile());
      }
    } catch (IllegalStateException _) {
      // The deletion has begun.
    }
  }

  private static void markForDeletion(File file) {
    file.deleteOnExit();
    for (File child : Objects.requireNonNullElse(file.listFiles(), new File[0])) {
      markForDeletion(child);
    }
  }

  private synchronized void delete() throws IOException {
    if (!deleted) {
      deleted = true;
      try (lock) {
        // Under a new name, no task can add a file while the folder is being emptied.
        PathUtils.deleteDirectory(Files.move(path, Path.of(path + "~")));
      }
    }
  }

  @Override
  public void close() throws IOException {
    delete();
    try {
      Runtime.getRuntime().removeShutdownHook(cleaner);
    } catch (IllegalStateException _) {
      // The process is already ending.
    }
  }
}

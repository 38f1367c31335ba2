package org.evenmatch.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A node's room for partitions: some heap, and a folder for the rest. */
final class PartitionSpace {
  private final Path folder;
  private final long heap;
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong files = new AtomicLong();

  /** Empties the folder, since partitions do not outlive their process. */
  PartitionSpace(Path folder, long heap) {
    this.folder = folder;
    this.heap = heap;
    try (Stream<Path> leftovers = Files.list(Files.createDirectories(folder))) {
      for (Path file : leftovers.toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes heap if there is some. Outputs stay for long, so they leave a quarter to inputs. */
  boolean take(long bytes, boolean output) {
    long limit = output ? heap - heap / 4 : heap;
    return used.getAndUpdate(now -> now + bytes <= limit ? now + bytes : now) + bytes <= limit;
  }

  void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }

  long used() {
    return used.get();
  }

  SpillFile newFile() {
    return new SpillFile(folder, files.incrementAndGet() + ".spill");
  }
}

package org.evenmatch.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;

/** A node's room for partitions: some heap, and a folder for the rest. */
final class PartitionSpace {
  private final Path folder;
  private final long heap;
  private final MemoryBudget.Reservation reservation;
  private final AtomicLong files = new AtomicLong();
  private final Set<PartitionSet> spent = new LinkedHashSet<>();
  private long used;

  /** Deletes the partitions of an earlier process. A disk of its own also has lost+found. */
  PartitionSpace(Path folder, MemoryBudget budget) {
    this.folder = folder;
    this.heap = budget.quota(MemoryUse.PARTITIONS).limit();
    this.reservation = budget.open(MemoryUse.PARTITIONS);
    try (Stream<Path> leftovers = Files.list(Files.createDirectories(folder))) {
      for (Path file : leftovers.filter(Files::isRegularFile).toList()) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same, with so many bytes of heap to itself. */
  PartitionSpace(Path folder, long heap) {
    this(folder, MemoryBudget.only(MemoryUse.PARTITIONS, MemoryBudget.Quota.upTo(heap)));
  }

  /** Takes heap if there is some. Outputs stay for long, so they leave a quarter to inputs. */
  synchronized boolean take(long bytes, boolean output) {
    long wanted = used + bytes;
    if (wanted > (output ? heap - heap / 4 : heap)) {
      return false;
    }
    if (reservation.resize(used, wanted) < wanted) {
      reservation.resize(used, used);
      return false;
    }
    used = wanted;
    return true;
  }

  synchronized void giveBack(long bytes) {
    used -= bytes;
    reservation.resize(used, used);
  }

  synchronized void spend(PartitionSet output) {
    spent.add(output);
  }

  synchronized void forget(PartitionSet output) {
    spent.remove(output);
  }

  /** Frees the partition that was spent first, if there is one. The caller holds no set's lock. */
  boolean evict() {
    List<PartitionSet> oldestFirst;
    synchronized (this) {
      oldestFirst = List.copyOf(spent);
    }
    return oldestFirst.stream().anyMatch(PartitionSet::evict);
  }

  synchronized long used() {
    return used;
  }

  SpillFile newFile() {
    return new SpillFile(folder, files.incrementAndGet() + ".spill");
  }
}

package org.evenmatch.runtime;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;

/**
 * Values that a node's tasks share. The least recently used go first; those of size zero stay. A
 * cache that goes by frequency, as Caffeine does, keeps finished sub-blocks and turns new ones
 * away.
 */
public final class RunCache {
  /** Names one value of one run. */
  public record Key(String run, String kind, String name) {}

  private static final class Entry {
    final CompletableFuture<Object> value = new CompletableFuture<>();
    long bytes;
  }

  private static final long LEAST_LOCAL_BYTES = 32 << 20;

  private final long capacity;
  private final MemoryBudget.Reservation reservation;
  private final Map<Key, Entry> entries = new LinkedHashMap<>(64, 0.75f, true);
  private long used;

  public RunCache(MemoryBudget budget) {
    this.capacity = budget.quota(MemoryUse.CACHE).limit();
    this.reservation = budget.open(MemoryUse.CACHE);
  }

  /** The capacity for a {@link LocalRunner} whose tasks have so many bytes together. */
  static long capacityBeside(long tasks) {
    return Math.max(LEAST_LOCAL_BYTES, tasks / 3);
  }

  /**
   * Returns the value, loading it unless another thread is at it.
   *
   * @param waiting runs a wait for another thread
   */
  public <T> Object get(
      Key key, Supplier<T> loader, ToLongFunction<T> size, Consumer<Runnable> waiting) {
    while (true) {
      Entry fresh = new Entry();
      Entry known;
      synchronized (this) {
        known = entries.putIfAbsent(key, fresh);
      }
      if (known == null) {
        return load(key, fresh, loader, size);
      }
      if (!known.value.isDone()) {
        waiting.accept(() -> awaitQuietly(known));
      }
      if (known.value.state() == Future.State.SUCCESS) {
        return known.value.resultNow();
      }
    }
  }

  public synchronized void forget(String run) {
    entries.keySet().removeIf(key -> key.run.equals(run));
    used = entries.values().stream().mapToLong(entry -> entry.bytes).sum();
    reservation.resize(used, used);
  }

  private <T> Object load(Key key, Entry entry, Supplier<T> loader, ToLongFunction<T> size) {
    try {
      T value = loader.get();
      admit(key, entry, size.applyAsLong(value));
      entry.value.complete(value);
      return value;
    } finally {
      if (!entry.value.isDone()) {
        synchronized (this) {
          entries.remove(key, entry);
        }
        entry.value.cancel(false);
      }
    }
  }

  private synchronized void admit(Key key, Entry entry, long bytes) {
    if (bytes > capacity) {
      entries.remove(key, entry);
    } else if (entry.equals(entries.get(key))) {
      entry.bytes = bytes;
      used += bytes;
    }
    long room = reservation.resize(0, used);
    for (Iterator<Entry> oldest = entries.values().iterator(); used > room; ) {
      Entry victim = oldest.next();
      if (victim.bytes > 0) {
        used -= victim.bytes;
        oldest.remove();
      }
    }
  }

  private static void awaitQuietly(Entry entry) {
    try {
      entry.value.get();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException | CancellationException e) {
      // The other thread's failure was its own, so this one loads the value itself.
    }
  }
}

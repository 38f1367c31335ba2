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
import org.evenmatch.base.ValueCache;

/**
 * Values that a node's tasks and requests share. The least recently used go first; those of size
 * zero stay. A cache that goes by frequency, as Caffeine does, keeps finished sub-blocks and turns
 * new ones away.
 *
 * <p>Values that belong to no run may also take most of the partitions' memory, which lies idle
 * between full jobs.
 */
public final class RunCache implements ValueCache {
  /** Names one value of one run. */
  public record Key(String run, String kind, String name) {
    public static Key ofDecision(String run, String name) {
      return new Key(run, "decision", name);
    }
  }

  private static final class Entry {
    final CompletableFuture<Object> value = new CompletableFuture<>();
    long bytes;
  }

  private static final String NO_RUN = "";
  private static final long LEAST_LOCAL_BYTES = 32 << 20;

  private final long capacity;
  private final MemoryBudget.Reservation reservation;
  private final MemoryBudget.Reservation borrowed;
  private final long mostBorrowed;
  private final Map<Key, Entry> entries = new LinkedHashMap<>(64, 0.75f, true);
  private long used;

  /** The part of that which belongs to no run. */
  private long lasting;

  private long room;
  private long lent;

  public RunCache(MemoryBudget budget) {
    this.capacity = budget.quota(MemoryUse.CACHE).limit();
    this.reservation = budget.open(MemoryUse.CACHE);
    mostBorrowed = budget.quota(MemoryUse.PARTITIONS).limit() / 4 * 3;
    borrowed = budget.borrow(MemoryUse.PARTITIONS, this::giveBack);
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

  /** A value that belongs to no run. */
  @Override
  public <T> T get(String name, Class<T> type, Supplier<T> loader, ToLongFunction<T> bytes) {
    return waitingThrough(Runnable::run).get(name, type, loader, bytes);
  }

  @Override
  public synchronized boolean has(String name, Class<?> type) {
    return entries.containsKey(new Key(NO_RUN, type.getName(), name));
  }

  /**
   * The values that belong to no run, for a task. It must give up its right to compute while it
   * waits, because the task that loads the value needs that right again after each read.
   */
  ValueCache waitingThrough(Consumer<Runnable> waiting) {
    return new ValueCache() {
      @Override
      public <T> T get(String name, Class<T> type, Supplier<T> loader, ToLongFunction<T> bytes) {
        Key key = new Key(NO_RUN, type.getName(), name);
        return type.cast(RunCache.this.get(key, loader, bytes, waiting));
      }

      @Override
      public boolean has(String name, Class<?> type) {
        return RunCache.this.has(name, type);
      }

      @Override
      public long capacity() {
        return RunCache.this.capacity();
      }
    };
  }

  /** No run's end frees such values, so they leave room for the store's cache. */
  @Override
  public long capacity() {
    return capacity / 3 * 2;
  }

  public synchronized void forget(String run) {
    entries.keySet().removeIf(key -> key.run.equals(run));
    used = entries.values().stream().mapToLong(entry -> entry.bytes).sum();
    room = reservation.resize(Math.min(room, used), Math.min(room, used));
    lent = borrowed.resize(used - room, used - room);
  }

  /** Gives its memory back. It must not be used again. */
  public synchronized void close() {
    reservation.close();
    borrowed.close();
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
    long most = key.run.equals(NO_RUN) ? capacity() : capacity;
    if (bytes > most) {
      entries.remove(key, entry);
    } else if (entry.equals(entries.get(key))) {
      entry.bytes = bytes;
      used += bytes;
      lasting += key.run.equals(NO_RUN) ? bytes : 0;
    }
    room = reservation.resize(0, Math.min(used, most));
    fit(Math.min(lasting, mostBorrowed));
  }

  private synchronized void giveBack(long bytes) {
    fit(Math.max(0, lent - bytes));
  }

  /** Borrows up to so much, and drops what then has no room. */
  private void fit(long mayBorrow) {
    lent = borrowed.resize(0, Math.clamp(used - room, 0, mayBorrow));
    Iterator<Map.Entry<Key, Entry>> oldest = entries.entrySet().iterator();
    while (used > room + lent) {
      Map.Entry<Key, Entry> victim = oldest.next();
      long bytes = victim.getValue().bytes;
      if (bytes > 0) {
        used -= bytes;
        lasting -= victim.getKey().run.equals(NO_RUN) ? bytes : 0;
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

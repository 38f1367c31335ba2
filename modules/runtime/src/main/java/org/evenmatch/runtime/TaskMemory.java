package org.evenmatch.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of a node's running tasks. Each takes an equal share. One that needs more waits
 * for a few shares, once, or to be the only one. A task that outgrows the heap all the same finds
 * the {@link HeapReserve} used, and fails.
 */
public final class TaskMemory {
  /** A task gets several shares only if so many like it fit in all tasks' memory. */
  private static final int FEWEST_ENLARGED = 4;

  /** Long enough for a task's next try, and shorter than a load waits for its admission. */
  private static final Duration REQUESTS_PAUSE = Duration.ofSeconds(10);

  private final MemoryBudget budget;
  private final MemoryBudget.Quota quota;
  private final Supplier<HeapReserve> reserves;

  /**
   * The shares of enlarged tasks. A task keeps these while it waits to be the only one, so the
   * waiting tasks leave that one some room.
   */
  private final Semaphore enlargements;

  /**
   * One for each share, held from a task's beginning to its end. A task that waits for more memory
   * keeps its bytes, but does not count against the tasks' limit. Without its place, a new task
   * would begin, and so on until the waiting tasks held the whole budget.
   */
  private final Semaphore places;

  public TaskMemory(MemoryBudget budget) {
    this(budget, HeapReserve::current);
  }

  TaskMemory(MemoryBudget budget, Supplier<HeapReserve> reserves) {
    this.budget = budget;
    this.quota = budget.quota(MemoryUse.TASK);
    this.reserves = reserves;
    this.enlargements = new Semaphore(quota.atOnce() - quota.atOnce() / 4, true);
    this.places = new Semaphore(quota.atOnce(), true);
  }

  /** One task's hold on memory. Its waits go through the given function. */
  public final class Lease {
    private MemoryBudget.@Nullable Reservation reservation;
    private @Nullable HeapReserve watched;
    private BooleanSupplier besideRequests = () -> false;
    private long asked;
    private int enlargedShares;
    private boolean hasPlace;

    public void begin(Consumer<Runnable> waiting) {
      if (reservation == null) {
        takePlace(waiting);
        take(quota.share(), waiting);
      }
    }

    /** Waits for so many bytes and half as many again, or else to be the only task. */
    public void enlarge(long bytes, Consumer<Runnable> waiting) {
      if (reservation != null && bytes <= asked) {
        return;
      }
      long shares = Math.ceilDiv(Math.min(bytes, quota.limit()) / 2 * 3, quota.share());
      if (hasAll() || enlargedShares > 0 || shares > quota.atOnce() / FEWEST_ENLARGED) {
        takeAll(bytes, waiting);
        return;
      }
      park();
      waiting.accept(
          () -> {
            Waits.acquire(enlargements, (int) shares);
            enlargedShares = (int) shares;
          });
      take(shares * quota.share(), waiting);
    }

    /** Waits to be the only task. */
    public void takeAll(Consumer<Runnable> waiting) {
      takeAll(0, waiting);
    }

    /**
     * Waits to be the only task, with so many bytes. They are an estimate, so a task that asks for
     * more than the budget has still gets its try.
     */
    public void takeAll(long bytes, Consumer<Runnable> waiting) {
      if (!hasAll()) {
        park();
        take(Math.min(Math.max(bytes, quota.limit()), budget.capacity()), waiting);
      } else if (reservation != null && bytes > asked) {
        // No other task runs, so waiting would bring it nothing.
        reservation.grow(bytes);
        asked = bytes;
      }
    }

    public boolean hasAll() {
      return reservation != null && asked + quota.share() > quota.limit();
    }

    /** Throws if the heap has been full since the task last got memory. */
    public void check() {
      if (watched != null && watched.isUsed()) {
        throw new OutOfMemoryError("the heap is full");
      }
    }

    /** Whether loads or exports have run since the task last got memory. */
    public boolean ranBesideRequests() {
      return besideRequests.getAsBoolean();
    }

    /**
     * A full heap ends the node's loads and exports. This keeps them from coming back at once, so
     * that the task's next try shows whether it fits by itself.
     */
    public void pauseRequests() {
      Executor later =
          CompletableFuture.delayedExecutor(
              REQUESTS_PAUSE.toMillis(), TimeUnit.MILLISECONDS, Runnable::run);
      later.execute(budget.pauseRequests());
    }

    public void end() {
      if (reservation != null) {
        reservation.close();
        reservation = null;
      }
      enlargements.release(enlargedShares);
      enlargedShares = 0;
      places.release(hasPlace ? 1 : 0);
      hasPlace = false;
    }

    private void takePlace(Consumer<Runnable> waiting) {
      hasPlace = !places.hasQueuedThreads() && places.tryAcquire();
      if (!hasPlace) {
        waiting.accept(
            () -> {
              Waits.acquire(places, 1);
              hasPlace = true;
            });
      }
    }

    /** Two tasks that counted against the limit while they waited for more would wait for ever. */
    private void park() {
      if (reservation != null) {
        reservation.park();
      }
    }

    private void take(long bytes, Consumer<Runnable> waiting) {
      if (reservation == null) {
        reservation = budget.reserve(MemoryUse.TASK, bytes, waiting);
      } else {
        reservation.resume(bytes, waiting);
      }
      asked = bytes;
      watched = reserves.get();
      besideRequests = budget.watchRequests();
    }
  }

  public Lease lease() {
    return new Lease();
  }

  public long share() {
    return quota.share();
  }

  /** Whether an error, or one of its causes, is a lack of memory. */
  public static boolean ranOut(@Nullable Throwable e) {
    return e != null && (e instanceof OutOfMemoryError || ranOut(e.getCause()));
  }

  public static String complaint(String stage) {
    return "the %s stage ran out of memory in a heap of %d MiB: give the nodes more with --memory, or use fewer fields or a narrower blocking rule"
        .formatted(stage, Runtime.getRuntime().maxMemory() >> 20);
  }
}

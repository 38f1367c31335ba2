package org.evenmatch.runtime;

import java.lang.ref.SoftReference;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;

/**
 * The heap of a node's running tasks. Each takes an equal share, or waits for all of it.
 *
 * <p>A task may still outgrow the heap. The collector then frees a softly held reserve, which lets
 * the node's other threads carry on while the running tasks notice and fail.
 */
public final class TaskMemory {
  private static final int RESERVE_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 32, 16 << 20);

  private static SoftReference<byte[]> reserve = new SoftReference<>(null);

  private final long share;
  private final int shares;
  private final Semaphore free;
  private final Supplier<SoftReference<byte[]>> reserves;

  public TaskMemory(long all, long share) {
    this(all, share, TaskMemory::currentReserve);
  }

  TaskMemory(long all, long share, Supplier<SoftReference<byte[]>> reserves) {
    this.reserves = reserves;
    this.share = share;
    this.shares = (int) (all / share);
    this.free = new Semaphore(shares, true);
  }

  /** One task's hold on memory. Its waits go through the given function. */
  public final class Lease {
    private @Nullable SoftReference<byte[]> watched;
    private int held;

    public void begin(Consumer<Runnable> waiting) {
      if (held == 0) {
        take(1, waiting);
      }
    }

    public void takeAll(Consumer<Runnable> waiting) {
      if (!hasAll()) {
        // Two tasks that kept their shares while they waited would wait for ever.
        end();
        take(shares, waiting);
      }
    }

    public boolean hasAll() {
      return held == shares;
    }

    /** Whether the heap has been full since the task last got memory. */
    public boolean heapWasFull() {
      return watched != null && watched.get() == null;
    }

    /** Throws if so. */
    public void check() {
      if (heapWasFull()) {
        throw new OutOfMemoryError("the heap is full");
      }
    }

    public void end() {
      free.release(held);
      held = 0;
    }

    private void take(int count, Consumer<Runnable> waiting) {
      if (!free.hasQueuedThreads() && free.tryAcquire(count)) {
        held = count;
      } else {
        waiting.accept(
            () -> {
              Waits.acquire(free, count);
              held = count;
            });
      }
      watched = reserves.get();
    }
  }

  public Lease lease() {
    return new Lease();
  }

  public long share() {
    return share;
  }

  /** Whether an error, or one of its causes, is a lack of memory. */
  public static boolean ranOut(@Nullable Throwable e) {
    return e != null && (e instanceof OutOfMemoryError || ranOut(e.getCause()));
  }

  public static String complaint(String stage) {
    return "the %s stage ran out of memory in a heap of %d MiB: give the nodes more with --memory, or use fewer fields or a narrower blocking rule"
        .formatted(stage, Runtime.getRuntime().maxMemory() >> 20);
  }

  private static synchronized SoftReference<byte[]> currentReserve() {
    if (reserve.get() == null) {
      reserve = new SoftReference<>(new byte[RESERVE_BYTES]);
    }
    return reserve;
  }
}

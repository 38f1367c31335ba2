package org.evenmatch.base;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a process gives to its work, reserved in bytes. Any thread may call it.
 *
 * <p>One invariant holds at all times: <b>each {@link MemoryUse}, together with all earlier ones,
 * leaves the floors of all later uses free.</b> So reservations never add up to more than the
 * capacity, and an idle use lends all that it has to the later ones.
 *
 * <p><b>No deadlock.</b> A request is sized to what the earlier uses leave, which is at least its
 * own use's floor. It therefore waits only for holders of its own use or of later ones. Those wait
 * only for still later uses, and holders of the last use wait for nothing. The one exception is
 * that a task also waits for Parquet readers. These wait only for chunks, and a waiting task never
 * delays the floor for chunks.
 *
 * <p>A holder may {@linkplain Reservation#park park} and wait for more. Others may be waiting for
 * its bytes, so it goes before all of them, and is sized to what the other parked holders leave.
 *
 * <p><b>No starvation.</b> Each use is served in order of arrival. The bytes of a request that
 * lacks room are kept from all younger requests, except those within their use's floor, for which
 * the invariant has made room. So a waiting task does not stop the chunks that free its memory.
 */
@SuppressWarnings("EnumOrdinal") // The order of the uses is what the budget is built on.
public final class MemoryBudget {
  /**
   * What one use may have, in bytes.
   *
   * @param share its usual reservation
   * @param floor what the earlier uses leave free for it
   * @param limit what its reservations may ask for together. A larger one is its only one.
   */
  public record Quota(long share, long floor, long limit) {
    private static final Quota NONE = new Quota(1, 0, 0);

    /** So many equal shares, of which one is the floor. */
    public static Quota shares(long share, int count) {
      return new Quota(share, share, share * count);
    }

    /** For a use that takes what it finds. */
    public static Quota upTo(long limit) {
      return new Quota(1, 0, limit);
    }

    /** How many usual reservations fit the limit. */
    public int atOnce() {
      return Math.clamp(limit / share, 1, Integer.MAX_VALUE);
    }
  }

  private static final MemoryUse[] USES = MemoryUse.values();

  /** A bit for each of the uses with which loads and exports begin. */
  private static final int REQUESTS =
      1 << MemoryUse.EXPORT.ordinal() | 1 << MemoryUse.LOAD.ordinal();

  private final Map<MemoryUse, Quota> quotas;
  private final long capacity;

  /** For each use, the most that it may hold together with all earlier ones. */
  private final long[] ceilings = new long[USES.length];

  private final long[] held = new long[USES.length];
  private final long[] asked = new long[USES.length];

  /** The part of the held bytes whose holders are parked. */
  private final long[] parked = new long[USES.length];

  /** The bytes of the requests that lack room, as {@link #grant} last found them. */
  private final long[] owed = new long[USES.length];

  /** The waiting requests: those of parked holders, and then the others, each oldest first. */
  private final List<Reservation> line = new ArrayList<>();

  /** The reservations that have been asked for, and not closed. */
  private final Set<Reservation> unclosed = new HashSet<>();

  private int pauses;
  private final AtomicLong requestsBegun = new AtomicLong();

  private record Loan(Reservation reservation, LongConsumer giveBack) {}

  private final List<Loan> loans = new CopyOnWriteArrayList<>();

  /** The capacity is raised to the sum of the floors if it is less. */
  public MemoryBudget(long capacity, Map<MemoryUse, Quota> quotas) {
    this.quotas = Map.copyOf(quotas);
    this.capacity = Math.max(capacity, quotas.values().stream().mapToLong(Quota::floor).sum());
    long ceiling = this.capacity;
    for (int use = USES.length - 1; use >= 0; use--) {
      ceilings[use] = ceiling;
      ceiling -= quota(USES[use]).floor;
    }
  }

  /** A budget for one use that shares its memory with no other. */
  public static MemoryBudget only(MemoryUse use, Quota quota) {
    return new MemoryBudget(quota.limit, Map.of(use, quota));
  }

  /** Bytes that are held until it is closed. */
  public final class Reservation implements AutoCloseable {
    private final MemoryUse use;
    private volatile CountDownLatch granted = new CountDownLatch(1);
    private final Thread owner = Thread.currentThread();
    private long wanted;
    private long bytes;
    private boolean isParked;
    private boolean isLoan;

    private Reservation(MemoryUse use, long wanted) {
      this.use = use;
      this.wanted = wanted;
    }

    /**
     * Holds up to {@code most} bytes from now on, without waiting, and returns how many. It gives
     * way to waiting requests, but keeps {@code least} of the bytes that it has. Only for a
     * reservation from {@link #open}.
     */
    public long resize(long least, long most) {
      recallLoans(this, use, most);
      synchronized (MemoryBudget.this) {
        long before = bytes;
        set(0, 0);
        long allowed = Math.min(most, quota(use).limit - asked[use.ordinal()]);
        long size = Math.max(Math.min(least, before), Math.min(allowed, room(use, true)));
        set(size, size);
        if (size < before) {
          grant();
        }
        return size;
      }
    }

    /**
     * Grows towards so many bytes, as far as there is room now, and returns how many it holds. It
     * passes waiting requests, so only one holder at a time may use it.
     */
    public long grow(long most) {
      recallLoans(this, use, most);
      synchronized (MemoryBudget.this) {
        set(wanted, bytes + Math.clamp(most - bytes, 0, room(use, false)));
        return bytes;
      }
    }

    /**
     * For memory that is held whether or not it is reserved. It reserves so many bytes as far as
     * there is room now, so that other work takes less. Call it again while it may lack some.
     */
    public void track(long inUse) {
      if (inUse > bytes) {
        grow(inUse);
      } else if (inUse < bytes) {
        resize(inUse, inUse);
      }
    }

    /** Asks for more without waiting. It gets it within its use's limit, or as the only holder. */
    public boolean tryEnlarge(long most) {
      recallLoans(this, use, most);
      synchronized (MemoryBudget.this) {
        long others = asked[use.ordinal()] - wanted;
        if (others > 0 && others + most > quota(use).limit) {
          return false;
        }
        set(most, grow(Math.min(most, attainable(use))));
        return true;
      }
    }

    /**
     * Keeps its bytes, but no longer counts against its use's limit. The holder must fill no more
     * until {@link #resume} returns, and meanwhile may wait for other holders of its use.
     */
    public void park() {
      synchronized (MemoryBudget.this) {
        set(0, bytes);
        setParked(true);
        grant();
      }
    }

    /** Waits for so many bytes in all, or for all that waiting can bring it. */
    public void resume(long most, Consumer<Runnable> waiting) {
      recallLoans(this, use, most);
      CountDownLatch next = new CountDownLatch(1);
      synchronized (MemoryBudget.this) {
        line.add((int) line.stream().filter(other -> other.isParked).count(), this);
        granted = next;
        wanted = most;
        grant();
      }
      awaitOrClose(this, waiting);
    }

    /** Gives back its bytes, or its place in the line. */
    @Override
    public void close() {
      if (isLoan) {
        loans.removeIf(loan -> loan.reservation.equals(this));
      }
      synchronized (MemoryBudget.this) {
        unclosed.remove(this);
        if (line.remove(this)) {
          wanted = 0;
        }
        setParked(false);
        set(0, 0);
        grant();
      }
    }

    private void setParked(boolean now) {
      parked[use.ordinal()] += (now ? bytes : 0) - (isParked ? bytes : 0);
      isParked = now;
    }

    private void set(long newWanted, long newBytes) {
      asked[use.ordinal()] += newWanted - wanted;
      held[use.ordinal()] += newBytes - bytes;
      wanted = newWanted;
      bytes = newBytes;
    }
  }

  public long capacity() {
    return capacity;
  }

  /** The most that a use may hold together with all earlier ones. */
  public long ceiling(MemoryUse use) {
    return ceilings[use.ordinal()];
  }

  public Quota quota(MemoryUse use) {
    return quotas.getOrDefault(use, Quota.NONE);
  }

  public synchronized long held(MemoryUse use) {
    return held[use.ordinal()];
  }

  /** Whether a request waits that could go on sooner if this use gave memory back. */
  public synchronized boolean isAwaited(MemoryUse use) {
    return line.stream().anyMatch(next -> next.use == use || owed[next.use.ordinal()] > 0);
  }

  /** How many requests of a use wait. */
  public synchronized long waiting(MemoryUse use) {
    return line.stream().filter(next -> next.use == use).count();
  }

  /** Whether a request of a use waits although that use is within its limit. */
  public synchronized boolean lacksRoom(MemoryUse use) {
    return owed[use.ordinal()] > 0;
  }

  /** Whether a request waits in the line of a use, of which this thread has reserved some. */
  public synchronized boolean isHeldUpBy(Thread holder, MemoryUse use) {
    return line.stream().anyMatch(next -> next.use == use)
        && unclosed.stream()
            .anyMatch(
                each ->
                    each.use == use && each.owner.equals(holder) && each.granted.getCount() == 0);
  }

  /** Tells later on whether any load or export has held memory from now until then. */
  public synchronized BooleanSupplier watchRequests() {
    boolean running = held(MemoryUse.EXPORT) + held(MemoryUse.LOAD) > 0;
    long before = requestsBegun.get();
    return () -> running || requestsBegun.get() != before;
  }

  /** Lets no load or export begin until the returned action has run, which it must do once. */
  public synchronized Runnable pauseRequests() {
    pauses++;
    return () -> {
      synchronized (this) {
        pauses--;
        grant();
      }
    };
  }

  /** A reservation of no bytes, for a use that only {@linkplain Reservation#resize resizes}. */
  public Reservation open(MemoryUse use) {
    return new Reservation(use, 0);
  }

  /**
   * The same, for memory that its use does not need at the moment. Whoever would lack room first
   * tells the borrower how many bytes to give back.
   */
  public Reservation borrow(MemoryUse use, LongConsumer giveBack) {
    Reservation borrowed = open(use);
    borrowed.isLoan = true;
    loans.add(new Loan(borrowed, giveBack));
    return borrowed;
  }

  /** The borrower has a lock of its own, and so is never called under the budget's. */
  private void recallLoans(@Nullable Reservation growing, MemoryUse use, long bytes) {
    if (use != MemoryUse.CACHE && !Thread.holdsLock(this) && (growing == null || !growing.isLoan)) {
      loans.forEach(loan -> recall(loan, growing, use, bytes));
    }
  }

  private void recall(Loan lent, @Nullable Reservation growing, MemoryUse use, long bytes) {
    long lacking;
    synchronized (this) {
      long more = Math.min(bytes, quota(use).limit) - (growing == null ? 0 : growing.bytes);
      long free = room(use, true);
      if (use == lent.reservation.use) {
        free = Math.min(free, quota(use).limit - asked[use.ordinal()]);
      }
      lacking = Math.min(more - free, lent.reservation.bytes);
    }
    if (lacking > 0) {
      lent.giveBack.accept(lacking);
    }
  }

  /** Waits for the use's usual share. */
  public Reservation reserve(MemoryUse use) {
    return reserve(use, quota(use).share, Runnable::run);
  }

  /**
   * Waits for so many bytes, or for all that the earlier uses leave if that is less. An interrupt
   * ends the wait with a {@link Failure}, and more than the capacity is refused at once.
   *
   * @param waiting runs the wait, if there is one
   */
  public Reservation reserve(MemoryUse use, long bytes, Consumer<Runnable> waiting) {
    Reservation request = enqueue(use, bytes);
    awaitOrClose(request, waiting);
    return request;
  }

  private static void awaitOrClose(Reservation request, Consumer<Runnable> waiting) {
    try {
      if (request.granted.getCount() > 0) {
        waiting.accept(() -> await(request, Long.MAX_VALUE));
      }
    } catch (RuntimeException | Error e) {
      request.close();
      throw e;
    }
  }

  /** Waits for the use's usual share, and returns null if that takes longer than the timeout. */
  public @Nullable Reservation tryReserve(MemoryUse use, Duration timeout) {
    return tryReserve(use, quota(use).share, timeout, () -> true);
  }

  /** The same for so many bytes. After each timeout it keeps its place, unless it gives up. */
  public @Nullable Reservation tryReserve(
      MemoryUse use, long bytes, Duration timeout, BooleanSupplier givesUp) {
    Reservation request = enqueue(use, bytes);
    boolean got = false;
    try {
      do {
        got = await(request, timeout.toNanos());
      } while (!got && !givesUp.getAsBoolean());
      return got ? request : null;
    } finally {
      if (!got) {
        request.close();
      }
    }
  }

  private static boolean await(Reservation request, long nanos) {
    try {
      return request.granted.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  private Reservation enqueue(MemoryUse use, long bytes) {
    if (bytes > capacity) {
      throw Failure.badInput(
          "the work needs %d MiB at once, over the limit of %d MiB; give it more with --memory"
              .formatted(Math.ceilDiv(bytes, 1 << 20), capacity >> 20));
    }
    recallLoans(null, use, bytes);
    Reservation request = new Reservation(use, bytes);
    synchronized (this) {
      unclosed.add(request);
      line.add(request);
      grant();
    }
    return request;
  }

  /** Serves the line. It allocates nothing, as it also runs in a full heap. */
  private void grant() {
    Arrays.fill(owed, 0);
    int blockedUses = pauses > 0 ? REQUESTS : 0;
    for (int place = 0; place < line.size(); place++) {
      Reservation next = line.get(place);
      int use = next.use.ordinal();
      if ((blockedUses >> use & 1) != 0) {
        continue;
      }
      Quota quota = quota(next.use);
      long size = Math.max(0, Math.min(next.wanted - next.bytes, attainable(next)));
      boolean withinFloor = held[use] + size <= quota.floor;
      if (asked[use] > 0 && asked[use] + next.wanted > quota.limit) {
        blockedUses |= 1 << use;
      } else if (size > room(next.use, !withinFloor)) {
        blockedUses |= 1 << use;
        owed[use] = size;
      } else {
        line.remove(place--);
        requestsBegun.addAndGet(REQUESTS >> use & 1);
        asked[use] += next.wanted;
        held[use] += size;
        next.setParked(false);
        next.bytes += size;
        next.granted.countDown();
      }
    }
  }

  /** What a request can get by waiting, beyond the bytes that it has. */
  private long attainable(Reservation request) {
    if (!request.isParked) {
      return attainable(request.use);
    }
    long bytes = attainable(request.use) - parked[request.use.ordinal()];
    // Parquet readers end only if the parked tasks leave room for their chunks.
    long besideReaders = bytes - held[MemoryUse.PARQUET.ordinal()];
    boolean stopsReaders =
        request.use == MemoryUse.TASK && besideReaders < quota(MemoryUse.CHUNK).floor;
    return stopsReaders ? besideReaders : bytes;
  }

  /** What a use can get by waiting. An older request of an earlier use may be waiting for it. */
  private long attainable(MemoryUse use) {
    long bytes = ceilings[use.ordinal()];
    for (int earlier = 0; earlier < use.ordinal(); earlier++) {
      // Both may be far larger than their floors, so they take turns.
      boolean awaited = use == MemoryUse.TASK && USES[earlier] == MemoryUse.PARQUET;
      bytes -= awaited ? 0 : held[earlier] + owed[earlier];
    }
    if (use == MemoryUse.OVERSIZE) {
      // It may last long, so it leaves room for an export and a load to start beside it.
      bytes -= quota(MemoryUse.EXPORT).share + quota(MemoryUse.LOAD).share;
    }
    return Math.max(bytes, quota(use).floor);
  }

  /** What a use can take now without breaking the invariant. */
  private long room(MemoryUse use, boolean givingWay) {
    long room = Long.MAX_VALUE;
    long sum = 0;
    for (int last = 0; last < USES.length; last++) {
      sum += held[last] + (givingWay ? owed[last] : 0);
      if (last >= use.ordinal()) {
        room = Math.min(room, ceilings[last] - sum);
      }
    }
    return Math.max(0, room);
  }
}

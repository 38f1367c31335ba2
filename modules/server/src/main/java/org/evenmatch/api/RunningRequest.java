package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.runtime.HeapReserve;
import org.jspecify.annotations.Nullable;

/**
 * A request with its share of the heap. It is ended early, by an interrupt of its thread,
 *
 * <ul>
 *   <li>if it only reads, and its caller has gone;
 *   <li>if a {@link #transfer} takes long, and another request waits for anything that it holds;
 *   <li>if it holds memory or reads a body, and the heap has filled up.
 * </ul>
 */
final class RunningRequest implements AutoCloseable {
  static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

  /** How long an export waits for more memory while another request waits for its share. */
  private static final Duration EXPORT_PATIENCE = Duration.ofSeconds(1);

  /** How long a load waits before it is told to try another node. */
  private static final Duration ADMISSION = Duration.ofSeconds(20);

  static final String HEAP_FULL =
      "the node's heap is full: try again, or give the nodes more with --memory";

  /** A read or write that lasts as long as the caller takes. */
  interface Transfer {
    void run() throws IOException;
  }

  private record Share(
      MemoryUse use, long bytes, MemoryBudget.Reservation reservation, List<Semaphore> turns) {}

  private final Thread thread = Thread.currentThread();
  private final RequestMemory memory;
  private final OversizeAccount oversize;
  private final EndPoint connection;
  private final Scheduler scheduler;

  private final SourceTurns.@Nullable Turns source;
  private final List<Semaphore> turns = new ArrayList<>();

  /** Those of the turns that its endpoint took. They are few, unlike those for threads. */
  private final List<Semaphore> scarceTurns = new ArrayList<>();

  private final Deque<Runnable> atEnd = new ArrayDeque<>();
  private final Runnable heapWatcher = this::endIfHeapIsFull;

  private @Nullable HeapReserve watched;
  private @Nullable RequestBody body;
  private boolean holdsBody;
  private Scheduler.@Nullable Task nextCheck;
  private @Nullable Share share;
  private @Nullable String endedBy;
  private boolean endsWithCaller;
  private boolean working = true;
  private boolean transferring;
  private long transferStart;

  /** Call it on the request's thread. */
  RunningRequest(Request request, RequestMemory memory) {
    this(request, memory, null, List.of());
  }

  /** The same for a request that has some turns already, and may come from a source. */
  RunningRequest(
      Request request,
      RequestMemory memory,
      SourceTurns.@Nullable Turns source,
      List<Semaphore> turns) {
    this.source = source;
    this.turns.addAll(turns);
    this.memory = memory;
    this.oversize = new OversizeAccount(memory, this::awaitOversize);
    this.connection = ApiHandler.endPoint(request);
    this.scheduler = request.getComponents().getScheduler();
  }

  /** Says that the request changes nothing, and will read no more from its connection. */
  synchronized void endWithCaller() {
    endsWithCaller = true;
    startChecks();
  }

  /** Waits for a share, after giving back one of another use or size. */
  void takeShare(MemoryUse use) {
    takeShare(use, budget().quota(use).share());
  }

  /** The same for a share of so many bytes. */
  void takeShare(MemoryUse use, long bytes) {
    takeShare(use, bytes, null);
  }

  /** The same for a search, which is refused at once if many of its kind wait already. */
  void takeSearchShare(boolean quick) {
    long waiting =
        quick ? budget().waiting(MemoryUse.SEARCH) : memory.longSearches().getQueueLength();
    if (waiting >= memory.waitingSearches()) {
      throw Failure.notNow("this node has more searches waiting than it can answer in time");
    }
    takeShare(
        MemoryUse.SEARCH,
        budget().quota(MemoryUse.SEARCH).share(),
        quick ? null : memory.longSearches());
  }

  private void takeShare(MemoryUse use, long bytes, @Nullable Semaphore ofKind) {
    synchronized (this) {
      if (share != null && share.use() == use && share.bytes() == bytes) {
        return;
      }
    }
    giveShareBack();
    watchHeap();
    List<Semaphore> taken = new ArrayList<>(2);
    MemoryBudget.Reservation reservation = null;
    try {
      for (Semaphore turn : Arrays.asList(turnAt(use), ofKind)) {
        if (turn != null) {
          Waits.acquire(turn, 1);
          taken.add(turn);
        }
      }
      reservation = budget().reserve(use, bytes, Runnable::run);
      synchronized (this) {
        share = new Share(use, bytes, reservation, taken);
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      release(reservation, taken);
      throw e;
    }
  }

  private @Nullable Semaphore turnAt(MemoryUse use) {
    if (source == null) {
      return null;
    }
    return use == MemoryUse.EXPORT
        ? source.exports()
        : use == MemoryUse.SEARCH ? source.searches() : null;
  }

  /** It allocates nothing, as it also runs in a full heap. */
  private static void release(
      MemoryBudget.@Nullable Reservation reservation, List<Semaphore> taken) {
    if (reservation != null) {
      reservation.close();
    }
    while (!taken.isEmpty()) {
      taken.removeLast().release();
    }
  }

  synchronized @Nullable MemoryUse shareUse() {
    return share == null ? null : share.use();
  }

  /** Takes the share in which a long body stays in memory. */
  void holdBody() {
    takeShare(MemoryUse.LOOK_UP);
    holdsBody = true;
  }

  /** Whether it would keep much memory even if it gave its share back. */
  boolean holdsBody() {
    return holdsBody;
  }

  MemoryBudget budget() {
    return memory.budget();
  }

  synchronized void giveShareBack() {
    if (share != null) {
      release(share.reservation(), share.turns());
      share = null;
    }
  }

  /** Runs work, and reserves the {@link WorkingMemory} that it announces until it returns. */
  <T> T reserving(ScopedValue.CallableOp<T, IOException> work) throws IOException {
    try (OversizeAccount account = oversize) {
      return WorkingMemory.charging(account, work);
    }
  }

  Path scratch() {
    return memory.scratch();
  }

  /** Waits for so many bytes beside the share. Null if that has held others up for too long. */
  private MemoryBudget.@Nullable Reservation awaitOversize(long bytes) {
    MemoryUse use = shareUse();
    if (use == MemoryUse.LOOK_UP) {
      // It is last in the order of the uses, and so may wait for nothing.
      return budget().tryReserve(MemoryUse.OVERSIZE, bytes, Duration.ZERO, () -> true);
    }
    if (body != null && use == null) {
      body.receiveRest(memory.scratch());
    }
    return budget()
        .tryReserve(
            MemoryUse.OVERSIZE, bytes, use == null ? ADMISSION : EXPORT_PATIENCE, this::isAwaited);
  }

  /** Waits for a permit, and keeps it to the request's end. */
  void takeTurn(Semaphore turn) {
    Waits.acquire(turn, 1);
    keep(turn);
  }

  /** Waits until a source has fewer loads here than it may. */
  void admitLoad() {
    if (source == null) {
      return;
    }
    try {
      if (!source.loads().tryAcquire(ADMISSION.toNanos(), TimeUnit.NANOSECONDS)) {
        throw Failure.notNow("this node is busy with other loads of this credential");
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    keep(source.loads());
  }

  /** Waits until the request may copy its body to the node's disk. */
  void admitCopy(Semaphore copies) {
    if (source != null) {
      takeTurn(source.copies());
    }
    takeTurn(copies);
  }

  private synchronized void keep(Semaphore turn) {
    atEnd(turn::release);
    turns.add(turn);
    scarceTurns.add(turn);
  }

  /** Frees something when the request ends, however it does. The action must not wait or throw. */
  synchronized void atEnd(Runnable action) {
    atEnd.push(action);
  }

  void transfer(Transfer transfer) throws IOException {
    beginTransfer(System.nanoTime());
    try {
      transfer.run();
    } finally {
      endTransfer();
    }
  }

  synchronized void beginTransfer(long sinceNanos) {
    transferring = true;
    transferStart = sinceNanos;
  }

  synchronized void endTransfer() {
    transferring = false;
  }

  /** The request's body, as all must read it. */
  InputStream inTransfers(InputStream raw) {
    body = new RequestBody(raw, this);
    return body;
  }

  /** Makes each write a transfer of its own, so that a caller who reads on is not cut off. */
  OutputStream inTransfers(OutputStream body) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        transfer(() -> body.write(value));
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        transfer(() -> body.write(bytes, from, length));
      }

      @Override
      public void flush() throws IOException {
        transfer(body::flush);
      }

      @Override
      public void close() throws IOException {
        transfer(body::close);
      }
    };
  }

  /** Whether it has waited long for its caller since then, and another waits for what it holds. */
  synchronized boolean holdsOthersUp(long sinceNanos) {
    return isLongAgo(sinceNanos)
        && (isAwaited()
            || scarceTurns.stream().anyMatch(Semaphore::hasQueuedThreads)
            || (share != null && budget().isAwaited(share.use())));
  }

  /**
   * Whether it has waited long for its caller in all, and another waits for its oversize memory.
   */
  boolean slowsOthers(long waitedNanos) {
    return waitedNanos > LONGEST_STALL.toNanos()
        && oversize.isHeld()
        && (budget().isHeldUpBy(thread, MemoryUse.OVERSIZE)
            || budget().lacksRoom(MemoryUse.EXPORT)
            || budget().lacksRoom(MemoryUse.LOAD));
  }

  private synchronized boolean isAwaited() {

    return Arrays.stream(MemoryUse.values()).anyMatch(use -> budget().isHeldUpBy(thread, use))
        || (share != null && share.turns().stream().anyMatch(Semaphore::hasQueuedThreads));
  }

  private static boolean isLongAgo(long nanos) {
    return System.nanoTime() - nanos > LONGEST_STALL.toNanos();
  }

  /** Why it was ended early, if it was. */
  synchronized @Nullable Failure endedBy() {
    return endedBy == null ? null : Failure.notNow(endedBy);
  }

  /** No interrupt comes after this, and none is left. */
  @Override
  public synchronized void close() {
    working = false;
    giveShareBack();
    HeapReserve.unwatch(heapWatcher);
    if (nextCheck != null) {
      nextCheck.cancel();
    }
    if (endedBy != null) {
      Thread.interrupted();
    }
    while (!atEnd.isEmpty()) {
      atEnd.pop().run();
    }
  }

  synchronized void watchHeap() {
    if (watched == null && working) {
      watched = HeapReserve.current();
      HeapReserve.watch(heapWatcher);
      startChecks();
    }
  }

  private synchronized void endIfHeapIsFull() {
    if (working && endedBy == null && watched != null && watched.isUsed()) {
      endedBy = HEAP_FULL;
      thread.interrupt();
    }
  }

  private void startChecks() {
    if (nextCheck == null) {
      nextCheck = scheduler.schedule(this::check, PERIOD);
    }
  }

  private synchronized void check() {
    if (!working) {
      return;
    }
    endIfHeapIsFull();
    if (endedBy == null) {
      endedBy = reasonToEnd();
    }
    if (endedBy != null) {
      // A library may swallow an interrupt, so it is repeated.
      thread.interrupt();
    }
    nextCheck = scheduler.schedule(this::check, PERIOD);
  }

  private @Nullable String reasonToEnd() {
    if (endsWithCaller && hasHungUp()) {
      return "the caller has gone";
    }
    if (transferring
        && isLongAgo(transferStart)
        && (holdsOthersUp(transferStart) || turns.stream().anyMatch(Semaphore::hasQueuedThreads))) {
      connection.close(new IOException("the caller stood still"));
      return "its caller stood still while another request waited";
    }
    return null;
  }

  private boolean hasHungUp() {
    try {
      // With no room in the buffer, this takes no bytes away from a next request.
      return connection.fill(BufferUtil.EMPTY_BUFFER) < 0;
    } catch (IOException _) {
      return true;
    }
  }
}

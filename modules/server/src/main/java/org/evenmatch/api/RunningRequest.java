package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.runtime.HeapReserve;
import org.jspecify.annotations.Nullable;

/**
 * A request with its share of the heap. It is ended early, by an interrupt of its thread,
 *
 * <ul>
 *   <li>if it only reads, and its caller has gone;
 *   <li>if a {@link #transfer} takes long, and another request waits for its share;
 *   <li>if it is a look-up, and the heap has filled up.
 * </ul>
 */
final class RunningRequest implements AutoCloseable {
  static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

  /** A read or write that lasts as long as the caller takes. */
  interface Transfer {
    void run() throws IOException;
  }

  private record Share(MemoryUse use, MemoryBudget.Reservation reservation, HeapReserve watched) {}

  private final Thread thread = Thread.currentThread();
  private final RequestMemory memory;
  private final EndPoint connection;
  private final Scheduler scheduler;

  private Scheduler.@Nullable Task nextCheck;
  private @Nullable Share share;
  private @Nullable Failure endedBy;
  private boolean endsWithCaller;
  private boolean working = true;
  private boolean transferring;
  private long transferStart;

  /** Call it on the request's thread. */
  RunningRequest(Request request, RequestMemory memory) {
    this.memory = memory;
    this.connection = ApiHandler.endPoint(request);
    this.scheduler = request.getComponents().getScheduler();
  }

  /** Says that the request changes nothing, and will read no more from its connection. */
  synchronized void endWithCaller() {
    endsWithCaller = true;
    startChecks();
  }

  /** Waits for a share, after giving back one of another use. */
  void takeShare(MemoryUse use) {
    synchronized (this) {
      if (share != null && share.use() == use) {
        return;
      }
    }
    giveShareBack();
    MemoryBudget.Reservation reservation = memory.budget().reserve(use);
    Share taken;
    try {
      taken = new Share(use, reservation, HeapReserve.current());
    } catch (OutOfMemoryError e) {
      reservation.close();
      throw e;
    }
    synchronized (this) {
      share = taken;
      startChecks();
    }
  }

  MemoryBudget budget() {
    return memory.budget();
  }

  synchronized void giveShareBack() {
    if (share != null) {
      share.reservation().close();
      share = null;
    }
  }

  void transfer(Transfer transfer) throws IOException {
    synchronized (this) {
      transferring = true;
      transferStart = System.nanoTime();
    }
    try {
      transfer.run();
    } finally {
      synchronized (this) {
        transferring = false;
      }
    }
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

  /** Whether it has waited long for its caller since then, and another waits for its share. */
  synchronized boolean holdsOthersUp(long sinceNanos) {
    return share != null
        && System.nanoTime() - sinceNanos > LONGEST_STALL.toNanos()
        && memory.budget().isAwaited(share.use());
  }

  /** Why it was ended early, if it was. */
  synchronized @Nullable Failure endedBy() {
    return endedBy;
  }

  /** No interrupt comes after this, and none is left. */
  @Override
  public synchronized void close() {
    working = false;
    giveShareBack();
    if (nextCheck != null) {
      nextCheck.cancel();
    }
    if (endedBy != null) {
      Thread.interrupted();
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
    if (endedBy == null) {
      String reason = reasonToEnd();
      endedBy = reason == null ? null : Failure.notNow(reason);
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
    if (share == null) {
      return null;
    }
    if (transferring && holdsOthersUp(transferStart)) {
      connection.close(new IOException("the caller stood still"));
      return "its caller stood still while another request waited";
    }
    return share.use() == MemoryUse.LOOK_UP && share.watched().isUsed()
        ? "the node's heap is full: try again, or give the nodes more with --memory"
        : null;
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

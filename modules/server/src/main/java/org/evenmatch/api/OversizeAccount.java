package org.evenmatch.api;

import java.util.function.LongFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.base.WorkingMemory;
import org.jspecify.annotations.Nullable;

/**
 * The {@link WorkingMemory} of one request. A little fits in the request's share. For more it waits
 * once, for so much that it rarely asks again: two holders that waited for more would wait for
 * ever.
 */
final class OversizeAccount implements WorkingMemory.Account, AutoCloseable {
  private final RequestMemory memory;
  private final long free;
  private final LongFunction<MemoryBudget.@Nullable Reservation> waiting;

  private MemoryBudget.@Nullable Reservation reservation;
  private long reserved;
  private long granted;

  /** Outlasts a close, so that an answer that is written again asks for enough at once. */
  private long wanted;

  private long announced;

  OversizeAccount(RequestMemory memory, LongFunction<MemoryBudget.@Nullable Reservation> waiting) {
    this.memory = memory;
    this.waiting = waiting;
    free = memory.budget().quota(MemoryUse.EXPORT).share() / 2;
    wanted = memory.budget().quota(MemoryUse.OVERSIZE).share();
  }

  @Override
  public synchronized void add(long bytes, String purpose) {
    if (bytes > 0) {
      Waits.checkInterrupt();
    }
    if (announced + bytes > Math.max(free, reserved)) {
      reserve(announced + bytes, purpose);
    }
    announced += bytes;
    // A reservation leaves room for others to start, unless the request really needs that room.
    if (reservation != null && announced > granted) {
      granted = reservation.grow(announced);
    }
  }

  synchronized boolean isHeld() {
    return reservation != null;
  }

  private void reserve(long bytes, String purpose) {
    if (bytes > memory.mostForOne()) {
      throw new WorkingMemory.NoRoom(
          Failure.Kind.BAD_INPUT,
          "%s takes at least %d MiB, over this node's limit of %d MiB for one request; give the nodes more with --memory"
              .formatted(purpose, Math.ceilDiv(bytes, 1 << 20), memory.mostForOne() >> 20));
    }
    wanted = Math.min(Math.max(wanted, bytes + bytes / 2), memory.mostForOne());
    if (reservation == null) {
      reservation = waiting.apply(wanted);
    }
    if (reservation == null || !reservation.tryEnlarge(wanted)) {
      throw new WorkingMemory.NoRoom(
          Failure.Kind.NOT_NOW, "other work leaves this node too little memory for " + purpose);
    }
    reserved = wanted;
  }

  /** Gives all back. It may be charged again afterwards. */
  @Override
  public synchronized void close() {
    if (reservation != null) {
      reservation.close();
    }
    reservation = null;
    reserved = 0;
    granted = 0;
    announced = 0;
  }
}

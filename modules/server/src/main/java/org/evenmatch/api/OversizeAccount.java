package org.evenmatch.api;

import java.time.Duration;
import java.util.function.Supplier;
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
  private final Supplier<Duration> patience;

  private MemoryBudget.@Nullable Reservation reservation;
  private long reserved;
  private long announced;

  OversizeAccount(RequestMemory memory, Supplier<Duration> patience) {
    this.memory = memory;
    this.patience = patience;
    reserved = memory.budget().quota(MemoryUse.EXPORT).share() / 2;
  }

  @Override
  public synchronized void add(long bytes, String purpose) {
    if (bytes > 0) {
      Waits.checkInterrupt();
    }
    if (announced + bytes > reserved) {
      reserve(announced + bytes, purpose);
    }
    announced += bytes;
  }

  private void reserve(long bytes, String purpose) {
    if (bytes > memory.mostForOne()) {
      throw new WorkingMemory.NoRoom(
          Failure.Kind.BAD_INPUT,
          "%s takes at least %d MiB, over this node's limit of %d MiB for one request; give the nodes more with --memory"
              .formatted(purpose, Math.ceilDiv(bytes, 1 << 20), memory.mostForOne() >> 20));
    }
    MemoryBudget budget = memory.budget();
    long wanted = Math.clamp(budget.quota(MemoryUse.OVERSIZE).share(), bytes, memory.mostForOne());
    if (reservation == null) {
      reservation = budget.tryReserve(MemoryUse.OVERSIZE, wanted, patience.get());
    }
    if (reservation == null || !reservation.tryEnlarge(wanted)) {
      throw new WorkingMemory.NoRoom(
          Failure.Kind.NOT_NOW, "other work leaves this node too little memory for " + purpose);
    }
    reserved = wanted;
  }

  @Override
  public synchronized void close() {
    if (reservation != null) {
      reservation.close();
    }
  }
}

package org.evenmatch.execution.worker;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Waits;
import org.evenmatch.schedule.Priority;
import org.jspecify.annotations.Nullable;

/** The right to compute, for a fixed number of threads. The lowest priority goes first. */
final class ComputePermits {
  /** A place in the line. */
  static final class Ticket {
    private final Priority priority;
    private final Semaphore granted = new Semaphore(0);

    private Ticket(Priority priority) {
      this.priority = priority;
    }
  }

  private final PriorityQueue<Ticket> line =
      new PriorityQueue<>(Comparator.comparing(ticket -> ticket.priority));
  private int free;
  private volatile @Nullable Priority firstInLine;

  ComputePermits(int count) {
    free = count;
  }

  synchronized Ticket request(Priority priority) {
    Ticket ticket = new Ticket(priority);
    line.add(ticket);
    grant();
    return ticket;
  }

  /** Waits for the ticket's turn. The ticket must be given back even if this throws. */
  void await(Ticket ticket) {
    Waits.acquire(ticket.granted, 1);
  }

  /** Gives up a permit, or a place in the line. */
  synchronized void giveBack(Ticket ticket) {
    if (!line.remove(ticket)) {
      free++;
    }
    grant();
  }

  /** Whether someone who should go first is waiting. */
  boolean outranked(Priority priority) {
    Priority first = firstInLine;
    return first != null && first.precedes(priority);
  }

  private void grant() {
    while (free > 0 && !line.isEmpty()) {
      free--;
      line.remove().granted.release();
    }
    firstInLine = line.isEmpty() ? null : line.element().priority;
  }
}

package org.evenmatch.stage;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Waits;

/** The right to compute, for a fixed number of threads. The lowest priority number goes first. */
final class Permits {
  /** A place in the line. */
  static final class Ticket {
    private final double priority;
    private final Semaphore granted = new Semaphore(0);

    private Ticket(double priority) {
      this.priority = priority;
    }
  }

  private final PriorityQueue<Ticket> line =
      new PriorityQueue<>(Comparator.comparingDouble(ticket -> ticket.priority));
  private int free;
  private volatile double firstInLine = Double.MAX_VALUE;

  Permits(int count) {
    free = count;
  }

  synchronized Ticket request(double priority) {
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
  boolean outranked(double priority) {
    return firstInLine < priority;
  }

  private void grant() {
    while (free > 0 && !line.isEmpty()) {
      free--;
      line.remove().granted.release();
    }
    firstInLine = line.isEmpty() ? Double.MAX_VALUE : line.element().priority;
  }
}

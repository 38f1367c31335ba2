package org.evenmatch.entity.repair;

import java.util.function.ToLongFunction;
import org.evenmatch.base.Waits;
import org.evenmatch.task.TaskContext;

/**
 * What a task may spend before it leaves its work to a flow of many tasks. Time is counted, not
 * measured, so that all attempts of a task end alike.
 */
public final class Budget {
  /** What such a task returns then. */
  public static final long OUTGROWN = -1;

  /** The heap, and the estimated time. */
  public record Limits(long bytes, double nanos) {}

  private static final class Outgrown extends RuntimeException {
    private static final long serialVersionUID = 1;

    Outgrown() {
      super(null, null, false, false);
    }
  }

  private final TaskContext context;
  private final Limits limits;
  private long held;
  private long announced;
  private double spent;

  private Budget(TaskContext context, Limits limits) {
    this.context = context;
    this.limits = limits;
  }

  /** What some work returns, or {@link #OUTGROWN}. */
  static long within(TaskContext context, Limits limits, ToLongFunction<Budget> work) {
    try {
      return work.applyAsLong(new Budget(context, limits));
    } catch (Outgrown _) {
      return OUTGROWN;
    }
  }

  /** Takes so many more bytes, or gives some back. */
  void hold(long bytes) {
    held += bytes;
    if (held > limits.bytes) {
      throw new Outgrown();
    }
    if (held > announced) {
      announced = Math.min(limits.bytes, 2 * held);
      context.needs(announced);
    }
  }

  void holdAtLeast(long bytes) {
    hold(Math.max(0, bytes - held));
  }

  /** Starts the time anew. */
  void renew() {
    spent = 0;
  }

  long held() {
    return held;
  }

  void spend(double nanos) {
    Waits.checkInterrupt();
    spent += nanos;
    if (spent > limits.nanos) {
      throw new Outgrown();
    }
  }
}

package org.evenmatch.simulation;

import java.util.function.BooleanSupplier;

/** One start of a program. Nothing runs in it while it is paused, or after it has died. */
final class Program {
  boolean alive = true;
  long pausedUntil;
  private final World world;

  Program(World world) {
    this.world = world;
  }

  boolean awake() {
    return alive && world.now >= pausedUntil;
  }

  void later(long delay, Runnable action) {
    world.later(delay, () -> run(action));
  }

  /** Sends this process a message over the network. */
  void receive(Runnable message) {
    world.send(() -> run(message));
  }

  /** Runs an action now, and again after each period for as long as it returns true. */
  void repeat(long period, BooleanSupplier action) {
    if (action.getAsBoolean()) {
      later(period, () -> repeat(period, action));
    }
  }

  private void run(Runnable action) {
    if (awake()) {
      action.run();
    } else if (alive) {
      later(pausedUntil - world.now + world.upTo(World.MILLI), action);
    }
  }
}

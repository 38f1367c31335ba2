package org.evenmatch.score.sliced;

import java.lang.foreign.Arena;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Native memory for one thread's planes, and their offsets in it. Unlike an array, it is aligned to
 * cache lines. It is never freed but used again, so a process has one for each thread that scores,
 * up to a sixteenth of its heap.
 */
record Workspace(long base) implements AutoCloseable {
  /** A power of two. */
  static final int BYTES = 4 << 20;

  /** A number must hold two more than a lane's columns. */
  static final int MAX_COLUMNS = 248;

  static final int MAX_ROWS = 1024;

  // Numbers.
  static final int MATCHES = 0;
  static final int OUT_OF_ORDER = MATCHES + Plane.STRIP;
  static final int LIMIT = OUT_OF_ORDER + Plane.STRIP;

  /** The lanes that the text meets. */
  static final int ACTIVE = LIMIT + Plane.STRIP;

  /** The lanes that may still have a level. */
  static final int ALIVE = ACTIVE + Plane.BYTES;

  /** For each length of the common prefix, the active lanes that have it. */
  static final int PREFIXES = ALIVE + Plane.BYTES;

  /** For each length of the common prefix, a number: the fewest matches that a level needs. */
  static final int NEEDS = PREFIXES + 6 * Plane.BYTES;

  /** For each value up to 15, four planes: its bits, inverted. */
  static final int NIBBLES = NEEDS + 5 * Plane.STRIP;

  /** For each column, the lanes in which it has a match. */
  static final int TAKEN = NIBBLES + 64 * Plane.BYTES;

  /** For each row, the lanes in which it has none. */
  static final int UNMATCHED = TAKEN + MAX_COLUMNS * Plane.BYTES;

  /** Set planes on both sides of as many clear ones as the window is wide. */
  static final int OUTSIDE = UNMATCHED + (MAX_ROWS + 8) * Plane.BYTES;

  /** For each run of one length in the group, its lanes. */
  static final int RUNS = OUTSIDE + (2 * MAX_ROWS + 16) * Plane.BYTES;

  /** The tables of {@link Limits}. */
  static final int LIMITS = RUNS + (MAX_COLUMNS + 1) * Plane.BYTES;

  /** The tables of {@link LaneGroup}, up to the end. */
  static final int GROUP = LIMITS + 2 * MAX_COLUMNS * Plane.STRIP;

  private static final Deque<Workspace> IDLE = new ConcurrentLinkedDeque<>();

  private static final Semaphore UNMADE =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 16 / BYTES, 1, 1024));

  /** Null if all are in use. */
  static @Nullable Workspace take() {
    Workspace idle = IDLE.pollFirst();
    if (idle != null || !UNMADE.tryAcquire()) {
      return idle;
    }
    long base = Arena.global().allocate(BYTES + Plane.STRIP, 4096).address();
    for (int plane = 0; plane < 64; plane++) {
      Counting.fill(base, NIBBLES + plane * Plane.BYTES, 1, (((plane / 4) >> (plane % 4)) & 1) - 1);
    }
    return new Workspace(base);
  }

  @Override
  public void close() {
    IDLE.addFirst(this);
  }
}

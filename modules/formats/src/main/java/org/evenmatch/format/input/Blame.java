package org.evenmatch.format.input;

import java.util.HashSet;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** Keeps a reader from blaming its input for a failure of the machine that reads it. */
public final class Blame {
  private Blame() {}

  /**
   * Throws any failure behind an exception that is not about the input. Libraries wrap such a one,
   * and the check of a mapped file comes on closing, after its damage has made the reader fail.
   */
  public static void requireInput(Throwable problem) {
    requireInput(problem, new HashSet<>());
  }

  private static void requireInput(@Nullable Throwable problem, Set<Throwable> seen) {
    if (problem instanceof Failure failure && failure.kind() != Failure.Kind.BAD_INPUT) {
      throw failure;
    }
    if (problem != null && seen.add(problem)) {
      for (Throwable suppressed : problem.getSuppressed()) {
        requireInput(suppressed, seen);
      }
      requireInput(problem.getCause(), seen);
    }
  }
}

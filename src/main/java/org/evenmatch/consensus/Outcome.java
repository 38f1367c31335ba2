package org.evenmatch.consensus;

import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The encoded answer to a command or query, or its refusal. */
record Outcome(byte[] answer, Failure.@Nullable Kind refusal, String message) {
  static final Outcome NOTHING = new Outcome(new byte[0], null, "");

  private static final Logger LOG = LoggerFactory.getLogger(Outcome.class);

  /** A fault is an outcome too: it is the same on every voter, and must not stop them all. */
  static Outcome of(Supplier<byte[]> work) {
    try {
      return new Outcome(work.get(), null, "");
    } catch (Failure failure) {
      return new Outcome(new byte[0], failure.kind(), failure.getMessage());
    } catch (RuntimeException e) {
      LOG.error("a command or query failed", e);
      return new Outcome(new byte[0], Failure.Kind.INTERNAL, "the metadata could not do it: " + e);
    }
  }

  <R> R open(Class<R> type) {
    if (refusal != null) {
      throw new Failure(refusal, message);
    }
    return Wire.decode(answer, type);
  }
}

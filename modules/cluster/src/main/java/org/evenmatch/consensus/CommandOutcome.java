package org.evenmatch.consensus;

import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The encoded answer to a command or query, or its refusal. */
record CommandOutcome(byte[] answer, Failure.@Nullable Kind refusal, String message) {
  static final CommandOutcome NOTHING = new CommandOutcome(new byte[0], null, "");

  private static final Logger LOG = LoggerFactory.getLogger(CommandOutcome.class);

  /** A fault is an outcome too: it is the same on every voter, and must not stop them all. */
  static CommandOutcome of(Supplier<byte[]> work) {
    try {
      return new CommandOutcome(work.get(), null, "");
    } catch (Failure failure) {
      return new CommandOutcome(new byte[0], failure.kind(), failure.getMessage());
    } catch (RuntimeException e) {
      LOG.error("a command or query failed", e);
      return new CommandOutcome(
          new byte[0], Failure.Kind.INTERNAL, "the metadata could not do it: " + e);
    }
  }

  <R> R open(Class<R> type) {
    if (refusal != null) {
      throw new Failure(refusal, message);
    }
    return Wire.decode(answer, type);
  }
}

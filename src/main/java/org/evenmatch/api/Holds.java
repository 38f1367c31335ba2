package org.evenmatch.api;

import java.util.Map;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.Readers;
import org.jspecify.annotations.Nullable;

/** Holds a job for as long as a request reads it. */
final class Holds {
  /** Answers a request for a job that has ended. The services refuse one without a result. */
  interface Read {
    Object answer(Exchange exchange, RunInfo job);
  }

  private final Readers readers;

  Holds(Readers readers) {
    this.readers = readers;
  }

  Object during(Exchange exchange, Read read) {
    String reader = exchange.optional("reader");
    boolean continues = exchange.optional("part") != null || exchange.optional("resume") != null;
    RunInfo run = hold(exchange, reader, continues);
    String job = run.id();
    Object answer;
    try (Readers.Renewal _ = readers.renew(job, reader)) {
      answer = read.answer(exchange, run);
    }
    if (!(answer instanceof Download download)) {
      return answer;
    }
    return new Download(
        download.contentType(),
        out -> {
          try (Readers.Renewal _ = readers.renew(job, reader)) {
            download.writer().writeTo(out);
          }
        });
  }

  Object renew(Exchange exchange) {
    hold(exchange, exchange.variable("reader"), false);
    return Map.of("reader", exchange.variable("reader"));
  }

  Object release(Exchange exchange) {
    readers.release(JobRoutes.job(exchange), exchange.variable("reader"));
    return Map.of("reader", exchange.variable("reader"));
  }

  private RunInfo hold(Exchange exchange, @Nullable String reader, boolean continues) {
    RunInfo run = readers.hold(JobRoutes.job(exchange), reader, continues);
    if (!run.state().ended()) {
      throw Refusal.conflict(run.id() + " is " + run.state().label() + " and not committed yet");
    }
    return run;
  }
}

package org.evenmatch.api;

import java.util.Map;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.ReadLeases;
import org.jspecify.annotations.Nullable;

/** Holds a job for as long as a request reads it. */
final class JobHolds {
  /** Answers a request for a job that has ended. The services refuse one without a result. */
  interface Read {
    Object answer(ApiRequest request, RunInfo job);
  }

  private final ReadLeases leases;

  JobHolds(ReadLeases leases) {
    this.leases = leases;
  }

  Object during(ApiRequest request, Read read) {
    String reader = request.optional("reader");
    boolean continues = request.optional("part") != null || request.optional("resume") != null;
    RunInfo run = hold(request, reader, continues);
    String job = run.id();
    Object answer;
    try (ReadLeases.Renewal _ = leases.renew(job, reader)) {
      answer = read.answer(request, run);
    }
    if (!(answer instanceof Download download)) {
      return answer;
    }
    return new Download(
        download.contentType(),
        out -> {
          try (ReadLeases.Renewal _ = leases.renew(job, reader)) {
            download.writer().writeTo(out);
          }
        });
  }

  Object renew(ApiRequest request) {
    hold(request, request.variable("reader"), false);
    return Map.of("reader", request.variable("reader"));
  }

  Object release(ApiRequest request) {
    leases.release(JobRoutes.job(request), request.variable("reader"));
    return Map.of("reader", request.variable("reader"));
  }

  private RunInfo hold(ApiRequest request, @Nullable String reader, boolean continues) {
    return requireEnded(leases.hold(JobRoutes.job(request), reader, continues));
  }

  static RunInfo requireEnded(RunInfo run) {
    if (!run.state().ended()) {
      throw HttpFailure.conflict(
          run.id() + " is " + run.state().label() + " and not committed yet");
    }
    return run;
  }
}

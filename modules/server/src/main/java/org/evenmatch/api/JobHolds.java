package org.evenmatch.api;

import java.util.Map;
import java.util.function.Function;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.ReadLeases;
import org.jspecify.annotations.Nullable;

/** Holds a job or an export for as long as a request reads it. */
final class JobHolds {
  /** Answers a request for a job that has ended. The services refuse one without a result. */
  interface Read {
    Object answer(ApiRequest request, RunInfo job);
  }

  private final ReadLeases leases;

  private final Function<ApiRequest, String> named;
  private final boolean alwaysContinues;

  /**
   * Holds the runs of one kind.
   *
   * @param named gives the id in a request's path
   * @param alwaysContinues whether the runs are dropped before their first read
   */
  JobHolds(ReadLeases leases, Function<ApiRequest, String> named, boolean alwaysContinues) {
    this.named = named;
    this.alwaysContinues = alwaysContinues;
    this.leases = leases;
  }

  Object during(ApiRequest request, Read read) {

    boolean continues = request.optional("part") != null || request.optional("resume") != null;
    String reader = request.optional("reader");
    RunInfo run = request.waiting(() -> hold(request, reader, continues));
    String job = run.id();
    Object answer;
    try (ReadLeases.Renewal _ = leases.renew(job, reader)) {
      answer = read.answer(request, run);
    }
    return answer instanceof Download download ? during(job, reader, download) : answer;
  }

  /** Renews a reader's hold while a download is written. */
  Download during(String job, @Nullable String reader, Download download) {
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
    leases.release(named.apply(request), request.variable("reader"));
    return Map.of("reader", request.variable("reader"));
  }

  private RunInfo hold(ApiRequest request, @Nullable String reader, boolean continues) {
    return requireEnded(leases.hold(named.apply(request), reader, continues || alwaysContinues));
  }

  static RunInfo requireEnded(RunInfo run) {
    if (!run.state().ended()) {
      throw HttpFailure.conflict(
          run.id() + " is " + run.state().label() + " and not committed yet");
    }
    return run;
  }
}

package org.evenmatch.api;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.Preview;
import org.jspecify.annotations.Nullable;

/** Submitting, watching, cancelling and dropping jobs. */
final class JobRoutes {
  private static final Duration LONGEST_PREVIEW = Duration.ofDays(1);
  private static final int LONGEST_WAIT_SECONDS = 300;

  private record Summary(
      String job,
      String dataset,
      RunInfo.State state,
      @Nullable String error,
      Instant submitted,
      @Nullable Double seconds) {
    static Summary of(RunInfo run) {
      return new Summary(
          run.id(),
          run.dataset(),
          run.state(),
          run.error(),
          Instant.ofEpochMilli(run.submittedAt()),
          run.state().ended() ? (run.endedAt() - run.submittedAt()) / 1e3 : null);
    }
  }

  private final RunClient runs;
  private final Jobs jobs;

  JobRoutes(RunClient runs, Jobs jobs) {
    this.jobs = jobs;
    this.runs = runs;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/previews", Rights.OPERATORS, this::preview).taking("matrix"),
        Route.post("/v1/jobs", Rights.OPERATORS, this::submit).taking("full"),
        Route.get("/v1/jobs", Rights.READERS, this::list).taking("all"),
        Route.get("/v1/jobs/{job}", Rights.READERS, this::status).taking("wait").asLight(),
        Route.delete("/v1/jobs/{job}", Rights.OPERATORS, this::drop),
        Route.post(
                "/v1/jobs/{job}/cancel",
                Rights.OPERATORS,
                request -> Summary.of(runs.cancel(request.variable("job"))))
            .asLight(),
        Route.get("/v1/jobs/{job}/report", Rights.READERS, this::report));
  }

  private Object submit(ApiRequest request) throws IOException {
    return Map.of(
        "job",
        jobs.submit(
            request.idempotencyKey(),
            Fingerprints.of(request),
            request.jobFile(),
            request.flag("full")));
  }

  private Object report(ApiRequest request) {
    return jobs.report(job(request));
  }

  static Stream<RunInfo> jobs(RunClient runs) {
    return runs.list().stream().filter(run -> run.kind().equals(Jobs.MATCH));
  }

  private Object list(ApiRequest request) {
    Stream<RunInfo> listed = request.flag("all") ? runs.list().stream() : jobs(runs);
    return Map.of("jobs", listed.map(Summary::of).toList());
  }

  private JobStatus status(ApiRequest request) {
    Double wait = request.number("wait");
    if (wait != null) {
      long millis = (long) (1e3 * Math.clamp(wait, 0, LONGEST_WAIT_SECONDS));
      runs.await(job(request), Duration.ofMillis(millis));
    }
    return JobStatus.of(runs.status(job(request)));
  }

  private Object drop(ApiRequest request) {
    String id = request.variable("job");
    // The drop's own answer cannot tell an unknown job: it may be that of this node's second try.
    boolean passing = id.startsWith(Jobs.PREVIEW + "-") || id.startsWith(Jobs.TRAINING + "-");
    runs.drop(runs.status(passing ? id : job(request)).run().id());
    return Map.of("dropped", id);
  }

  private Preview preview(ApiRequest request) throws IOException {
    return jobs.preview(
            request.idempotencyKey(),
            request.jobFile(),
            request.flag("matrix"),
            LONGEST_PREVIEW,
            () -> request.takeShare(MemoryUse.LOOK_UP))
        .orElseThrow(() -> HttpFailure.conflict("the preview has not ended after a day"));
  }

  /** The job that the path names. Other kinds of run have no result to read. */
  static String job(ApiRequest request) {
    String job = request.variable("job");
    if (!job.startsWith(Jobs.MATCH + "-")) {
      throw Failure.notFound("there is no job " + job);
    }
    return job;
  }
}

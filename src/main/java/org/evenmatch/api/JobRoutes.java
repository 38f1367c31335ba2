package org.evenmatch.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.RunEvent;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.schedule.StageProgress;
import org.evenmatch.stage.RunStatus;
import org.evenmatch.stage.Runs;
import org.jspecify.annotations.Nullable;

/** Submitting, watching, cancelling and dropping jobs. */
final class JobRoutes {
  private static final String KIND = "job";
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

  private record Event(double second, RunEvent.Type type, String text) {}

  private record Timeline(List<StageProgress> stages, List<Event> events) {}

  private final Runs runs;

  JobRoutes(Runs runs) {
    this.runs = runs;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/jobs", _ -> Map.of("jobs", jobs(runs).map(Summary::of).toList())),
        Route.get("/v1/jobs/{job}", this::status).taking("wait"),
        Route.delete("/v1/jobs/{job}", this::drop),
        Route.post("/v1/jobs/{job}/cancel", exchange -> Summary.of(runs.cancel(job(exchange)))),
        Route.get("/v1/jobs/{job}/timeline", this::timeline));
  }

  static Stream<RunInfo> jobs(Runs runs) {
    return runs.list().stream().filter(run -> run.kind().equals(KIND));
  }

  private JobStatus status(Exchange exchange) {
    Double wait = exchange.number("wait");
    if (wait != null) {
      long millis = (long) (1e3 * Math.clamp(wait, 0, LONGEST_WAIT_SECONDS));
      runs.await(job(exchange), Duration.ofMillis(millis));
    }
    return JobStatus.of(runs.status(job(exchange)));
  }

  private Object drop(Exchange exchange) {
    if (!runs.drop(job(exchange))) {
      throw Failure.notFound("there is no job " + job(exchange));
    }
    return Map.of("dropped", job(exchange));
  }

  private Timeline timeline(Exchange exchange) {
    RunStatus status = runs.status(job(exchange));
    long start = status.run().submittedAt();
    return new Timeline(
        status.stages(),
        status.timeline().stream()
            .map(
                event ->
                    new Event(Math.max(0, event.time() - start) / 1e3, event.type(), event.text()))
            .toList());
  }

  /** The job that the path names. Other kinds of run are not the user's to touch. */
  static String job(Exchange exchange) {
    String job = exchange.variable("job");
    if (!job.startsWith(KIND + "-")) {
      throw Failure.notFound("there is no job " + job);
    }
    return job;
  }
}

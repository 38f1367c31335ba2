package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.RequestedRun;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.FindRun;
import org.evenmatch.metadata.run.GetRequestedRun;
import org.evenmatch.metadata.run.GetRun;
import org.evenmatch.metadata.run.GetRunFigures;
import org.evenmatch.metadata.run.ListRuns;
import org.evenmatch.metadata.run.ReplaceChild;
import org.evenmatch.metadata.run.StartIfFew;
import org.evenmatch.metadata.run.StartOnReferences;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.rpc.Operation;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/** Starts, watches and ends runs, from any node. An unknown id is a NOT_FOUND failure. */
public final class RunClient {
  /** Asks the leader to answer when the run has ended, or when the time is up. */
  public record Await(String id, long millis) {}

  public static final Operation<Await, Boolean> AWAIT =
      new Operation<>("run.await", Await.class, Boolean.class);
  public static final Operation<String, RunProgress> PROGRESS =
      new Operation<>("run.progress", String.class, RunProgress.class);

  /** Short, so that a paused leader holds up no waiter for long. */
  private static final long POLL_MILLIS = 1000;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CHILD_WAIT = Duration.ofSeconds(20);

  private final Cluster cluster;
  private final InstantSource clock;

  public RunClient(Cluster cluster) {
    this(cluster, InstantSource.system());
  }

  RunClient(Cluster cluster, InstantSource clock) {
    this.cluster = cluster;
    this.clock = clock;
  }

  /** Fixes the data set's snapshot and queues a run. The same key gives the same run. */
  public RunInfo start(String requestKey, String kind, String dataset, byte[] input) {
    return start(requestKey, kind, dataset, List.of(), input);
  }

  /**
   * The same, for a run that also reads committed runs. It may keep their files, and outlive them.
   */
  public RunInfo start(
      String requestKey, String kind, String dataset, List<String> inputRuns, byte[] input) {
    return cluster
        .metadata()
        .submit(new StartRun(requestKey, kind, dataset, false, inputRuns, input, now()));
  }

  /** The same, but the log chooses the input, and the key outlasts a drop of its run. */
  public RequestedRun startOnce(
      String requestKey,
      String kind,
      String dataset,
      byte[] input,
      Kinship kinship,
      long fingerprint) {
    StartRun start = new StartRun(requestKey, kind, dataset, false, input, now());
    return cluster
        .metadata()
        .submit(new UnlessKeyUsed<>(new StartOnce(start, kinship, fingerprint)));
  }

  /** Queues a run that reads a committed run's snapshot and is dropped with it. */
  public RunInfo startChild(String requestKey, String kind, String parent, byte[] input) {
    return startChild(requestKey, kind, parent, List.of(), input);
  }

  /** The same, for a run that also reads other committed runs, and may keep their files. */
  public RunInfo startChild(
      String requestKey, String kind, String parent, List<String> inputRuns, byte[] input) {
    return cluster
        .metadata()
        .submit(new StartRun(requestKey, kind, parent, true, inputRuns, input, now()));
  }

  /**
   * Starts a child run again in the place of one whose files are lost, unless another caller has.
   */
  public void replaceChild(String id, byte[] input) {
    cluster.metadata().submit(new ReplaceChild(id, input, now()));
  }

  /** The run that a key started, if there is one. */
  public @Nullable String idOf(String requestKey) {
    return cluster.metadata().query(new FindRun(requestKey)).id();
  }

  /**
   * Starts or finds a child run, and waits for its end. One that had ended without a result is
   * replaced, so every caller gets the outcome of a run that it waited for.
   */
  public RunInfo runChild(String requestKey, String kind, String parent, byte[] input) {
    // A run that is there already costs no log entry.
    return runToEnd(
        () ->
            Stream.of(cluster.metadata().query(new GetRequestedRun(requestKey)))
                .findAny()
                .orElseGet(() -> startChild(requestKey, kind, parent, input)));
  }

  /** The same for a run on the snapshot and the files of {@link StartOnReferences references}. */
  public RunInfo runOnReferences(
      String requestKey, String kind, String dataset, List<String> names, byte[] input) {
    StartRun start = new StartRun(requestKey, kind, dataset, false, input, now());
    return runToEnd(
        () -> cluster.metadata().submit(new StartOnReferences(start, names, requestKey, 1)));
  }

  private RunInfo runToEnd(Supplier<RunInfo> start) {
    RunInfo run = start.get();
    if (run.state().ended() && run.result() == null) {
      drop(run.id());
      run = start.get();
    }
    while (!run.state().ended()) {
      try {
        run = await(run.id(), CHILD_WAIT);
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.NOT_FOUND) {
          throw failure;
        }
        // A later caller has replaced it. If what it reads is gone instead, this throws.
        run = start.get();
      }
    }
    return run;
  }

  /** Like {@link #startChild}, but a new run is refused if the parent has {@code most} already. */
  public void startChildIfFew(
      String requestKey, String kind, String parent, byte[] input, int most) {
    StartRun start = new StartRun(requestKey, kind, parent, true, input, now());
    cluster.metadata().submit(new StartIfFew(start, most));
  }

  /** The run's state and result, without the cost of its figures. */
  public RunInfo info(String id) {
    return cluster.metadata().query(new GetRun(id));
  }

  public RunStatus status(String id) {
    GetRunFigures.Answer logged = cluster.metadata().query(new GetRunFigures(id));
    RunProgress progress = new RunProgress(null, List.of(), logged.figures());
    if (!logged.info().state().ended()) {
      try {
        progress = cluster.callLeader(PROGRESS, id, TIMEOUT);
      } catch (Failure failure) {
        rethrowUnlessPassing(failure);
        progress = new RunProgress("a leader", List.of(), logged.figures());
      }
    }
    return RunStatus.of(logged.info(), progress, logged.now(), idle(progress.figures()));
  }

  /** The workers that the figures leave out. Those of this moment stand for them. */
  private List<String> idle(RunFigures figures) {
    if (!Boolean.TRUE.equals(figures.omitsIdle())) {
      return List.of();
    }
    String leader = cluster.leader().map(peer -> peer.member().id()).orElse("");
    return WorkerSet.of(cluster.peers(), leader, cluster.tolerate()).workers().stream()
        .map(FlowContext.Worker::name)
        .toList();
  }

  /** Waits until the run has ended or the time is up, and returns it as it then is. */
  public RunInfo await(String id, Duration timeout) {
    long start = System.nanoTime();
    boolean ended = false;
    for (long left;
        !ended && (left = timeout.minusNanos(System.nanoTime() - start).toMillis()) > 0; ) {
      long millis = Math.min(POLL_MILLIS, left);
      try {
        ended = cluster.callLeader(AWAIT, new Await(id, millis), TIMEOUT.plusMillis(millis));
      } catch (Failure failure) {
        rethrowUnlessPassing(failure);
      }
    }
    return info(id);
  }

  /** Cancels the run unless it has ended, and returns it as it then is. */
  public RunInfo cancel(String id) {
    return cluster.metadata().submit(new AbortRun(id, null, RunFigures.NONE, now()));
  }

  /** All runs, oldest first. */
  public List<RunInfo> list() {
    return List.of(cluster.metadata().query(new ListRuns()));
  }

  /**
   * Forgets an ended run and its children, and frees their files. False if there is no such run.
   */
  public boolean drop(String id) {
    return cluster.metadata().submit(new DropRun(id));
  }

  /** Cancels and drops the run that a key started, if there is one. */
  public void discard(String requestKey) {
    String id = idOf(requestKey);
    if (id != null) {
      try {
        cancel(id);
      } catch (Failure failure) {
        // Another caller may have dropped it meanwhile.
        if (failure.kind() != Failure.Kind.NOT_FOUND) {
          throw failure;
        }
      }
      drop(id);
    }
  }

  private static void rethrowUnlessPassing(Failure failure) {
    if (failure.kind() != Failure.Kind.NOT_NOW || Thread.currentThread().isInterrupted()) {
      throw failure;
    }
  }

  /** For the log's times only: this clock may be set at any moment. */
  private long now() {
    return clock.millis();
  }
}

package org.evenmatch.stage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.evenmatch.cluster.LeaderLink;
import org.evenmatch.cluster.Threads;
import org.evenmatch.consensus.RemoteMetadata;
import org.evenmatch.drill.PretendLoads;
import org.evenmatch.generate.Night;
import org.evenmatch.metadata.GetRunFigures;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunEvent;
import org.evenmatch.metadata.StartRun;
import org.evenmatch.rpc.Operation;

/** What {@link LeaderBenchmark} measures: an idle leader, two calm runs, and one that loses it. */
final class LeaderRounds {
  /** When the tiles are under way. */
  private static final Duration STRIKE = Duration.ofSeconds(16);

  /** An idle leader uses less of its core than this once its warm-up is over. */
  private static final double WARMED_UP = 0.2;

  private static final int LOADS_AT_ONCE = 256;

  private final Metadata metadata;
  private final PretendLoads loads;
  private final List<LeaderBenchmark.Line> lines;
  private final LeaderLink link;
  private final Function<String, Process> processAt;

  LeaderRounds(
      PretendLoads loads, List<LeaderBenchmark.Line> lines, Function<String, Process> processAt) {
    this.loads = loads;
    this.lines = lines;
    this.link = lines.getFirst().link;
    this.processAt = processAt;
    this.metadata = new RemoteMetadata(this::call);
  }

  private <Q, A> A call(Operation<Q, A> operation, Q request) {
    return link.call(operation, request, Duration.ofMinutes(2));
  }

  void measure() throws IOException {
    announceLeader();
    loads.load(metadata::submit, LOADS_AT_ONCE, false);
    double idle = 1;
    for (int tries = 0; idle > WARMED_UP && tries < 20; tries++) {
      Usage usage = new Usage(leader());
      Threads.sleep(Duration.ofSeconds(8));
      idle = usage.cores();
    }
    System.out.printf("idle: %.2f of a core%n", idle);
    finish("first", start("first"));
    Threads.sleep(Duration.ofSeconds(3));
    loads.load(metadata::submit, LOADS_AT_ONCE, true);
    finish("changed", start("changed"));
    String id = start("struck");
    Threads.sleep(STRIKE);
    strike();
    finish("struck", id);
  }

  /** Silences the leader and a worker, as the loss of their machines would. */
  private void strike() throws IOException {
    Process old = leader();
    long start = System.nanoTime();
    new ProcessBuilder("kill", "-STOP", Long.toString(old.pid())).start();
    lines.getLast().cut = true;
    while (leader().pid() == old.pid()) {
      Threads.sleep(Duration.ofMillis(20));
    }
    announceLeader();
    System.out.printf("a new leader after %.1f s%n", Threads.since(start).toMillis() / 1e3);
  }

  private String start(String key) {
    System.out.println("starting " + key);
    Threads.sleep(Duration.ofSeconds(1));
    byte[] job = Night.jobFile(PretendLoads.DATASET).getBytes(StandardCharsets.UTF_8);
    return metadata
        .submit(
            new StartRun(key, "job", PretendLoads.DATASET, false, job, System.currentTimeMillis()))
        .id();
  }

  private void finish(String round, String id) {
    Usage usage = new Usage(leader());
    lines.forEach(line -> line.reports.reset());
    long term = link.known().term();
    while (!call(Runs.AWAIT, new Runs.Await(id, 10_000))) {
      System.err.print('.');
    }
    double cores = usage.cores();
    double seconds = usage.seconds();
    GetRunFigures.Answer run = metadata.query(new GetRunFigures(id));
    RunStatus status = RunStatus.of(run.info(), new RunProgress(null, List.of(), run.figures()), 0);
    var pairs =
        status.workers().stream()
            .mapToLong(RunStatus.WorkerFigures::comparisons)
            .summaryStatistics();
    double busy =
        status.workers().stream()
            .mapToDouble(RunStatus.WorkerFigures::busySeconds)
            .average()
            .orElse(0);
    System.out.printf(
        "%s run %s: %.1f s, leader %.1f s or %.2f of a core, %d further elections, workers idle %.0f%%, max/mean pairs %.3f, %d retries, %.1f attempts and %.1f reports a worker%n  %s%n",
        round,
        run.info().state().label(),
        status.seconds(),
        seconds,
        cores,
        link.known().term() - term,
        100 - 100 * busy / status.seconds(),
        pairs.getMax() / pairs.getAverage(),
        status.timeline().stream().filter(event -> event.type() == RunEvent.Type.RETRY).count(),
        lines.stream().mapToLong(line -> line.tasks.sumThenReset()).average().orElse(0),
        lines.stream().mapToLong(line -> line.reports.sum()).average().orElse(0),
        timeline(status));
  }

  /** When each step came, in seconds. A stage's end has a slash. */
  private static String timeline(RunStatus status) {
    return status.timeline().stream()
        .filter(event -> event.type() != RunEvent.Type.RETRY)
        .map(
            event ->
                "%s%s %.2f"
                    .formatted(
                        event.type() == RunEvent.Type.STAGE_ENDED ? "/" : "",
                        event.text(),
                        (event.time() - status.run().submittedAt()) / 1e3))
        .collect(Collectors.joining(", "));
  }

  private Process leader() {
    return processAt.apply(link.known().address());
  }

  private void announceLeader() {
    System.out.println("the leader is process " + leader().pid());
  }

  /** A process's use of the processor since a moment. */
  private record Usage(Process process, long cpuNanos, long since) {
    Usage(Process process) {
      this(process, cpuNanos(process), System.nanoTime());
    }

    double seconds() {
      return (cpuNanos(process) - cpuNanos) / 1e9;
    }

    double cores() {
      return (double) (cpuNanos(process) - cpuNanos) / (System.nanoTime() - since);
    }

    private static long cpuNanos(Process process) {
      return process.info().totalCpuDuration().orElseThrow().toNanos();
    }
  }
}

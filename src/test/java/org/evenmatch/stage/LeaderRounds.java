package org.evenmatch.stage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.evenmatch.cluster.LeaderLink;
import org.evenmatch.cluster.Threads;
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.BeginUpload;
import org.evenmatch.metadata.CommitBatch;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.GetRunFigures;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunEvent;
import org.evenmatch.metadata.StartRun;

/** What {@link LeaderBenchmark} measures: an idle leader, two calm runs, and one that loses it. */
final class LeaderRounds {
  /** When the tiles are under way. */
  private static final Duration STRIKE = Duration.ofSeconds(36);

  private final Metadata metadata;
  private final List<LeaderBenchmark.Line> lines;
  private final LeaderLink link;
  private final Function<String, Process> processAt;

  LeaderRounds(
      Metadata metadata, List<LeaderBenchmark.Line> lines, Function<String, Process> processAt) {
    this.metadata = metadata;
    this.lines = lines;
    this.link = lines.getFirst().link;
    this.processAt = processAt;
  }

  void measure() throws IOException {
    announceLeader();
    DatasetTable.Upload upload =
        new DatasetTable.Upload("upload", "data", "key", LeaderBenchmark.id(0));
    metadata.submit(new BeginUpload(upload, false));
    metadata.submit(
        new CommitBatch(
            upload,
            new BatchWriter(new MemoryFiles(), Path.of("unused"), 1).finish(null, false),
            0,
            0));
    Threads.sleep(Duration.ofSeconds(10));
    Usage idle = new Usage(leader());
    Threads.sleep(Duration.ofSeconds(10));
    System.out.printf("idle: %.2f of a core%n", idle.cores());
    for (String round : List.of("first", "second")) {
      finish(round, start(round));
    }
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
    return metadata
        .submit(new StartRun(key, "job", "data", false, new byte[0], System.currentTimeMillis()))
        .id();
  }

  private void finish(String round, String id) {
    Usage usage = new Usage(leader());
    long term = link.known().term();
    while (!link.call(Runs.AWAIT, new Runs.Await(id, 10_000), Duration.ofMinutes(2))) {
      System.err.print('.');
    }
    double cores = usage.cores();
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
        "%s run %s: %.1f s (%.1f s of tasks a full-speed worker), leader %.2f of a core, %d further elections, workers idle %.0f%%, max/mean pairs %.3f, %d retries, %s%n",
        round,
        run.info().state().label(),
        status.seconds(),
        PretendNight.IDEAL_SECONDS,
        cores,
        link.known().term() - term,
        100 - 100 * busy / status.seconds(),
        pairs.getMax() / pairs.getAverage(),
        status.timeline().stream().filter(event -> event.type() == RunEvent.Type.RETRY).count(),
        status.phaseSeconds());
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

    double cores() {
      return (double) (cpuNanos(process) - cpuNanos) / (System.nanoTime() - since);
    }

    private static long cpuNanos(Process process) {
      return process.info().totalCpuDuration().orElseThrow().toNanos();
    }
  }
}

package org.evenmatch.faults;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.evenmatch.faults.Violation.Rule;

/**
 * Makes one backup after another during the faults, and kills some of them. At the end it restores
 * the oldest that is kept into a new cluster, which must have what was confirmed before that
 * backup.
 */
final class BackupClient {
  private static final int JOBS_READ = 3;

  private final Commands commands;
  private final History history;
  private final Path scratch;
  private final Path place;
  private final SplittableRandom random;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final FutureTask<Void> client = new FutureTask<>(this::repeat);
  private final List<Op> confirmed = new ArrayList<>();

  BackupClient(Commands commands, History history, Path scratch) {
    this.commands = commands;
    this.history = history;
    this.scratch = scratch;
    place = scratch.resolve("backups");
    random = new SplittableRandom(history.setup.seed());
    Thread.ofPlatform().daemon().start(client);
  }

  void stop() throws InterruptedException, ExecutionException {
    stopping.countDown();
    client.get();
  }

  /** Call it once the other clients have read all results. */
  void checkRestore(Http http, Optional<FeedClients> feeds)
      throws IOException, InterruptedException, ExecutionException, GeneralSecurityException {
    long deadline = History.now() + Workload.TIMEOUT.toMillis();
    while (oldestKept().isEmpty()) {
      if (History.now() > deadline) {
        history.add(new Violation(Rule.STUCK, "no backup succeeds"));
        return;
      }
      backUp(false);
    }
    Op backup = oldestKept().orElseThrow();
    Path folder = scratch.resolve("restored");
    Commands.tool(
        commands.launcher,
        "cluster",
        "start",
        "--dir",
        folder,
        "--nodes=1",
        "--tolerate=0",
        "--memory=1g",
        "--base-port=" + Testbed.freePorts(2));
    try {
      var restored = new Commands(commands.launcher, folder.resolve("cluster.yaml"), scratch);
      Op restore =
          ask(
              restored,
              new Op(),
              "restore",
              place.toString(),
              "--backup=" + backup.answered("backup"));
      require(restore.ok(), backup, restore);
      checkJobs(
          backup,
          new Reads(restored, http, new History(history.setup, Writer.nullWriter()), scratch));
      checkPublications(backup, restored);
      if (feeds.isPresent()) {
        feeds.get().readRestored(restored, backup);
      }
    } finally {
      Commands.tool(commands.launcher, "cluster", "stop", "--dir", folder);
    }
    if (history.violations.isEmpty()) {
      Commands.tool("rm", "-rf", folder, place);
    }
  }

  private Void repeat() throws IOException, InterruptedException {
    while (!stopping.await(random.nextInt(8000), TimeUnit.MILLISECONDS)) {
      backUp(random.nextInt(4) == 0);
    }
    return null;
  }

  private void backUp(boolean killed) throws IOException, InterruptedException {
    Op op = Op.of(Op.Kind.BACKUP, "");
    String[] arguments = {"backup", place.toString(), "--keep=3", "--json"};
    if (killed) {
      op.exit = Op.ABANDONED;
      commands.run(
          op,
          List.of(arguments),
          process -> {
            if (!process.waitFor(random.nextInt(1500), TimeUnit.MILLISECONDS)) {
              process.destroyForcibly();
            }
          });
    } else if (ask(commands, op, arguments).ok()) {
      confirmed.add(op);
    }
    history.add(op);
  }

  private Optional<Op> oldestKept() throws IOException {
    if (confirmed.isEmpty()) {
      return Optional.empty();
    }
    List<String> manifests;
    try (Stream<Path> all = Files.list(place.resolve("manifests"))) {
      manifests = all.map(file -> file.getFileName().toString()).toList();
    }
    return confirmed.stream()
        .filter(
            op ->
                manifests.stream()
                    .anyMatch(name -> name.matches("0*" + op.answered("backup") + "-.*")))
        .findFirst();
  }

  private void checkJobs(Op backup, Reads restored) throws IOException, InterruptedException {
    List<JobHistory> due =
        JobHistory.of(history.ops()).stream()
            .filter(
                job -> job.fullRead().isPresent() && job.ending().orElseThrow().end < backup.start)
            .filter(job -> !job.asked(Op.Kind.DROP_JOB, backup.end))
            .toList();
    Op list = restored.list("");
    require(list.records.containsAll(due.stream().map(JobHistory::id).toList()), backup, list);
    for (JobHistory job : due.reversed().stream().limit(JOBS_READ).toList()) {
      Op pairs = restored.print(Op.of(Op.Kind.PAIRS, job.id()));
      require(
          pairs.ok() && pairs.digest.equals(job.fullRead().orElseThrow().digest), backup, pairs);
    }
    History.say(
        "restored one of %d backups, with %d jobs due".formatted(confirmed.size(), due.size()));
  }

  private void checkPublications(Op backup, Commands restored)
      throws IOException, InterruptedException {
    List<String> due =
        history.ops().stream()
            .filter(
                op ->
                    (op.kind == Op.Kind.PUBLISH || op.kind == Op.Kind.REVERT)
                        && op.ok()
                        && op.end < backup.start)
            .map(op -> op.answered("publication"))
            .toList();
    if (!due.isEmpty()) {
      Op list = ask(restored, new Op(), "publications", "published-faults", "--json");
      require(
          list.ok()
              && History.JSON
                  .readTree(list.answer)
                  .findValuesAsString("publication")
                  .containsAll(due),
          backup,
          list);
      Op merged = ask(restored, new Op(), "merged", "published-faults");
      require(merged.ok(), backup, merged);
    }
  }

  private void require(boolean holds, Op backup, Op evidence) {
    if (!holds) {
      history.add(new Violation(Rule.WRONG_RESTORE, evidence + " does not fit " + backup));
    }
  }

  private static Op ask(Commands of, Op op, String... arguments)
      throws IOException, InterruptedException {
    return of.run(
        op,
        List.of(arguments),
        process ->
            op.answer =
                new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
  }
}

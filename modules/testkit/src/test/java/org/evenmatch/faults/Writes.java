package org.evenmatch.faults;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Sends batches and jobs through the command line or the API, and records the answers. */
final class Writes {
  /** Shell commands to run straight after a confirmation and a commit; empty for none. */
  record Hooks(String afterConfirm, String afterCommit) {}

  /** A change that a client of the API sends under a key of its own. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Keyed(String key, String path, byte[] content) {
    Keyed(String path, byte[] content) {
      this(UUID.randomUUID().toString(), path, content);
    }
  }

  private final Queue<Keyed> confirmed = new ConcurrentLinkedQueue<>();
  private final Commands commands;
  private final Http http;
  private final History history;
  private final Path scratch;
  private final Hooks hooks;

  /** The one that was read last. */
  private volatile Http.Position position = Http.Position.NONE;

  Writes(Commands commands, Http http, History history, Path scratch, Hooks hooks) {
    this.commands = commands;
    this.http = http;
    this.history = history;
    this.scratch = scratch;
    this.hooks = hooks;
  }

  /**
   * Sends a batch. Some loads hold back their last row for a while, some are killed, and some
   * batches go to two nodes at once, and again after a later batch.
   */
  Op batch(String dataset, int number, Catalog.Batch batch, SplittableRandom random)
      throws IOException, InterruptedException {
    Op op = Op.of(Op.Kind.BATCH, "");
    op.dataset = dataset;
    op.batch = number;
    Path folder = Files.createTempDirectory(scratch, "batch");
    int style = number == 0 ? -1 : random.nextInt(8);
    int delay = random.nextInt(300, 3000);
    Keyed earlier = confirmed.poll();
    Keyed keyed = style == 3 || style == 4 ? keyed(dataset, batch) : null;
    if (keyed != null) {
      sendTwice(op, keyed, random);
    } else if (batch.rows().isEmpty()) {
      Path ids = Files.write(folder.resolve("ids.txt"), batch.deleted());
      commands.run(op, List.of("delete", dataset, ids.toString()), Commands.IGNORE);
    } else if (style == 0 || style == 1) {
      commands.run(
          op,
          List.of("load", dataset, "-", "--format=jsonl"),
          process -> trickle(op, batch.rows(), delay, process));
    } else {
      List<String> arguments = new ArrayList<>(List.of("load", dataset));
      BatchFiles.write(batch.rows(), folder).forEach(file -> arguments.add(file.toString()));
      commands.run(
          op,
          arguments,
          process -> {
            if (style == 2 && !process.waitFor(delay, TimeUnit.MILLISECONDS)) {
              op.exit = Op.ABANDONED;
              process.toHandle().destroyForcibly();
            }
          });
    }
    history.add(op);
    hook(op, hooks.afterConfirm(), dataset);
    Commands.tool("rm", "-r", folder);
    if (earlier != null) {
      repeat(earlier, random);
    }
    if (keyed != null && op.ok()) {
      confirmed.add(keyed);
    }
    return op;
  }

  /**
   * Runs a job until it ends or the client gives up, and tells its id as soon as it is printed.
   * Every other job may build on an earlier one.
   */
  Op run(String dataset, Consumer<String> started, SplittableRandom random)
      throws IOException, InterruptedException {
    boolean full = random.nextBoolean();
    return random.nextInt(4) == 0
        ? submit(dataset, full, started, random)
        : run(dataset, full, started);
  }

  /** The same, always by the command line. */
  Op run(String dataset, boolean full, Consumer<String> started)
      throws IOException, InterruptedException {
    Path file =
        Files.writeString(
            Files.createTempFile(scratch, "job", ".yaml"), HarnessOracle.jobFile(dataset));
    Op wait = Op.of(Op.Kind.RUN, "");
    commands.run(
        wait,
        List.of("run", file.toString(), "--full=" + full),
        process -> {
          BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
          String job = output.readLine();
          if (job != null) {
            Op run = Op.of(Op.Kind.RUN, job);
            run.dataset = dataset;
            run.start = wait.start;
            run.end = History.now();
            history.add(run);
            wait.kind = Op.Kind.WAIT;
            wait.job = job;
            started.accept(job);
          }
        });
    history.add(wait);
    hook(wait, hooks.afterCommit(), wait.job);
    Files.delete(file);
    return wait;
  }

  private Op submit(String dataset, boolean full, Consumer<String> started, SplittableRandom random)
      throws IOException, InterruptedException {
    var keyed =
        new Keyed(
            "/v1/jobs?full=" + full,
            HarnessOracle.jobFile(dataset).getBytes(StandardCharsets.UTF_8));
    Op run = Op.of(Op.Kind.RUN, "");
    run.dataset = dataset;
    sendTwice(run, keyed, random);
    if (!run.ok()) {
      return history.add(run);
    }
    run.job = History.JSON.readTree(run.answer).get("job").asString();
    history.add(run);
    started.accept(run.job);
    Op wait = onJob(Op.Kind.WAIT, run.job);
    repeat(keyed, random);
    return wait;
  }

  /** Runs {@code wait}, {@code cancel}, {@code verify} or {@code drop} on a job. */
  Op onJob(Op.Kind kind, String job) throws IOException, InterruptedException {
    List<String> arguments =
        kind == Op.Kind.DROP_JOB
            ? List.of("drop", "job", job)
            : List.of(kind.name().toLowerCase(Locale.ROOT), job);
    Op op = history.add(commands.run(Op.of(kind, job), arguments, Commands.IGNORE));
    hook(op, kind == Op.Kind.WAIT ? hooks.afterCommit() : "", job);
    return op;
  }

  /** Drops a data set and uses its name again, which a late attempt at the drop must spare. */
  Op dropAndReload(String dataset) throws IOException, InterruptedException {
    Op drop = onDataset(Op.Kind.DROP_DATASET, dataset, List.of("drop", "dataset", dataset));
    if (!drop.ok()) {
      return drop;
    }
    Path file = Files.writeString(scratch.resolve(dataset + ".csv"), "id\nagain\n");
    return onDataset(Op.Kind.RELOAD, dataset, List.of("load", dataset, file.toString()));
  }

  Op onDataset(Op.Kind kind, String dataset, List<String> arguments)
      throws IOException, InterruptedException {
    Op op = Op.of(kind, "");
    op.dataset = dataset;
    return history.add(commands.run(op, arguments, Commands.IGNORE));
  }

  /** Runs a command for an operation that the caller records. */
  void command(Op op, List<String> arguments) throws IOException, InterruptedException {
    commands.run(op, arguments, Commands.IGNORE);
  }

  /** Sends such an operation under its key, and sometimes keeps it to send again later. */
  void post(Op op, String path, byte[] content, SplittableRandom random) {
    var keyed = new Keyed(op.key, path, content);
    if (send(op, keyed, random).ok() && random.nextInt(40) == 0) {
      confirmed.add(keyed);
    }
  }

  /** The same without a later repeat, for a job that may be dropped by then. */
  void postNow(Op op, String path, byte[] content, SplittableRandom random) {
    send(op, new Keyed(op.key, path, content), random);
  }

  Op listMerged(String dataset, SplittableRandom random) {
    Op op = Op.of(Op.Kind.MERGED, "");
    http.get(
        op,
        Catalog.pick(http.addresses, random),
        "/v1/datasets/" + dataset,
        Duration.ofSeconds(10),
        in ->
            op.records =
                History.JSON
                    .readTree(in.readAllBytes())
                    .path("batches")
                    .valueStream()
                    .filter(batch -> batch.path("merged").asBoolean())
                    .map(batch -> batch.path("batch").asString())
                    .toList());
    return history.add(op);
  }

  private static Keyed keyed(String dataset, Catalog.Batch batch) {
    String path = "/v1/datasets/" + dataset;
    return batch.rows().isEmpty()
        ? new Keyed(
            path + "/deletions",
            String.join("\n", batch.deleted()).getBytes(StandardCharsets.UTF_8))
        : new Keyed(path + "/batches?format=jsonl", BatchFiles.jsonLines(batch.rows()));
  }

  private void sendTwice(Op op, Keyed keyed, SplittableRandom random) throws InterruptedException {
    op.start = History.now();
    op.lastByte = op.start;
    SplittableRandom own = random.split();
    Thread twin = Thread.ofPlatform().start(() -> repeat(keyed, own));
    send(op, keyed, random);
    twin.join();
  }

  private void repeat(Keyed keyed, SplittableRandom random) {
    history.add(send(Op.of(Op.Kind.REPEAT, ""), keyed, random));
  }

  private Op send(Op op, Keyed keyed, SplittableRandom random) {
    op.key = keyed.key();
    while (attempt(op, Catalog.pick(http.addresses, random), keyed).exit == 3
        && op.end < op.start + Http.RETRIES.toMillis()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
    }
    return op;
  }

  /** Only a node that has answered is asked for a position, so that stalled ones get changes. */
  private Op attempt(Op op, String address, Keyed keyed) {
    String path = keyed.path();
    if (path.startsWith("/v1/jobs") && !path.endsWith("/publish")) {
      return http.post(op, address, path, keyed.content());
    }
    Http.Position sent = position;
    http.post(
        op, address, path + (path.contains("?") ? "&" : "?") + sent.parameter(), keyed.content());
    if (op.message.startsWith("421") && op.message.contains("cluster " + sent.cluster() + ",")) {
      // A cluster must know its own positions, so no retry may hide this refusal.
      op.exit = 1;
    }
    if (op.ok() || op.message.startsWith("409") || op.message.startsWith("421")) {
      http.position(address, Duration.ofSeconds(2)).ifPresent(read -> position = read);
    }
    return op;
  }

  private static void trickle(Op op, List<Row> rows, int delay, Process process)
      throws InterruptedException {
    try (OutputStream in = process.getOutputStream()) {
      in.write(BatchFiles.jsonLines(rows.subList(0, rows.size() - 1)));
      in.flush();
      Thread.sleep(delay);
      op.lastByte = History.now();
      in.write(BatchFiles.jsonLines(List.of(rows.getLast())));
    } catch (IOException e) {
      op.message = "it stopped reading: ";
    }
  }

  private static void hook(Op op, String command, String name)
      throws IOException, InterruptedException {
    if (op.ok() && !command.isEmpty()) {
      new ProcessBuilder("sh", "-c", command, "hook", name).inheritIO().start().waitFor();
    }
  }
}

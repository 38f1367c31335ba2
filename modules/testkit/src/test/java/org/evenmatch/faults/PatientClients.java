package org.evenmatch.faults;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.evenmatch.faults.Violation.Rule;

/** Clients of the API that send each change until they know its outcome. */
abstract class PatientClients {
  static final Duration SILENCE = Duration.ofSeconds(10);

  interface Step {
    void take(SplittableRandom random) throws InterruptedException;
  }

  final Http http;
  final History history;
  final String dataset;
  final String root;

  private final Writes writes;
  private final SplittableRandom seeds;
  private final Queue<FutureTask<Void>> clients = new ConcurrentLinkedQueue<>();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private volatile long stoppedAt = Long.MAX_VALUE;
  private volatile boolean stuck;

  /** The data set's name must not start as those of the {@link Workload} do. */
  PatientClients(Http http, Writes writes, History history, String dataset) {
    this.http = http;
    this.writes = writes;
    this.history = history;
    this.dataset = dataset;
    root = "/v1/datasets/" + dataset + "/";
    seeds = new SplittableRandom(history.setup.seed());
  }

  /** Waits for the clients to end their steps, and returns whether all could. */
  final boolean stop() throws InterruptedException, ExecutionException {
    stoppedAt = History.now();
    stopping.countDown();
    while (!clients.isEmpty()) {
      clients.remove().get();
    }
    return !stuck;
  }

  final String anyNode(SplittableRandom random) {
    return Catalog.pick(http.addresses, random);
  }

  final Op get(Op.Kind kind, String address, String path) {
    return get(http, kind, address, path);
  }

  static Op get(Http cluster, Op.Kind kind, String address, String path) {
    Op op = Op.of(kind, "");
    return cluster.get(
        op,
        address,
        path,
        SILENCE,
        in -> op.answer = new String(in.readAllBytes(), StandardCharsets.UTF_8));
  }

  final Op change(Op.Kind kind, int number, String path, String content, SplittableRandom random)
      throws InterruptedException {
    return insist(sending(kind, number, path, content, random));
  }

  final Supplier<Op> sending(
      Op.Kind kind, int number, String path, String content, SplittableRandom random) {
    Op op = Op.of(kind, "");
    op.batch = number;
    op.key = UUID.randomUUID().toString();
    byte[] bytes = content.getBytes(StandardCharsets.UTF_8);
    return () -> {
      if (path.startsWith(root)) {
        writes.post(op, path, bytes, random);
      } else {
        writes.postNow(op, path, bytes, random);
      }
      return op;
    };
  }

  /** Records the last attempt, and ends the client unless that attempt succeeded. */
  final Op insist(Supplier<Op> attempt) throws InterruptedException {
    return record(outcome(attempt));
  }

  final Op outcome(Supplier<Op> attempt) throws InterruptedException {
    Op op = attempt.get();
    for (; op.exit == 3 && op.end - stoppedAt < Workload.TIMEOUT.toMillis(); op = attempt.get()) {
      Thread.sleep(300);
    }
    return op;
  }

  final Op record(Op op) {
    if (!history.add(op).ok()) {
      throw new CancellationException(op.toString());
    }
    return op;
  }

  final void repeat(int longestPause, Step step) {
    beside(
        random -> {
          do {
            step.take(random);
          } while (!stopping.await(random.nextInt(longestPause), TimeUnit.MILLISECONDS));
        });
  }

  /** Adds a client that takes one step. */
  final void beside(Step step) {
    clients.add(start(step));
  }

  final synchronized FutureTask<Void> start(Step step) {
    SplittableRandom random = seeds.split();
    FutureTask<Void> client =
        new FutureTask<>(
            () -> {
              try {
                step.take(random);
              } catch (CancellationException e) {
                stuck = true;
                history.add(new Violation(Rule.STUCK, dataset + " ended at " + e.getMessage()));
              }
              return null;
            });
    Thread.ofPlatform().daemon().start(client);
    return client;
  }
}

package org.evenmatch.faults;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.evenmatch.faults.Violation.Rule;

/**
 * A client that submits a job for a missing data set to every node under one key. Once any node has
 * refused it, the client loads the data set. The attempts that wait in paused or cut-off nodes
 * would now pass, and none may start a job.
 */
final class RefusedJobs {
  private static final Duration PAUSE = Duration.ofSeconds(3);

  private final Http http;
  private final History history;
  private final String prefix;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final List<Op> refusals = new ArrayList<>();
  private final FutureTask<Void> client = new FutureTask<>(this::run);

  /** Starts the client. Its data sets' names do not start as those of the other clients do. */
  RefusedJobs(Http http, History history, String prefix) {
    this.http = http;
    this.history = history;
    this.prefix = "refused-" + prefix;
    Thread.ofPlatform().daemon().start(client);
  }

  /** Stops the client, and reports each job that ran although it was refused. */
  void finish() throws InterruptedException, ExecutionException {
    stopping.countDown();
    client.get();
    for (Op refusal : refusals) {
      // A repeat names the key's job, if there is one.
      Op repeat = submit(refusal.dataset, refusal.key, http.addresses.getFirst());
      if (repeat.ok()) {
        history.add(new Violation(Rule.APPLIED_TWICE, refusal + " but then " + repeat.answer));
      }
    }
    History.say(refusals.size() + " jobs were refused under their keys");
  }

  private Void run() throws InterruptedException {
    for (int round = 0; !stopping.await(PAUSE.toMillis(), TimeUnit.MILLISECONDS); round++) {
      String dataset = prefix + "-" + round;
      String key = UUID.randomUUID().toString();
      BlockingQueue<Op> answers = new LinkedBlockingQueue<>();
      for (String address : http.addresses) {
        Thread.startVirtualThread(() -> answers.add(submit(dataset, key, address)));
      }
      for (int i = 0; i < http.addresses.size(); i++) {
        Op answer = answers.take();
        if (answer.exit == 2) {
          refusals.add(answer);
          load(answer);
          break;
        }
      }
    }
    return null;
  }

  private Op submit(String dataset, String key, String address) {
    Op op = Op.of(Op.Kind.RUN, "");
    op.dataset = dataset;
    op.key = key;
    String job = "{dataset: " + dataset + ", blocking: [[title]]}";
    return http.post(op, address, "/v1/jobs", job.getBytes(StandardCharsets.UTF_8));
  }

  /** Loads at the node that refused, which is known to reach the leader. */
  private void load(Op refusal) {
    Op load = Op.of(Op.Kind.BATCH, "");
    load.key = refusal.key;
    http.post(
        load,
        URI.create(refusal.request).getAuthority(),
        "/v1/datasets/" + refusal.dataset + "/batches?format=csv",
        "id,title\n1,a\n".getBytes(StandardCharsets.UTF_8));
  }
}

package org.evenmatch.faults;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Clients that place a standing order, change its data set, and record each publication. */
abstract class OrderClients extends PatientClients {
  private final AtomicLong latest = new AtomicLong();
  private long recorded;
  private int follows;

  OrderClients(Http http, Writes writes, History history, String dataset) {
    super(http, writes, history, dataset);
  }

  /** Makes a request below the data set's path. */
  Op read(String address, String request) {
    Op op = get(Op.Kind.FOLLOWED_READ, address, root + request);
    op.about = request;
    return op;
  }

  /** Matches one record, which also has some empty fields. */
  final Op match(String address, FollowedChanges.Keys keys, String parameters, String... empty) {
    Op op = Op.of(Op.Kind.FOLLOWED_READ, "");
    op.about = "match?input_format=csv" + parameters;
    op.records = List.of(keys.a(), keys.b());
    String table =
        "id,a,b%s\nnew,%s,%s%s\n"
            .formatted(
                empty.length == 0 ? "" : "," + String.join(",", empty),
                keys.a(),
                keys.b(),
                ",".repeat(empty.length));
    return http.ask(op, address, root + op.about, table.getBytes(StandardCharsets.UTF_8));
  }

  /** Stops the clients, waits for the last change to be published, and lists the publications. */
  final void finish() throws InterruptedException, ExecutionException {
    if (stop()) {
      start(
              random -> {
                awaitPublished(random);
                recordPublications(random);
                insist(() -> read(anyNode(random), "published?publication=" + recorded));
                insist(() -> get(Op.Kind.ROUNDS, anyNode(random), root + "publications"));
              })
          .get();
    }
  }

  final void send(String series, int number, String path, String content, SplittableRandom random)
      throws InterruptedException {
    Op op = outcome(sending(Op.Kind.FOLLOWED_CHANGE, number, root + path, content, random));
    op.about = series;
    record(op);
  }

  /** Whether an operator may have left the data set without an order since that time. */
  boolean mayLackAnOrder(long since) {
    return false;
  }

  /** As {@code --published} does. */
  final void awaitPublished(SplittableRandom random) throws InterruptedException {
    long start = History.now();
    var change = new StringBuilder();
    Op op =
        outcome(
            () -> {
              Op poll = get(Op.Kind.AWAIT_ROUND, anyNode(random), root + "follow?wait=5" + change);
              if (poll.ok()) {
                JsonNode answer = History.JSON.readTree(poll.answer);
                if (answer.at("/order/halted").asBoolean()) {
                  throw new CancellationException(poll.answer);
                }
                change.replace(0, change.length(), "&change=" + answer.required("change"));
                poll.exit = answer.required("published").asBoolean() ? 0 : 3;
              }
              return poll;
            });
    op.start = start;
    if (!op.message.contains("is not followed") || !mayLackAnOrder(start)) {
      saw(History.JSON.readTree(record(op).answer).at("/order/publication").asLong());
    }
  }

  final void follow(BiFunction<String, Integer, String> jobFile, SplittableRandom random)
      throws InterruptedException {
    String job = jobFile.apply(dataset, follows);
    Op placed = change(Op.Kind.PREPARE, follows, "/v1/follow?max_churn=100", job, random);
    String path = root + "follow/" + placed.answered("order") + "?wait=5";
    Supplier<Op> poll =
        () -> {
          Op op = get(Op.Kind.FOLLOW, anyNode(random), path);
          op.start = placed.start;
          op.batch = follows;
          if (op.ok() && !History.JSON.readTree(op.answer).path("publication").isNumber()) {
            op.exit = 3;
          }
          return op;
        };
    saw(Long.parseLong(insist(poll).answered("publication")));
    follows++;
  }

  final void recordPublications(SplittableRandom random) throws InterruptedException {
    while (recorded < latest.get()) {
      String path = root + "changes?since=" + recorded + "&publication=" + (recorded + 1);
      insist(
          () -> {
            Op op = get(Op.Kind.ROUND, anyNode(random), path);
            op.about = Long.toString(recorded + 1);
            return op;
          });
      recorded++;
    }
  }

  /** Mostly a recent one. */
  final long somePublication(SplittableRandom random) {
    long last = latest.get();
    return last - random.nextLong(random.nextBoolean() ? last : Math.min(last, 5));
  }

  final void saw(long publication) {
    latest.accumulateAndGet(publication, Math::max);
  }
}

package org.evenmatch.faults;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * The clients of the {@link PublishedNights}. One loads, decides, runs and publishes night after
 * night, while another reverts. Both send each change until they know its outcome. A reader for
 * each node asks that node alone for what is published.
 */
final class PublicationClients extends PatientClients {
  private final PublishedNights nights;
  private final List<String> numbers = new CopyOnWriteArrayList<>();
  private final CopyOnWriteArrayList<String> entityIds = new CopyOnWriteArrayList<>();
  private int night;

  /** Starts the clients. */
  PublicationClients(Http http, Writes writes, History history, String prefix) {
    super(http, writes, history, "published-" + prefix);
    nights = new PublishedNights(history.setup.seed());
    repeat(3000, this::publishNight);
    repeat(12_000, this::revert);
    for (String address : http.addresses) {
      repeat(600, random -> read(address, random));
    }
  }

  /** Stops the clients, and reads what every publication held. */
  void finish() throws InterruptedException, ExecutionException {
    if (stop()) {
      start(this::revertTwice).get();
    }
    if (!numbers.isEmpty()) {
      start(this::readAll).get();
    }
  }

  /** Gives every run a revert without a number, and the refusal of one. */
  private void revertTwice(SplittableRandom random) throws InterruptedException {
    do {
      publish(runNight(random), random);
    } while (numbers.size() < 2);
    revert("", random);
    revert("", random);
  }

  private void publishNight(SplittableRandom random) throws InterruptedException {
    String job = runNight(random);
    if (random.nextInt(4) == 0) {
      beside(this::revert);
    }
    publish(job, random);
  }

  /** Returns the path of the next night's job, once that has ended. */
  private String runNight(SplittableRandom random) throws InterruptedException {
    PublishedNights.Night next = nights.night(night);
    String load = root + "batches?format=csv&source=s&replace=true&max_shrink=100";
    change(Op.Kind.PREPARE, night, load, next.records(), random);
    String decision = History.JSON.writeValueAsString(next.decision());
    change(Op.Kind.OVERRIDE, night, root + "overrides", decision, random);
    Op run = change(Op.Kind.PREPARE, night, "/v1/jobs", next.jobFile(dataset), random);
    String job = "/v1/jobs/" + run.answered("job");
    insist(
        () -> {
          Op state = get(Op.Kind.PREPARE, anyNode(random), job);
          if (state.ok() && Set.of("queued", "running").contains(state.answered("state"))) {
            state.exit = 3;
          }
          return state;
        });
    return job;
  }

  private void publish(String job, SplittableRandom random) throws InterruptedException {
    numbers.add(
        change(Op.Kind.PUBLISH, night++, job + "/publish", "", random).answered("publication"));
    if (random.nextBoolean()) {
      history.add(http.delete(Op.of(Op.Kind.PREPARE, ""), job));
    }
  }

  private void revert(SplittableRandom random) throws InterruptedException {
    if (numbers.size() >= 2) {
      Thread.sleep(random.nextInt(300));
      if (random.nextInt(3) == 0) {
        revert("", random);
      } else {
        boolean done = false;
        while (!done) {
          done = revert(latest(random), random);
        }
      }
    }
  }

  /** The number may be empty. Returns false after a refusal, which the checker judges. */
  private boolean revert(String number, SplittableRandom random) throws InterruptedException {
    String path = root + "revert" + (number.isEmpty() ? "" : "?publication=" + number);
    Op op = outcome(sending(Op.Kind.REVERT, 0, path, "", random));
    op.about = number;
    if (op.isRefusedRevert()) {
      history.add(op);
      return false;
    }
    numbers.add(record(op).answered("publication"));
    return true;
  }

  private String latest(SplittableRandom random) throws InterruptedException {
    Op list = insist(() -> get(Op.Kind.PREPARE, anyNode(random), root + "publications"));
    return History.JSON.readTree(list.answer).findValuesAsString("publication").getLast();
  }

  private void read(String address, SplittableRandom random) {
    if (numbers.isEmpty()) {
      return;
    }
    switch (random.nextInt(10)) {
      case 0 -> history.add(get(Op.Kind.PUBLISHED, address, root + "published"));
      case 1 -> history.add(changes(address, Catalog.pick(numbers, random)));
      case 2 -> history.add(get(Op.Kind.OVERRIDES, address, root + "overrides"));
      default -> {
        boolean byRecord = entityIds.isEmpty() || random.nextInt(3) > 0;
        String id = byRecord ? PublishedNights.someId(random) : Catalog.pick(entityIds, random);
        Op op =
            get(Op.Kind.ENTITY, address, root + (byRecord ? "entity?record=" : "entity?id=") + id);
        op.records = byRecord ? List.of(id) : List.of();
        op.about = id;
        if (history.add(op).ok()) {
          entityIds.addIfAbsent(op.answered("entity_id"));
        }
      }
    }
  }

  private void readAll(SplittableRandom random) throws InterruptedException {
    Supplier<String> node = () -> anyNode(random);
    insist(() -> get(Op.Kind.PUBLISHED, node.get(), root + "published"));
    insist(() -> get(Op.Kind.OVERRIDES, node.get(), root + "overrides"));
    for (String number : numbers) {
      insist(() -> changes(node.get(), number));
    }
    insist(() -> get(Op.Kind.PUBLICATIONS, node.get(), root + "publications"));
  }

  private Op changes(String address, String since) {
    Op op = get(Op.Kind.CHANGES, address, root + "changes?since=" + since);
    op.about = since;
    return op;
  }
}

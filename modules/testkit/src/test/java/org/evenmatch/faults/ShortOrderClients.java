package org.evenmatch.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Takes one new data set after another through the start and the end of an order. Most take over
 * old ids, are halted by their churn, and go on. The others are dropped during their first round.
 */
final class ShortOrderClients extends PatientClients {
  private final Commands commands;
  private final Path folder;
  private int count;
  private String name = "";

  ShortOrderClients(
      Http http, Writes writes, History history, Commands commands, Path scratch, String prefix)
      throws IOException {
    super(http, writes, history, "short-" + prefix);
    this.commands = commands;
    folder = Files.createDirectories(scratch.resolve("orders"));
    repeat(2000, this::playOne);
  }

  private void playOne(SplittableRandom random) throws InterruptedException {
    name = dataset + "-" + ++count;
    load(0, ShortOrders.RECORDS, random);
    if (count % 3 == 0) {
      dropDuringTheFirstRound(random);
      return;
    }
    String job = file("job.yaml", ShortOrders.jobFile(name));
    run(
        ShortOrders.Step.FOLLOW_WITH_IDS,
        "follow",
        job,
        "--ids",
        file("old.csv", ShortOrders.oldIds()));
    read(ShortOrders.Step.PUBLISHED, 0, "published", random);
    read(ShortOrders.Step.OLD_IDS, 0, "old-ids", random);
    read(ShortOrders.Step.FORWARDED_ID, 0, "entity?id=forwarded0", random);
    read(ShortOrders.Step.UNKNOWN_ID, 0, "entity?id=unknown0", random);
    read(ShortOrders.Step.UNKNOWN_SOURCE, 0, "changes?since=0&source=nobody", random);
    delete(ShortOrders.Step.COMMAND, 0);
    read(ShortOrders.Step.PUBLISHED, 1, "published?source=s", random);
    // The count of the churn and the halt must each outlast a leader.
    Thread.sleep(random.nextInt(6000));
    delete(ShortOrders.Step.HALTING_DELETION, 1);
    Thread.sleep(random.nextInt(6000));
    delete(ShortOrders.Step.REFUSED_DELETION, 2);
    read(ShortOrders.Step.HALTED, 0, "follow", random);
    read(ShortOrders.Step.LIVE, 2, "records", random);
    read(ShortOrders.Step.PUBLISHED, 1, "published", random);
    boolean mended = random.nextBoolean();
    if (mended) {
      load(ShortOrders.CUT, 2 * ShortOrders.CUT, random);
    }
    run(ShortOrders.Step.COMMAND, "follow", job, "--max-churn=" + (mended ? 5 : 100));
    read(ShortOrders.Step.PUBLISHED, mended ? 1 : 2, "published", random);
  }

  private void dropDuringTheFirstRound(SplittableRandom random) throws InterruptedException {
    change(Op.Kind.PREPARE, 0, "/v1/follow", ShortOrders.jobFile(name), random);
    Thread.sleep(random.nextInt(1500));
    drop("dataset");
    boolean published = false;
    for (int pause : List.of(0, 5000)) {
      Thread.sleep(pause);
      Op list = read(ShortOrders.Step.PUBLICATIONS, 0, "publications", random);
      published = list.answer.contains("\"publication\"");
      read(ShortOrders.Step.ENDED, 0, "follow", random);
    }
    // A publication outlasts its data set, and no list of data sets would lead to it.
    if (published) {
      drop("publications");
    }
  }

  private void drop(String what) throws InterruptedException {
    List<String> arguments = List.of("drop", what, name);
    Op drop = patiently(() -> commands.print(Op.of(Op.Kind.PREPARE, ""), arguments, 0));
    if (!(drop.retaken && drop.exit == 2 && drop.message.contains(name))) {
      record(drop);
    }
  }

  private void load(int from, int to, SplittableRandom random) throws InterruptedException {
    String path = "/v1/datasets/" + name + "/batches?format=csv&source=s";
    change(Op.Kind.PREPARE, 0, path, ShortOrders.records(from, to), random);
  }

  private void delete(ShortOrders.Step step, int cut) throws InterruptedException {
    run(
        step,
        "delete",
        name,
        file("ids.txt", ShortOrders.cut(cut)),
        "--source=s",
        "--published",
        Commands.PATIENT);
  }

  private void run(ShortOrders.Step step, String... arguments) throws InterruptedException {
    note(
        step,
        0,
        patiently(() -> commands.print(Op.of(Op.Kind.ORDER_STEP, ""), List.of(arguments), 0)));
  }

  private Op read(ShortOrders.Step step, int cuts, String request, SplittableRandom random)
      throws InterruptedException {
    String path = "/v1/datasets/" + name + "/" + request;
    return note(step, cuts, patiently(() -> get(Op.Kind.ORDER_STEP, anyNode(random), path)));
  }

  private Op patiently(Supplier<Op> attempt) throws InterruptedException {
    var attempts = new AtomicInteger();
    Op op =
        outcome(
            () -> {
              attempts.incrementAndGet();
              return attempt.get();
            });
    if (op.exit == 3 || op.exit == Op.HUNG) {
      throw new CancellationException(op.toString());
    }
    op.retaken = attempts.get() > 1;
    return op;
  }

  private Op note(ShortOrders.Step step, int cuts, Op op) {
    op.about = step.name();
    op.dataset = name;
    op.batch = cuts;
    return history.add(op);
  }

  private String file(String file, String content) {
    try {
      return Files.writeString(folder.resolve(file), content).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package org.evenmatch.faults;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * The clients of a followed data set. A writer for each series of the {@link FollowedChanges} often
 * waits until its change is published. An operator replaces the rules, and sometimes reverts first.
 * One reader takes the changes of each publication, and a reader for each node asks that node
 * alone.
 */
final class FollowClients extends OrderClients {
  private final FollowedChanges changes;

  /** When the latest revert began, and when an order ran again. */
  private volatile long endsAt;

  private volatile long resumedAt;

  FollowClients(Http http, Writes writes, History history, String prefix) {
    super(http, writes, history, "followed-" + prefix);
    changes = new FollowedChanges(history.setup.seed());
    beside(this::begin);
  }

  private void begin(SplittableRandom random) throws InterruptedException {
    for (String source : FollowedChanges.SOURCES) {
      FollowedChanges.Change first = changes.change(source, 0);
      send(source, 0, first.path(), first.content(), random);
    }
    follow(FollowedChanges::jobFile, random);
    for (String source : FollowedChanges.SOURCES) {
      write(source, 1200, number -> changes.change(source, number));
    }
    write(
        FollowedChanges.DECIDER,
        4000,
        number -> new FollowedChanges.Change("overrides", changes.decision(number), null));
    repeat(30_000, this::operate);
    repeat(500, this::recordPublications);
    for (String address : http.addresses) {
      repeat(800, own -> history.add(readSomething(address, own)));
    }
  }

  private void write(String series, int longestPause, IntFunction<FollowedChanges.Change> change) {
    var count = new AtomicInteger();
    repeat(
        longestPause,
        random -> {
          int number = count.incrementAndGet();
          FollowedChanges.Change next = change.apply(number);
          send(series, number, next.path(), next.content(), random);
          if (random.nextInt(3) == 0) {
            awaitPublished(random);
          }
        });
  }

  private void operate(SplittableRandom random) throws InterruptedException {
    if (random.nextInt(3) == 0) {
      endsAt = History.now();
      long to = somePublication(random);
      Op op = outcome(sending(Op.Kind.REVERT_TO, 0, root + "revert?to=" + to, "", random));
      op.about = Long.toString(to);
      saw(Long.parseLong(record(op).answered("publication")));
    }
    follow(FollowedChanges::jobFile, random);
    if (endsAt > resumedAt) {
      resumedAt = History.now();
    }
  }

  @Override
  boolean mayLackAnOrder(long since) {
    return endsAt > resumedAt || resumedAt >= since;
  }

  private Op readSomething(String address, SplittableRandom random) {
    FollowedChanges.Keys keys = FollowedChanges.someKeys(random);
    long since = somePublication(random);
    long older = random.nextInt(3) == 0 ? somePublication(random) : 0;
    String at = older == 0 ? "" : "&publication=" + Math.max(since, older);
    return switch (random.nextInt(20)) {
      case 0 -> read(address, "published?format=csv" + at);
      case 1 -> read(address, "merged?format=csv&since=" + since + at);
      case 2, 3, 4 -> read(address, "changes?since=" + since + at);
      case 5, 6, 7, 8 -> read(address, "find?where=a=" + keys.a() + at);
      case 9, 10, 11, 12, 13 -> match(address, keys, at);
      default -> {
        Op op = read(address, "entity?record=" + FollowedChanges.someId(random));
        // The checker judges whether the record was absent.
        op.exit = op.namesNoEntity() ? 0 : op.exit;
        yield op;
      }
    };
  }
}

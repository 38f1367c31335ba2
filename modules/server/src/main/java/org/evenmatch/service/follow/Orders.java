package org.evenmatch.service.follow;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.PublishingRules;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.OrderTable;
import org.evenmatch.metadata.order.ListOrders;
import org.evenmatch.metadata.order.PlaceOrStop;
import org.evenmatch.rpc.Operation;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.service.load.Caller;
import org.evenmatch.service.load.OldIdUploads;
import org.jspecify.annotations.Nullable;

/** Places, ends and watches standing orders, from any node. */
public final class Orders {
  public static final double KEEP_DAYS = 90;

  /** Asks the leader to answer once a {@link Wait} is over, or the time is up. */
  static final Operation<Wait, Boolean> AWAIT =
      new Operation<>("order.await", Wait.class, Boolean.class);

  /** Short, so that a paused leader holds up no waiter for long. */
  private static final Duration POLL = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A wait for the first publication of some rules, or else for that of a change. */
  record Wait(String dataset, @Nullable Long rules, long change, long millis) {
    ListOrders query() {
      return new ListOrders(dataset, rules);
    }

    boolean isOver(ListOrders.Answer now) {
      return rules != null
          ? now.outcome() != null
          : now.orders().stream()
              .allMatch(order -> order.published() >= change || order.halted() != null);
    }
  }

  /** Rules that have been placed. */
  public record Placed(String dataset, long order) {}

  private final Cluster cluster;
  private final Jobs jobs;

  public Orders(Cluster cluster, Jobs jobs) {
    this.cluster = cluster;
    this.jobs = jobs;
  }

  /** Returns at once. The rules take over with their first publication. */
  public Placed place(
      String jobFile, double maxChurn, double keepDays, @Nullable String oldIds, Caller caller) {
    PublishingRules.checkMaxChurn(maxChurn);
    if (!(keepDays > 0 && Double.isFinite(keepDays))) {
      throw Failure.badInput("--keep is a number of days above 0");
    }
    String dataset = JobFile.parse(jobFile).dataset();
    long fingerprint = caller.fingerprint().with(jobFile.getBytes(StandardCharsets.UTF_8));
    PlaceOrStop place =
        new PlaceOrStop(
            dataset,
            Publisher.scope(dataset),
            caller.key(),
            fingerprint,
            jobFile,
            maxChurn,
            keepDays,
            oldIds);
    // A repeat gets its answer even if the data set no longer fits the file.
    if (!cluster.metadata().query(new PlaceOrStop.IsKnown(place))) {
      jobs.check(jobFile).model().requireWeights();
      if (oldIds != null) {
        var _ = OldIdUploads.find(cluster.metadata(), dataset, oldIds);
      }
    }
    return new Placed(dataset, submit(place, caller));
  }

  public void stop(String dataset, Caller caller) {
    NameRules.checkBatch(dataset, null);
    submit(
        new PlaceOrStop(dataset, Publisher.scope(dataset), caller.key(), 0, null, 0, 0, null),
        caller);
  }

  public List<ListOrders.Status> list() {
    return cluster.metadata().query(new ListOrders(null, null)).orders();
  }

  /** Throws NOT_FOUND if the data set is not followed. */
  public ListOrders.Status status(String dataset) {
    return only(dataset, cluster.metadata().query(new ListOrders(dataset, null)));
  }

  /** The same, once the change at a position is published, the order halts or the time is up. */
  public ListOrders.Status awaitChange(String dataset, long change, Duration limit) {
    return only(dataset, await(dataset, null, change, limit));
  }

  /** The first publication of some rules, if it comes in time. Throws if there will be none. */
  public OptionalLong awaitRules(String dataset, long rules, Duration limit) {
    OrderTable.Outcome outcome = await(dataset, rules, 0, limit).outcome();
    if (outcome != null && outcome.kind() != null) {
      throw new Failure(outcome.kind(), Objects.requireNonNull(outcome.reason()));
    }
    return outcome == null ? OptionalLong.empty() : OptionalLong.of(outcome.publication());
  }

  private ListOrders.Answer await(
      String dataset, @Nullable Long rules, long change, Duration limit) {
    long start = System.nanoTime();
    while (true) {
      long left = limit.minus(Threads.since(start)).toMillis();
      Wait wait = new Wait(dataset, rules, change, Math.min(left, POLL.toMillis()));
      if (left > 0) {
        var _ = cluster.callLeader(AWAIT, wait, TIMEOUT);
      }
      // Only this read is linearizable.
      ListOrders.Answer now = cluster.metadata().query(wait.query());
      if (left <= 0 || wait.isOver(now)) {
        return now;
      }
    }
  }

  private long submit(PlaceOrStop change, Caller caller) {
    PlaceOrStop.Answer answer = caller.submit(cluster.metadata(), change.scope(), null, change);
    if (answer.refusal() != null) {
      throw Failure.notFound(answer.refusal());
    }
    return answer.rules();
  }

  private static ListOrders.Status only(String dataset, ListOrders.Answer answer) {
    return answer.orders().stream()
        .findAny()
        .orElseThrow(() -> Failure.notFound(dataset + " is not followed"));
  }
}

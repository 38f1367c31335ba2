package org.evenmatch.service.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.PositionHistory;
import org.evenmatch.membership.PositionHistory.Reached;
import org.evenmatch.metadata.DatasetPosition;
import org.evenmatch.rpc.LastExchange;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/**
 * The position of the data sets now, and at a moment in the past. The latter stands in for the
 * position that a client did not send. Only durations pass between nodes, so their clocks need not
 * agree, and every delay leads to an older position, which is as safe.
 */
public final class DatasetPositions {
  private record Earlier(List<Reached> positions) {}

  private static final Operation<Long, Earlier> EARLIER =
      new Operation<>("dataset.earlier-positions", Long.class, Earlier.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int TRIES = 8;

  private final Cluster cluster;
  private final PositionHistory seen = new PositionHistory();

  private final AtomicReference<@Nullable Leadership> leading = new AtomicReference<>();

  DatasetPositions(Cluster cluster, Rpc rpc) {
    this.cluster = cluster;
    rpc.serve(EARLIER, this::earlier);
    cluster.whileLeading("positions", this::lead);
  }

  private void lead(Leadership term) {
    leading.set(term);
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      leading.compareAndSet(term, null);
    }
  }

  /** The number of the latest change to any data set. */
  public long now() {
    long position = cluster.metadata().query(new DatasetPosition());
    seen.note(position);
    return position;
  }

  /** Learns of a change before its client does, so that it does not overtake that client's next. */
  public void catchUp() {
    try {
      now();
    } catch (Failure _) {
      // The change stands, and the leader knows of it too.
    }
  }

  /** A position that the data sets had reached by then, and all but always the latest such. */
  public long at(LastExchange moment) {
    long best = 0;
    for (int tries = 0; tries < TRIES; tries++) {
      List<Reached> known = cluster.callLeader(EARLIER, moment.age(), TIMEOUT).positions();
      // The leader may have looked at any time during the call, so only the older ones are certain.
      long age = moment.age();
      long possible = latest(known, 0);
      long here = Math.min(possible, latest(seen.before(age), age));
      best = Math.max(best, Math.max(here, latest(known, age)));
      if (best >= possible) {
        break;
      }
    }
    return best;
  }

  private static long latest(List<Reached> newestFirst, long ago) {
    return newestFirst.stream()
        .filter(each -> each.ago() >= ago)
        .mapToLong(Reached::position)
        .findFirst()
        .orElse(0);
  }

  private Earlier earlier(long ago) {
    Leadership term = leading.get();
    if (term == null) {
      throw Failure.notNow("this node does not lead");
    }
    return new Earlier(term.positions().before(ago));
  }
}

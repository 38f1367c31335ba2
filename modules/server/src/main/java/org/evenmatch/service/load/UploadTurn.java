package org.evenmatch.service.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.rpc.Operation;
import org.jspecify.annotations.Nullable;

/** A staged batch's dealings with the leader's {@link ChangeTurns}, while a node confirms it. */
final class UploadTurn implements AutoCloseable {
  /**
   * Shows that a change is still wanted, and renews its turn if it has one.
   *
   * @param from gives it one. The leader raises this to just after the upload's beginning.
   */
  record Request(ChangeTurns.Change change, @Nullable Long from, boolean ends) {}

  record Answer(boolean waits, boolean hasTurn) {}

  static final Operation<Request, Answer> TURN =
      new Operation<>("dataset.turn", Request.class, Answer.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration GLANCE = Duration.ofMillis(100);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private final Cluster cluster;
  private final ChangeTurns.Change change;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private boolean hasTurn;
  private boolean keeps;
  private boolean renewing;

  UploadTurn(Cluster cluster, StagedBatch staged) {
    this(
        cluster,
        new ChangeTurns.Change(
            staged.upload().id(), staged.upload().dataset(), staged.batch().source()));
  }

  UploadTurn(Cluster cluster, ChangeTurns.Change change) {
    this.cluster = cluster;
    this.change = change;
  }

  /**
   * Waits for the turns of older changes.
   *
   * @param insists whether all later changes should then wait for this one
   */
  void await(boolean insists) {
    long start = System.nanoTime();
    while (true) {
      Answer answer = ask(insists ? Long.valueOf(0) : null, false);
      hasTurn |= answer.hasTurn();
      if (!renewing) {
        renewing = true;
        Thread.startVirtualThread(this::renew);
      }
      if (!answer.waits() || Threads.passed(LONGEST_WAIT, start)) {
        return;
      }
      Threads.sleep(GLANCE);
    }
  }

  /** Keeps its client's next confirmation, at this position, from being overtaken. */
  void keepFrom(long position) {
    keeps = true;
    var _ = ask(position, false);
  }

  /**
   * Waits for the turns of uploads, for a change that is no upload. One that has a turn from an
   * earlier attempt goes first, as those may wait for it.
   */
  void giveWay() {
    long start = System.nanoTime();
    while (true) {
      Answer answer = ask(null, false);
      hasTurn = answer.hasTurn();
      if (hasTurn || !answer.waits() || Threads.passed(LONGEST_WAIT, start)) {
        return;
      }
      Threads.sleep(GLANCE);
    }
  }

  private void renew() {
    while (!Threads.await(closed, ChangeTurns.LEASE.dividedBy(4))) {
      var _ = ask(null, false);
    }
  }

  private Answer ask(@Nullable Long from, boolean ends) {
    try {
      return cluster.callLeader(TURN, new Request(change, from, ends), TIMEOUT);
    } catch (Failure _) {
      // The log's own calls report a lost leader.
      return new Answer(false, false);
    }
  }

  @Override
  public void close() {
    closed.complete(true);
    if (hasTurn && !keeps) {
      var _ = ask(null, true);
    }
  }
}

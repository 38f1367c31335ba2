package org.evenmatch.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Threads;

/**
 * Cuts the links between replicas, and loses, delays and repeats their requests. It acts where
 * Ratis has received a request and has not looked at it yet.
 */
final class FaultyLinks {
  /** The chance of each mishap, for a request on a link that is not cut. */
  record Rates(double loss, double lostReply, double delay, double repeat) {
    static final Rates NONE = new Rates(0, 0, 0, 0);
  }

  private record Receiver(FaultyLinks links, RaftReplica replica) {}

  private static final Map<String, Receiver> RECEIVERS = new ConcurrentHashMap<>();
  private static final ScopedValue<Boolean> REPEATING = ScopedValue.newInstance();

  /** How long every request for a vote in this JVM takes, whether or not it is connected. */
  static volatile Duration voteDelay = Duration.ZERO;

  static {
    for (String call : List.of("requestVote", "appendEntries", "installSnapshot")) {
      CodeInjectionForTesting.put("RaftServerImpl." + call, FaultyLinks::intercept);
    }
  }

  private final Random random;
  private final Executor background;
  private final BiConsumer<RaftReplica, AppendEntriesRequestProto> onAcknowledged;
  private volatile BiPredicate<String, String> open = (_, _) -> true;
  private volatile Rates rates = Rates.NONE;

  /** Tells {@code onAcknowledged} of every repeat whose entries are acknowledged. */
  FaultyLinks(
      long seed,
      Executor background,
      BiConsumer<RaftReplica, AppendEntriesRequestProto> onAcknowledged) {
    this.random = new Random(seed);
    this.background = background;
    this.onAcknowledged = onAcknowledged;
  }

  /** The replica's id must be unique in this JVM. */
  void connect(RaftReplica replica) {
    RECEIVERS.put(replica.name().id(), new Receiver(this, replica));
  }

  void disconnectAll() {
    RECEIVERS.values().removeIf(receiver -> receiver.links == this);
  }

  /** Takes whether requests pass from one id to another. */
  void open(BiPredicate<String, String> open) {
    this.open = open;
  }

  void rates(Rates rates) {
    this.rates = rates;
  }

  private static boolean intercept(Object to, Object from, Object... arguments) {
    if (arguments[arguments.length - 1] instanceof TermIndex && !voteDelay.isZero()) {
      Threads.sleep(voteDelay);
    }
    Receiver receiver = RECEIVERS.get(to.toString());
    if (receiver != null && !REPEATING.isBound()) {
      receiver.links.pass(from.toString(), receiver.replica, arguments[arguments.length - 1]);
    }
    return true;
  }

  private void pass(String from, RaftReplica to, Object request) {
    Rates now = rates;
    if (!open.test(from, to.name().id()) || happens(now.loss)) {
      throw Failure.notNow("the request is lost");
    }
    if (happens(now.repeat)) {
      repeat(to, request, random.nextBoolean() ? random.nextInt(5) : random.nextInt(1500));
    }
    if (happens(now.delay)) {
      Threads.sleep(Duration.ofMillis(random.nextInt(150)));
    }
    if (happens(now.lostReply)) {
      repeat(to, request, 0);
      throw Failure.notNow("the reply is lost");
    }
  }

  private boolean happens(double chance) {
    return random.nextDouble() < chance;
  }

  private void repeat(RaftReplica to, Object request, int afterMillis) {
    background.execute(
        () -> {
          Threads.sleep(Duration.ofMillis(afterMillis));
          ScopedValue.where(REPEATING, true).run(() -> deliver(to, request));
        });
  }

  private void deliver(RaftReplica to, Object request) {
    RaftServer server = to.division().getRaftServer();
    try {
      if (request instanceof InstallSnapshotRequestProto piece) {
        server.installSnapshot(piece);
      } else if (request instanceof AppendEntriesRequestProto append) {
        CompletableFuture<?> _ =
            server
                .appendEntriesAsync(append)
                .thenAcceptAsync(
                    reply -> {
                      if (reply.getResult() == AppendResult.SUCCESS && !reply.getIsHearbeat()) {
                        onAcknowledged.accept(to, append);
                      }
                    },
                    background);
      }
    } catch (IOException | RuntimeException _) {
      // A late request may be refused.
    }
  }
}

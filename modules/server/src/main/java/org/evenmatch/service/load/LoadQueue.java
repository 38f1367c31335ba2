package org.evenmatch.service.load;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.service.load.SmallLoad.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * The small loads that wait at the leader, for one term. All that came while a group was saved form
 * the next group. See journal/small-loads.md.
 *
 * <p>A load <i>begins</i> when it arrives here. An overtaken one stays in memory with that position
 * until its client confirms it, and then goes before those that began later.
 */
final class LoadQueue {
  /** {@code source} is that of the caller's credential, if it has one. */
  record Confirmation(String dataset, String upload, long position, @Nullable String source) {}

  static final Operation<SmallLoad, Outcome> ADD =
      new Operation<>("dataset.small-load", SmallLoad.class, Outcome.class);
  static final Operation<Confirmation, Outcome> CONFIRM =
      new Operation<>("dataset.confirm-small-load", Confirmation.class, Outcome.class);

  private static final int GROUP_LOADS = 512;
  private static final int GROUP_BYTES = 4 << 20;
  private static final int QUEUED_LOADS = 4 * GROUP_LOADS;

  /** Once a load has waited so long, newcomers must fit the next group, or they would time out. */
  private static final Duration LATE = Duration.ofSeconds(5);

  /** A load that so many groups have left out is loaded alone. */
  private static final int MOST_GROUPS = 8;

  /** From then on, later loads of its source wait for a load's client. */
  private static final int OFTEN_OVERTAKEN = 3;

  private static final long GLANCE_MILLIS = 5;
  private static final Duration IDLE = Duration.ofSeconds(1);

  /** One load, from its arrival to its receipt. */
  static final class Ticket {
    final long began;
    SmallLoad load;
    private final int bytes;
    private CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private int groups;
    private int overtaken;
    private long askedAt = System.nanoTime();
    private long answeredAt;

    /** How long its client took to confirm it last time. */
    private long roundTrip;

    Ticket(SmallLoad load, long began) {
      this.load = load;
      this.began = began;
      bytes = load.bytes();
    }

    /** Loads with the same one concern each other. */
    String lane() {
      return load.dataset() + "/" + Objects.toString(load.source(), "");
    }
  }

  private final Leadership leadership;
  private final long mostBytes;
  private final Cache<String, Ticket> waiting;
  private final List<Ticket> queue = new ArrayList<>();
  private final ChangeTurns turns = new ChangeTurns();
  private final LoadPace pace = new LoadPace(System.nanoTime());
  private long queuedBytes;
  private boolean ended;

  private LoadQueue(Leadership leadership, long mostBytes) {
    this.leadership = leadership;
    this.mostBytes = mostBytes;
    waiting =
        Caffeine.newBuilder()
            .maximumWeight(mostBytes)
            .weigher((String _, Ticket ticket) -> ticket.bytes)
            .expireAfterWrite(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build();
  }

  /**
   * Serves a queue whenever this node leads.
   *
   * @param confirming hears of each upload that a node asks about
   */
  static void serve(
      Cluster cluster,
      Rpc rpc,
      Function<Leadership, GroupCommitter> committers,
      Consumer<String> confirming) {
    AtomicReference<Optional<LoadQueue>> current = new AtomicReference<>(Optional.empty());

    rpc.serveAsync(
        ADD, load -> current.get().map(queue -> queue.add(load)).orElseThrow(LoadQueue::deposed));
    rpc.serveAsync(
        CONFIRM,
        asked -> current.get().map(queue -> queue.confirm(asked)).orElseThrow(LoadQueue::deposed));
    rpc.serve(
        UploadTurn.TURN,
        asked ->
            current
                .get()
                .map(queue -> queue.turn(asked, confirming))
                .orElse(new UploadTurn.Answer(false, false)));
    cluster.whileLeading(
        "small-loads",
        leadership -> {
          LoadQueue queue = new LoadQueue(leadership, Runtime.getRuntime().maxMemory() / 64);
          Optional<LoadQueue> own = Optional.of(queue);
          current.set(own);
          try (GroupCommitter committer = committers.apply(leadership)) {
            queue.run(committer);
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } finally {
            current.compareAndSet(own, Optional.empty());
            queue.end();
          }
        });
  }

  private UploadTurn.Answer turn(UploadTurn.Request asked, Consumer<String> confirming) {
    ChangeTurns.Change change = asked.change();
    confirming.accept(change.upload());
    long began = leadership.read(state -> state.datasets().startOf(change.upload()));
    if (asked.ends()) {
      turns.end(change.upload());
    } else if (asked.from() != null) {
      turns.give(change, Math.max(asked.from(), began + 1), ChangeTurns.LEASE);
    }
    return new UploadTurn.Answer(turns.holdUp(change, began), turns.renew(change));
  }

  private CompletableFuture<Outcome> add(SmallLoad load) {
    Ticket ticket = new Ticket(load, leadership.read(state -> state.datasets().sequence()));
    synchronized (this) {
      // A source that waits for a turn leaves room for the others.
      int share = turns.holdUp(load.change(), ticket.began) ? 2 : 1;
      return queue.size() >= mostQueued(queue, turns, System.nanoTime()) / share
              || queuedBytes > mostBytes / share
              || !pace.admits(System.nanoTime())
          ? CompletableFuture.completedFuture(Outcome.BUSY)
          : enqueue(ticket);
    }
  }

  /** Loads that wait for a turn do not show that the leader is behind. */
  static int mostQueued(List<Ticket> queue, ChangeTurns turns, long nanoTime) {
    for (Ticket ticket : queue) {
      if (nanoTime - ticket.askedAt <= LATE.toNanos()) {
        break;
      }
      if (!turns.holdUp(ticket.load.change(), ticket.began)) {
        return GROUP_LOADS;
      }
    }
    return QUEUED_LOADS;
  }

  private synchronized CompletableFuture<Outcome> confirm(Confirmation asked) {
    Ticket ticket = waiting.getIfPresent(asked.upload());
    if (ticket == null
        || !ticket.load.dataset().equals(asked.dataset())
        || (asked.source() != null && !asked.source().equals(ticket.load.source()))) {
      return CompletableFuture.completedFuture(Outcome.ALONE);
    }
    waiting.invalidate(asked.upload());
    ticket.load = ticket.load.at(asked.position());
    ticket.askedAt = System.nanoTime();
    ticket.roundTrip = ticket.askedAt - ticket.answeredAt;
    ticket.outcome = new CompletableFuture<>();
    turns.end(asked.upload());
    return enqueue(ticket);
  }

  private synchronized CompletableFuture<Outcome> enqueue(Ticket ticket) {
    if (ended) {
      ticket.outcome.completeExceptionally(deposed());
    } else {
      queue.add(ticket);
      queuedBytes += ticket.bytes;
      notifyAll();
    }
    return ticket.outcome;
  }

  private void run(GroupCommitter committer) throws InterruptedException {
    while (!Thread.currentThread().isInterrupted()) {
      pace.setCrowded(leadership.read(LoadPace::isCrowded));
      List<Ticket> group = nextGroup();
      if (group.isEmpty()) {
        committer.rest();
        continue;
      }
      Map<Ticket, Outcome> outcomes = new HashMap<>();
      try {
        committer.commit(group, outcomes);
      } catch (Failure failure) {
        if (failure.kind() == Failure.Kind.NOT_NOW) {
          // Their nodes send them again, and their keys tell whether this group has saved them.
          group.forEach(ticket -> ticket.outcome.completeExceptionally(failure));
          group = List.of();
        }
        group.forEach(ticket -> outcomes.putIfAbsent(ticket, Outcome.ALONE));
      } finally {
        Set<String> stopped = new HashSet<>();
        for (Ticket ticket : group) {
          Outcome outcome = outcomes.get(ticket);
          // Those behind the first that was left out have not been tried.
          ticket.groups += outcome == null && stopped.add(ticket.lane()) ? 1 : 0;
          settle(ticket, outcome);
        }
      }
    }
  }

  /** A load without an outcome joins the next group. */
  private void settle(Ticket ticket, @Nullable Outcome outcome) {
    CompletableFuture<Outcome> answer;
    synchronized (this) {
      answer = ticket.outcome;
      if (outcome == null && ticket.groups < MOST_GROUPS) {
        var _ = enqueue(ticket);
        return;
      }
      if (outcome != null && outcome.overtakenAt() != null) {
        ticket.answeredAt = System.nanoTime();
        waiting.put(ticket.load.id(), ticket);
        if (++ticket.overtaken >= OFTEN_OVERTAKEN) {
          long lease = Math.min(2 * ticket.roundTrip, ChangeTurns.LEASE.toNanos());
          turns.give(ticket.load.change(), outcome.overtakenAt(), Duration.ofNanos(lease));
        }
      }
    }
    Thread.startVirtualThread(() -> answer.complete(outcome == null ? Outcome.ALONE : outcome));
  }

  /** Waits for loads, and returns none if there has been none for a while. */
  private synchronized List<Ticket> nextGroup() throws InterruptedException {
    long start = System.nanoTime();
    while (queue.isEmpty() && !Threads.passed(IDLE, start)) {
      wait(IDLE.toMillis());
    }
    List<Ticket> group = take();
    while (group.isEmpty() && !queue.isEmpty()) {
      wait(GLANCE_MILLIS);
      group = take();
    }
    return group;
  }

  /** Takes the loads that began first, and fit one {@code ConfirmGroup}. */
  private List<Ticket> take() {

    queue.sort(Comparator.comparingLong(ticket -> ticket.began));
    List<Ticket> group = new ArrayList<>();
    Map<String, Boolean> sourced = new HashMap<>();
    Set<String> keys = new HashSet<>();
    long bytes = 0;
    for (Ticket ticket : queue) {
      SmallLoad load = ticket.load;

      boolean hasSource = load.source() != null;
      if (group.size() < GROUP_LOADS
          && bytes < GROUP_BYTES
          && !turns.holdUp(load.change(), ticket.began)
          && sourced.computeIfAbsent(load.dataset(), _ -> hasSource) == hasSource
          && keys.add(load.dataset() + "/" + load.staged().upload().key())) {
        group.add(ticket);
        bytes += ticket.bytes;
      }
    }
    queue.removeAll(new HashSet<>(group));
    queuedBytes -= bytes;
    return group;
  }

  private static Failure deposed() {
    return Failure.notNow("this node does not lead");
  }

  private synchronized void end() {
    ended = true;
    queue.forEach(ticket -> ticket.outcome.completeExceptionally(deposed()));
    queue.clear();
  }
}

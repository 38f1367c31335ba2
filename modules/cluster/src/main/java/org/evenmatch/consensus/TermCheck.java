package org.evenmatch.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Shows without a log entry that a leader has no successor, as Raft's read index does.
 *
 * <p>A round begins after its readers came, and finds the list of voters committed with no later
 * one in the log. A first successor would have that list, and so the votes of a majority of it. A
 * voter's term never falls, and no log is run twice. So if a majority is still in the leader's
 * term, no successor had been elected when the round began. A new generation stops its voters
 * first. Clocks only pace the rounds.
 */
final class TermCheck {
  /** The term of the server that votes on a log, or 0 if none does. */
  static final Operation<LogName, Long> TERM =
      new Operation<>("seat.term", LogName.class, Long.class);

  /** Rounds begin at least so far apart, so that busy readers share them. */
  private static final Duration LEAST_GAP = Duration.ofMillis(1);

  /**
   * The leader of a large cluster has less time to spare: 1,000 members get 100 rounds a second.
   */
  private static final Duration GAP_PER_MEMBER = Duration.ofNanos(10_000);

  private static final Duration LONGEST_GAP = Duration.ofMillis(20);

  /** After so many gaps, a round also asks the voters beside the last majority. */
  private static final int PATIENCE = 5;

  /** For a round, and for each of its calls. */
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final long term;
  private final IntSupplier members;
  private final Supplier<Optional<Voters>> settledVoters;
  private final ToLongFunction<Voter> termOf;

  private final Map<Voter, Line> lines = new ConcurrentHashMap<>();

  /** The last round's majority. The other voters are asked only if it is slow. */
  private volatile Set<Voter> quickest = Set.of();

  private @Nullable CompletableFuture<Boolean> next;
  private long lastStart = System.nanoTime() - LONGEST_GAP.toNanos();

  TermCheck(
      long term,
      IntSupplier members,
      Supplier<Optional<Voters>> settledVoters,
      ToLongFunction<Voter> termOf) {
    this.term = term;
    this.members = members;
    this.settledVoters = settledVoters;
    this.termOf = termOf;
  }

  /** True if no later leader had been elected before this call. False says nothing. */
  boolean passes() {
    CompletableFuture<Boolean> round = join();
    return Threads.await(round, TIMEOUT) && round.resultNow();
  }

  private synchronized CompletableFuture<Boolean> join() {
    if (next == null) {
      CompletableFuture<Boolean> round = new CompletableFuture<>();
      Duration pause = gap().minus(Threads.since(lastStart));
      Thread.startVirtualThread(() -> run(round, pause));
      next = round;
    }
    return next;
  }

  private Duration gap() {
    long nanos = GAP_PER_MEMBER.toNanos() * members.getAsInt();
    return Duration.ofNanos(Math.clamp(nanos, LEAST_GAP.toNanos(), LONGEST_GAP.toNanos()));
  }

  private void run(CompletableFuture<Boolean> round, Duration pause) {
    Threads.sleep(pause);
    synchronized (this) {
      next = null;
      lastStart = System.nanoTime();
    }
    try {
      List<Voter> voters = settledVoters.get().orElse(Voters.NONE).current();
      lines.keySet().retainAll(voters);
      Set<Voter> agreed = new HashSet<>();
      Consumer<Voter> count =
          voter -> {
            synchronized (agreed) {
              if (agreed.add(voter) && agreed.size() == Voters.majority(voters)) {
                quickest = Set.copyOf(agreed);
                round.complete(true);
              }
            }
          };
      Predicate<Voter> first = quickest::contains;
      voters.stream().filter(first).forEach(voter -> ask(voter, round, count));
      if (!voters.isEmpty() && !Threads.await(round, gap().multipliedBy(PATIENCE))) {
        voters.stream().filter(first.negate()).forEach(voter -> ask(voter, round, count));
        Threads.await(round, TIMEOUT);
      }
    } finally {
      round.complete(false);
    }
  }

  private void ask(Voter voter, Future<?> round, Consumer<Voter> ifInTerm) {
    lines
        .computeIfAbsent(voter, _ -> new Line(() -> termOf.applyAsLong(voter) == term))
        .ask(round, () -> ifInTerm.accept(voter));
  }

  /**
   * A voter gets one call at a time, so that a paused voter takes one connection. A call answers
   * all rounds that asked before it was sent, so a round waits for at most two.
   */
  static final class Line {
    private record Question(Future<?> round, Runnable ifInTerm) {}

    private final BooleanSupplier isInTerm;
    private final Semaphore turn = new Semaphore(1);
    private final BlockingQueue<Question> waiting = new LinkedBlockingQueue<>();

    Line(BooleanSupplier isInTerm) {
      this.isInTerm = isInTerm;
    }

    void ask(Future<?> round, Runnable ifInTerm) {
      waiting.add(new Question(round, ifInTerm));
      Thread.startVirtualThread(this::call);
    }

    private void call() {
      turn.acquireUninterruptibly();
      try {
        List<Question> asked = new ArrayList<>();
        waiting.drainTo(asked);
        asked.removeIf(question -> question.round.isDone());
        if (!asked.isEmpty() && isInTerm.getAsBoolean()) {
          asked.forEach(question -> question.ifInTerm.run());
        }
      } catch (Failure _) {
        // The others may still be a majority.
      } finally {
        turn.release();
      }
    }
  }
}

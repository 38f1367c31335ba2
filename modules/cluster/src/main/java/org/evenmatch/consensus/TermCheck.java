package org.evenmatch.consensus;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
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
  private static final Duration GAP = Duration.ofMillis(5);

  /** For a round, and for each of its calls. */
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final long term;
  private final Supplier<Optional<Voters>> settledVoters;
  private final ToLongFunction<Voter> termOf;

  /** A voter gets one call at a time, so that a paused voter takes one connection. */
  private final Map<Voter, Semaphore> turns = new ConcurrentHashMap<>();

  /** The last round's majority. The other voters are asked only if it is slow. */
  private volatile Set<Voter> quickest = Set.of();

  private @Nullable CompletableFuture<Boolean> next;
  private long lastStart = System.nanoTime() - GAP.toNanos();

  TermCheck(long term, Supplier<Optional<Voters>> settledVoters, ToLongFunction<Voter> termOf) {
    this.term = term;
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
      Duration pause = GAP.minus(Threads.since(lastStart));
      Thread.startVirtualThread(() -> run(round, pause));
      next = round;
    }
    return next;
  }

  private void run(CompletableFuture<Boolean> round, Duration pause) {
    Threads.sleep(pause);
    synchronized (this) {
      next = null;
      lastStart = System.nanoTime();
    }
    try {
      List<Voter> voters = settledVoters.get().orElse(Voters.NONE).current();
      turns.keySet().retainAll(voters);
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
      if (!voters.isEmpty() && !Threads.await(round, GAP)) {
        voters.stream().filter(first.negate()).forEach(voter -> ask(voter, round, count));
        Threads.await(round, TIMEOUT);
      }
    } finally {
      round.complete(false);
    }
  }

  private void ask(Voter voter, Future<?> round, Consumer<Voter> ifInTerm) {
    Semaphore turn = turns.computeIfAbsent(voter, _ -> new Semaphore(1));
    Thread.startVirtualThread(
        () -> {
          turn.acquireUninterruptibly();
          try {
            if (!round.isDone() && termOf.applyAsLong(voter) == term) {
              ifInTerm.accept(voter);
            }
          } catch (Failure _) {
            // The others may still be a majority.
          } finally {
            turn.release();
          }
        });
  }
}

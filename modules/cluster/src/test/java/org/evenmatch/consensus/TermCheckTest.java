package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.junit.jupiter.api.Test;

class TermCheckTest {
  private static final long TERM = 7;
  private static final Voters FIVE =
      Voters.of(Stream.of("a", "b", "c", "d", "e").map(name -> Voter.fresh(name, name)).toList());

  private final CompletableFuture<Long> resumed = new CompletableFuture<>();

  @Test
  void passesWhileOneVoterIsDeadAndOneIsPaused() {
    TermCheck check =
        check(
            voter ->
                switch (voter.name()) {
                  case "a" -> throw Failure.notNow("dead");
                  case "b" -> resumed.join();
                  default -> TERM;
                });
    assertThat(Stream.generate(check::passes).limit(20)).containsOnly(true);
    resumed.complete(TERM);
  }

  @Test
  void failsIfOnlyAMinorityIsKnownToBeInTheTerm() {
    TermCheck check =
        check(
            voter ->
                switch (voter.name()) {
                  case "a" -> throw Failure.notNow("cut off");
                  case "b" -> TERM + 1;
                  case "c" -> 0;
                  default -> TERM;
                });
    assertThat(check.passes()).isFalse();
  }

  @Test
  void failsDuringAChangeOfVoters() {
    assertThat(new TermCheck(TERM, () -> 5, Optional::empty, _ -> TERM).passes()).isFalse();
  }

  @Test
  void answersFromBeforeAnElectionServeNoReaderWhoCameAfterIt() throws InterruptedException {
    AtomicLong term = new AtomicLong(TERM);
    CountDownLatch asked = new CountDownLatch(5);
    TermCheck check =
        check(
            _ -> {
              long answer = term.get();
              asked.countDown();
              resumed.join();
              return answer;
            });
    Thread.startVirtualThread(check::passes);
    asked.await();
    term.incrementAndGet();
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    Thread reader = Thread.ofPlatform().start(() -> late.complete(check.passes()));
    while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    resumed.complete(TERM);
    assertThat(late.join()).isFalse();
  }

  @Test
  void oneCallAnswersAllRoundsThatCameDuringTheCallBefore() throws InterruptedException {
    AtomicLong calls = new AtomicLong();
    CountDownLatch sent = new CountDownLatch(1);
    TermCheck.Line line =
        new TermCheck.Line(
            () -> {
              calls.incrementAndGet();
              sent.countDown();
              return resumed.join() == TERM;
            });
    List<CompletableFuture<Long>> rounds =
        Stream.generate(CompletableFuture<Long>::new).limit(5).toList();
    for (CompletableFuture<Long> round : rounds) {
      line.ask(round, () -> round.complete(calls.get()));
      sent.await();
    }
    resumed.complete(TERM);
    assertThat(rounds.stream().map(CompletableFuture::join)).containsExactly(1L, 2L, 2L, 2L, 2L);
  }

  private static TermCheck check(ToLongFunction<Voter> termOf) {
    return new TermCheck(TERM, () -> 5, () -> Optional.of(FIVE), termOf);
  }
}

package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Mark;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.batch.BatchLimit;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.legacy.JoinMember;
import org.evenmatch.metadata.run.CommitRun;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class LeaderSessionTest {
  private final LockedState state = new LockedState();
  private final CompletableFuture<Boolean> writing = new CompletableFuture<>();
  private final CompletableFuture<Boolean> majority = new CompletableFuture<>();
  private final List<Integer> entrySizes = new CopyOnWriteArrayList<>();
  private final LeaderSession session = new LeaderSession(state, this::commit);

  private List<CommandOutcome> commit(byte[] entry) {
    writing.complete(true);
    Threads.get(majority);
    List<CommandOutcome> outcomes = state.apply(entry, true);
    entrySizes.add(outcomes.size());
    return outcomes;
  }

  @AfterEach
  void end() {
    session.end();
  }

  @Test
  void waitingCommandsShareAnEntryAndAreRefusedOneByOne() {
    CompletableFuture<Boolean> first = session.propose(Mark.of("first"));
    writing.join();
    CompletableFuture<Boolean> refused = session.propose(Mark.of(""));
    CompletableFuture<Boolean> last = session.propose(Mark.of("last"));
    majority.complete(true);

    assertThat(first.join() && last.join()).isTrue();
    assertThatThrownBy(() -> Threads.get(refused)).hasMessage("a mark needs a name");
    assertThat(entrySizes).containsExactly(1, 2);
  }

  @Test
  void aCommandThatItsCallerHasGivenUpIsNeverLogged() {
    LeaderSession stalled = new LeaderSession(state, this::commit, 1 << 30, Duration.ZERO);
    try {
      CompletableFuture<Boolean> first = stalled.propose(Mark.of("first"));
      writing.join();

      assertThatThrownBy(() -> stalled.submit(Wire.encode(Mark.of("abandoned"))))
          .hasMessageContaining("stands still");
      majority.complete(true);

      assertThat(first.join() && stalled.propose(Mark.of("last")).join()).isTrue();
      assertThat(entrySizes).containsExactly(1, 1);
    } finally {
      stalled.end();
    }
  }

  @Test
  void longCommandsBeyondTheLimitAreRefusedAndShortOnesAreNot() {
    LeaderSession small = new LeaderSession(state, this::commit, 1 << 20, Duration.ofHours(1));
    byte[] command = Wire.encode(Mark.of("x".repeat(40_000)));
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<CommandOutcome> first = callers.submit(() -> small.submit(command));
      writing.join();
      Future<CommandOutcome> brief = callers.submit(() -> small.submit(Wire.encode(Mark.of("a"))));
      try {
        assertThatThrownBy(() -> small.submit(command)).hasMessageContaining("more commands");
      } finally {
        majority.complete(true);
      }

      assertThat(Threads.get(brief).open(Boolean.class)).isTrue();
      assertThat(List.of(Threads.get(first), small.submit(command)))
          .as("both are logged, and refused there")
          .allSatisfy(
              outcome ->
                  assertThatThrownBy(() -> outcome.open(Boolean.class))
                      .hasMessageStartingWith("not a name"));
    } finally {
      small.end();
    }
  }

  @Test
  void aCommandThatIsTooLargeIsRefusedWithTheLimit() {
    majority.complete(true);
    assertThatThrownBy(() -> Threads.get(session.propose(commitOf(1_000_000))))
        .hasMessage("there is no job job-1000");
    assertThatThrownBy(() -> Threads.get(session.propose(commitOf(1_100_000))))
        .hasMessageContainingAll("too large", "limit of 32400000");
  }

  @Test
  void aBatchOfVeryManyFilesIsConfirmed() {
    majority.complete(true);
    session.propose(new JoinMember(new Member("a", "a", "a:1", "", 1, 1L << 30))).join();
    DatasetTable.Upload upload = new DatasetTable.Upload("upload", "d", "key", "a");
    session.propose(new BeginUpload(upload, null, false)).join();
    List<String> holders = List.of("a".repeat(32), "b".repeat(32), "c".repeat(32));
    int files = 150_000;
    List<Segment> segments =
        IntStream.range(0, files)
            .mapToObj(i -> new Segment(new FileRef("upload.%016x".formatted(i), 80, holders), 1, 8))
            .toList();
    Batch batch = new Batch(null, false, segments, List.of(), null, 0, Map.of(), files, 0, 0);

    assertThatCode(() -> Threads.get(session.propose(new CommitBatch(upload, batch, 0, 0, null))))
        .doesNotThrowAnyException();
  }

  @Test
  void aBatchIsRefusedWithTheFileThatPassesTheLimit() {
    BatchLimit limit = new BatchLimit(List.of(new Member("a", "a", "a:1", "", 1, 512 << 20)));
    IntStream.range(0, 90_000).forEach(_ -> limit.count());

    assertThatThrownBy(limit::count).hasMessageContaining("at most 90,000 files");
  }

  private static CommitRun commitOf(int files) {
    List<String> keep = Collections.nCopies(files, "job-1000.0123456789abcdef-abcd");
    return new CommitRun("job-1000", 0, Map.of(), List.of(), keep, new byte[0], RunFigures.NONE, 0);
  }

  @Test
  void queryIsNotAnsweredWithoutAMajority() {
    majority.completeExceptionally(Failure.notNow("cut off"));

    assertThatThrownBy(() -> session.query(new Mark.Find("any"))).hasMessageContaining("no leader");
  }

  @Test
  void endFailsAllThatIsOpenAndInterruptsDuties() {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    session.start(
        "duty",
        _ -> {
          started.complete(true);
          Threads.await(new CompletableFuture<>(), Duration.ofMinutes(1));
          interrupted.complete(Thread.currentThread().isInterrupted());
        });
    started.join();
    CompletableFuture<Boolean> inFlight = session.propose(Mark.of("in flight"));
    writing.join();
    CompletableFuture<Boolean> queued = session.propose(Mark.of("queued"));
    session.end();

    assertThat(List.of(inFlight, queued, session.propose(Mark.of("late"))))
        .allSatisfy(open -> assertThatThrownBy(open::join).hasMessageContaining("no leader"));
    assertThat(interrupted.join()).isTrue();
  }
}

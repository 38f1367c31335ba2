package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.Test;

/** A follower with a stalled disk, or with repeated entries. */
final class FollowerTest extends LoneFollower {
  @Test
  void newLeadersEntryReplacesOneThatIsBeingWritten() {
    sendFirst();

    assertWrittenBeforeAcknowledged(send(6, "new"), 2, "new");
  }

  @Test
  void longerRepeatIsWrittenWhole() {
    sendFirst();

    assertWrittenBeforeAcknowledged(send(5, "first", "second"), 3, "second");
  }

  @Test
  void repeatWaitsForTheDiskToo() {
    sendFirst();

    assertWrittenBeforeAcknowledged(send(5, "first"), 2, "first");
  }

  @Test
  void repeatOfAnOverwritingEntryWaitsForTheDisk() {
    overwriteOnAStalledDisk();

    assertWrittenBeforeAcknowledged(send(6, "new"), 2, "new");
  }

  /** If it were elected, it would count its own disk as a copy of its first entries. */
  @Test
  void overwrittenEntriesDoNotCountAsSynced() {
    overwriteOnAStalledDisk();

    assertThat(log().getFlushIndex()).isEqualTo(1);
  }

  @Test
  void overwritingEntryIsNotDoneBeforeItsSync() {
    Threads.get(send(5, "first", "second"));
    stallDisk();
    List<LogEntryProto> entries =
        List.of(
            entry("new").setTerm(6).setIndex(2).build(),
            entry("newer").setTerm(6).setIndex(3).build());

    // The first future is the truncation's. The writer syncs both entries together.
    CompletableFuture<Long> synced =
        log().append(entries).get(1).thenApply(_ -> log().getFlushIndex());
    diskWorks.complete(true);

    assertThat(Threads.get(synced)).isEqualTo(3);
  }

  @Test
  void listSurvivesANewTermDuringItsWrite() {
    Threads.get(send(5, "first"));
    stallDisk();
    CompletableFuture<AppendEntriesReplyProto> reply = send(6, List.of(listWith("recruit.2")), 0);
    follower.succeed(follower.followed().orElseThrow());
    diskWorks.complete(true);
    Threads.get(reply);

    assertThat(follower.term()).isGreaterThan(6);
    assertThat(follower.voters().has("recruit.2")).isTrue();
    assertThat(follower.voters()).isEqualTo(group.stored(follower, null).voters());
  }

  @Test
  void noVoteComesBetweenTheChecksAndTheAppend() throws IOException {
    Threads.get(send(5, "first"));
    FutureTask<AppendEntriesReplyProto> append =
        new FutureTask<>(() -> Threads.get(send(5, "first", "second")));
    boolean elected;
    // Holds the appending thread up just before it writes, as the scheduler may.
    try (var _ = ((RaftLogBase) log()).readLock()) {
      Thread appending = Thread.ofPlatform().start(append);
      ReplicaGroup.await(() -> appending.getState() == Thread.State.WAITING);
      elected = serverLockIsFree() && elects(2);
    }

    assertThat(Threads.get(append).getMatchIndex()).isEqualTo(3);
    assertThat(elected || elects(2)).as("elected a log without entry 3").isFalse();
  }

  @Test
  void votesOnADiskThatHasNoBlockForANewFile() throws IOException {
    Path current = follower.division().getRaftStorage().getStorageDir().getCurrentDir().toPath();
    Files.createSymbolicLink(current.resolve("raft-meta.tmp"), Path.of("/dev/full"));

    assertThatNoException().as("the vote").isThrownBy(() -> elects(2));
  }

  @Test
  void followsNewTermsOnADiskThatHasNoBlockForANewSegment() throws IOException {
    Threads.get(send(5, List.of(entry("first").setTerm(4)), 0));
    Path current = follower.division().getRaftStorage().getStorageDir().getCurrentDir().toPath();
    List<Path> full =
        List.of(current.resolve("log_inprogress_3"), current.resolve("log_inprogress_4"));
    for (Path segment : full) {
      Files.createSymbolicLink(segment, Path.of("/dev/full"));
    }

    Threads.get(
        send(6, List.of(entry("first").setTerm(4), entry("second").setTerm(5), entry("new")), 0));

    for (Path segment : full) {
      Files.delete(segment);
    }
    LogSummary stored = group.stored(follower, null);
    assertThat(List.of(stored.term(), stored.index())).containsExactly(6L, 4L);
  }

  /** Taking an entry back closes its segment. */
  @Test
  void confirmsNothingOfANewTermWhoseSegmentFindsNoRoom() throws IOException {
    Threads.get(send(5, "first", "second"));
    Path current = follower.division().getRaftStorage().getStorageDir().getCurrentDir().toPath();
    Files.createSymbolicLink(current.resolve("log_inprogress_3"), Path.of("/dev/full"));

    assertThat(send(6, List.of(entry("first").setTerm(5), entry("new")), 0))
        .failsWithin(Duration.ofSeconds(10));
  }

  private boolean serverLockIsFree() {
    Thread probe =
        Thread.ofPlatform()
            .start(
                () -> {
                  synchronized (follower.division()) {
                    follower.term();
                  }
                });
    ReplicaGroup.await(() -> !probe.isAlive() || probe.getState() == Thread.State.BLOCKED);
    return !probe.isAlive();
  }

  private void overwriteOnAStalledDisk() {
    Threads.get(send(5, "first", "second"));
    stallDisk();
    assertThat(send(6, "new")).isNotDone();
  }

  private LogEntryProto.Builder listWith(String recruit) {
    return list(votersWith(recruit));
  }

  private void sendChangeOfVoters() {
    Threads.get(send(5, List.of(entry("first"), entry("second"), listWith("recruit.1")), 0));
    assertThat(follower.voters().has("recruit.1")).isTrue();
  }

  @Test
  void listSurvivesTheRequestThatOverwritesOlderEntries() {
    sendChangeOfVoters();

    AppendEntriesReplyProto reply =
        Threads.get(
            send(6, List.of(entry("first").setTerm(5), entry("other"), listWith("recruit.2")), 4));

    assertThat(reply.getMatchIndex()).isEqualTo(4);
    assertThat(reply.getFollowerCommit()).isEqualTo(4);
    assertThat(follower.voters().has("recruit.2")).isTrue();
  }

  @Test
  void listThatOverwritesAnEntryIsKeptAndWaitsForTheDisk() {
    sendFirst();

    CompletableFuture<AppendEntriesReplyProto> reply = send(6, List.of(listWith("recruit.2")), 2);

    assertThat(Threads.await(reply, Duration.ofMillis(500))).as("acknowledged early").isFalse();
    diskWorks.complete(true);
    assertThat(Threads.get(reply).getMatchIndex()).isEqualTo(2);
    assertThat(follower.voters().has("recruit.2")).isTrue();
  }

  @Test
  void deposedLeadersListOverwritesNothing() {
    Threads.get(send(6, "first", "second"));

    AppendEntriesReplyProto reply = Threads.get(send(5, List.of(listWith("recruit.2")), 0));

    assertThat(reply.getResult()).isEqualTo(AppendResult.NOT_LEADER);
    assertThat(follower.summary().index()).isEqualTo(3);
    assertThat(follower.voters().has("recruit.2")).isFalse();
  }

  @Test
  void nextLeadersRepeatKeepsTheListButNeitherAcknowledgesNorCommitsIt() {
    sendChangeOfVoters();

    AppendEntriesReplyProto reply = Threads.get(send(6, List.of(entry("first").setTerm(5)), 4));

    assertThat(follower.voters().has("recruit.1")).isTrue();
    assertThat(reply.getMatchIndex()).isEqualTo(2);
    assertThat(reply.getNextIndex()).isEqualTo(3);
    assertThat(reply.getFollowerCommit()).isEqualTo(2);
  }

  @Test
  void nextLeadersOwnEntryTakesTheListAway() {
    sendChangeOfVoters();

    assertThat(Threads.get(send(6, "other")).getMatchIndex()).isEqualTo(2);
    assertThat(follower.summary().index()).isEqualTo(2);
    assertThat(follower.voters().has("recruit.1")).isFalse();
  }

  @Test
  void lateRepeatKeepsALaterListOfVoters() {
    sendChangeOfVoters();

    assertThat(Threads.get(send(5, "first")).getResult()).isEqualTo(AppendResult.SUCCESS);
    assertThat(follower.summary().index()).isEqualTo(4);
    assertThat(follower.voters().has("recruit.1")).isTrue();

    assertThat(Threads.get(send(6, "new")).getMatchIndex()).isEqualTo(2);
    assertThat(follower.voters().has("recruit.1")).as("a new leader takes it back").isFalse();
  }

  private void sendFirst() {
    stallDisk();
    assertThat(send(5, "first")).isNotDone();
  }

  private void assertWrittenBeforeAcknowledged(
      CompletableFuture<AppendEntriesReplyProto> reply, long index, String mark) {
    assertThat(Threads.await(reply, Duration.ofMillis(500))).as("acknowledged early").isFalse();
    diskWorks.complete(true);

    assertThat(Threads.get(reply).getResult()).isEqualTo(AppendResult.SUCCESS);
    assertThat(Threads.get(reply).getMatchIndex()).isEqualTo(index);
    LockedState state = new LockedState();
    assertThat(group.stored(follower, state).index()).isEqualTo(index);
    assertThat(ReplicaGroup.has(state, mark)).as(mark + " is written").isTrue();
  }
}

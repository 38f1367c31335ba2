package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.evenmatch.base.FrameParts;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower that is sent snapshots at awkward moments. */
final class FollowerSnapshotTest extends LoneFollower {
  @Test
  void deposedLeadersSnapshotKeepsTheList() throws IOException {
    Voters first = follower.voters();
    Threads.get(send(6, List.of(entry("first").setTerm(5), list(votersWith("recruit.1"))), 3));

    assertThat(install(5, 2, first)).isEqualTo(InstallSnapshotResult.NOT_LEADER);
    assertThat(follower.voters().has("recruit.1")).isTrue();
  }

  @Test
  void lateSnapshotKeepsTheEntriesAfterIt() throws IOException {
    Voters first = follower.voters();
    Threads.get(send(5, List.of(entry("first"), entry("next"), list(votersWith("recruit.1"))), 0));

    install(5, 2, first);

    assertThat(follower.voters().has("recruit.1")).isTrue();
    assertThat(log().getFlushIndex()).isEqualTo(4);
    assertThat(group.stored(follower, null)).isEqualTo(follower.summary());
  }

  @Test
  void snapshotTakesAwayALongerLogThatContradictsIt() throws IOException {
    Voters first = follower.voters();
    Threads.get(send(5, List.of(entry("first"), entry("next"), list(votersWith("recruit.1"))), 0));

    assertThat(install(6, 3, first)).isEqualTo(InstallSnapshotResult.SUCCESS);
    awaitApplied(3);

    assertThat(List.of(follower.summary(), group.stored(follower, null)))
        .containsOnly(new LogSummary(follower.name(), 6, 3, first, LogSummary.Health.WHOLE));
  }

  @Test
  void snapshotCountsInAVoteBeforeItIsLoaded() throws IOException {
    synchronized (follower.state()) {
      holdUpTheStateMachine();
      install(5, 10, follower.voters());

      assertThat(elects(2)).isFalse();
    }
  }

  @Test
  void secondSnapshotWaitsUntilTheFirstIsLoaded() throws IOException {
    synchronized (follower.state()) {
      install(5, 10, follower.voters());

      assertThatIOException().isThrownBy(() -> install(5, 20, follower.voters()));
    }
    awaitApplied(10);
  }

  @Test
  void twoSnapshotsOnAStalledDiskLeaveAWorkingLog() throws IOException {
    Threads.get(send(5, "first"));
    stallDisk();
    install(5, 10, follower.voters());
    awaitApplied(10);
    install(5, 20, follower.voters());
    diskWorks.complete(true);

    assertThat(log().appendEntry(entry("next").setTerm(5).setIndex(21).build()))
        .succeedsWithin(RaftNodeManager.TIMEOUT);
  }

  @Test
  void snapshotMayDeleteTheEntryThatIsBeingRead() throws IOException {
    Threads.get(send(5, "first"));
    synchronized (SlowDisk.evict(log(), 2)) {
      Threads.get(send(5, List.of(entry("first")), 2));
      ReplicaGroup.await(() -> updaterIs(Thread.State.BLOCKED));
      install(5, 10, follower.voters());
      Threads.get(log().appendEntry(entry("next").setTerm(5).setIndex(11).build()));
    }

    ReplicaGroup.await(() -> !follower.alive() || applied() == 10);
    assertThat(follower.alive()).isTrue();
    assertThat(applied()).isEqualTo(10);
  }

  /** No test can cut the power, but the flight recorder sees every sync. */
  @Test
  void snapshotAndItsNameAreSyncedBeforeWhatItReplacesIsDeleted(@TempDir Path dir)
      throws IOException {
    Threads.get(send(5, "first"));
    Path events = dir.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording
          .enable("jdk.MethodTrace")
          .with(
              "filter",
              FileUtils.class.getName()
                  + "::deleteFileQuietly;"
                  + SegmentedRaftLog.class.getName()
                  + "::onSnapshotInstalled");
      recording.start();
      install(5, 10, follower.voters());
      recording.stop();
      recording.dump(events);
    }

    List<String> steps =
        RecordingFile.readAllEvents(events).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(FollowerSnapshotTest::step)
            .distinct()
            .toList();
    assertThat(steps)
        .containsSubsequence(
            "sync snapshot.5_10", "sync sm", "deleteFileQuietly", "onSnapshotInstalled");
  }

  private static String step(RecordedEvent event) {
    return event.hasField("path")
        ? "sync " + Path.of(event.getString("path")).getFileName()
        : event.<RecordedMethod>getValue("method").getName();
  }

  /** With the state's lock held. */
  private void holdUpTheStateMachine() {
    Threads.get(send(5, List.of(entry("first"), entry("second")), 2));
    ReplicaGroup.await(() -> updaterIs(Thread.State.BLOCKED));
  }

  private boolean updaterIs(Thread.State state) {
    String name = follower.division().getMemberId() + "-StateMachineUpdater";
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals(name) && thread.getState() == state);
  }

  private void awaitApplied(long index) {
    ReplicaGroup.await(() -> applied() == index && updaterIs(Thread.State.TIMED_WAITING));
  }

  private long applied() {
    return follower.division().getInfo().getLastAppliedIndex();
  }

  /** Sends, in one piece, a snapshot that ends at this index of the sender's term. */
  private InstallSnapshotResult install(long term, long index, Voters voters) throws IOException {
    byte[] file = RaftSnapshot.file(voters, () -> FrameParts.of(ClusterState.tolerating(1)));
    FileChunkProto.Builder piece =
        FileChunkProto.newBuilder()
            .setFilename("sm/" + SimpleStateMachineStorage.getSnapshotFileName(term, index))
            .setData(ByteString.copyFrom(file))
            .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(file)))
            .setDone(true);
    return server()
        .installSnapshot(
            InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(from(term))
                .setLeaderTerm(term)
                .setLastRaftConfigurationLogEntryProto(list(voters).setIndex(index))
                .setSnapshotChunk(
                    SnapshotChunkProto.newBuilder()
                        .setRequestId("request" + index)
                        .setTermIndex(TermIndex.valueOf(term, index).toProto())
                        .addFileChunks(piece)
                        .setDone(true))
                .build())
        .getResult();
  }
}

package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Retry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two of three voters have filled several segments, and the third lags. */
@Timeout(120)
final class LogScrubberTest {
  private ReplicaGroup group;
  private RaftReplica leader;
  private RaftReplica follower;
  private List<Voter> others;
  private Path log;
  private LogScrubber scrubber;

  @BeforeEach
  void start(@TempDir Path dir) {
    var sizes = new ReplicaGroup.Sizes(8, 1024, 1024, 100_000, 256);
    group =
        new ReplicaGroup(
            dir, ReplicaGroup.keys(dir), sizes.andThen(ReplicaGroup::neverStand), _ -> {});
    List<Voter> voters = Stream.of("a", "b", "c").map(group::newVoter).toList();
    leader = group.start(voters.get(0), Voters.of(voters));
    follower = group.start(voters.get(1), Voters.of(voters));
    others = voters.subList(1, 3);
    leader.standFirst();
    ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
    for (int entry = 0; entry < 60; entry++) {
      ReplicaGroup.write(leader, "mark " + entry);
    }
    ReplicaGroup.await(
        () -> leader.division().getRaftLog().getFlushIndex() == leader.summary().index());
    log = dir.resolve(leader.name().folder());
    scrubber = new LogScrubber(leader, Duration.ZERO);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void aLeaderWithWholeFilesStays() {
    assertThat(scrubber.step(others)).isFalse();
    leader.takeSnapshot();

    assertThat(scrubber.step(others)).isFalse();
    assertThat(leader.leadingTerm()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"log_2-, false", "log_2-, true", "snapshot.1_1, false"})
  void aLeaderThatCannotSendAFileMendsItsLogAndGivesWay(String name, boolean lost)
      throws IOException {
    damage(name, lost);
    assertThat(group.stored(leader, null).health()).isEqualTo(Health.DAMAGED);

    // As in a cluster, a hand-over that fails is tried again.
    ReplicaGroup.await(
        () ->
            Retry.call(
                RaftNodeManager.TIMEOUT,
                () -> follower.leadingTerm().isPresent() || scrubber.step(others)));

    ReplicaGroup.await(() -> follower.leadingTerm().isPresent());
    leader.close();
    assertThat(group.stored(leader, null).health()).isEqualTo(Health.WHOLE);
  }

  @Test
  void aLeaderThatCannotWriteASnapshotSaysSoAtOnceAndThenGivesWay() throws IOException {
    Path folder = leader.division().getRaftStorage().getStorageDir().getStateMachineDir().toPath();
    LogSummary end = leader.summary();
    Files.createDirectories(
        folder.resolve("partial-snapshot.%d_%d/x".formatted(end.term(), end.index())));

    assertThatThrownBy(scrubber::takeSnapshot).hasMessageContaining("cannot write a snapshot");
    assertThat(leader.leadingTerm()).isPresent();
    ReplicaGroup.await(
        () -> {
          if (leader.leadingTerm().isPresent()) {
            assertThatThrownBy(scrubber::takeSnapshot).isInstanceOf(Failure.class);
          }
          return follower.leadingTerm().isPresent();
        });
  }

  @Test
  void aDamagedDigestKeepsNoOldSnapshotsAndEntries() throws IOException {
    Path folder = leader.division().getRaftStorage().getStorageDir().getStateMachineDir().toPath();
    Files.writeString(folder.resolve("snapshot.1_1.md5"), "no digest");

    // Ratis cleans up after it has answered, and before it applies the next entry.
    for (int snapshot = 0; snapshot < 2; snapshot++) {
      leader.takeSnapshot();
      ReplicaGroup.write(leader, "after " + snapshot);
    }

    assertThat(folder.toFile().list())
        .hasSize(4)
        .noneMatch(name -> name.matches("snapshot.1_1(.md5)?"));
  }

  @Test
  void aSnapshotThatDoesNotReadBackIsNotKept(@TempDir Path dir) {
    Path file = dir.resolve("snapshot.1_9");
    SyncedFiles.Content spoiled =
        out -> {
          out.write(0);
          Files.write(dir.resolve("partial-snapshot.1_9"), new byte[] {1});
        };

    assertThatThrownBy(() -> StoredLog.save(file, spoiled)).hasMessageContaining("read back");
    assertThat(dir).isEmptyDirectory();
  }

  private void damage(String name, boolean lost) throws IOException {
    Path file;
    try (Stream<Path> files = Files.walk(log)) {
      file = files.filter(f -> f.toFile().getName().startsWith(name)).sorted().toList().getFirst();
    }
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    if (lost) {
      Files.delete(file);
    }
  }
}

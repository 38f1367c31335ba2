package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.FileUtils;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.metadata.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
  private static final long DISK = 100 << 20;
  private static final int SNAPSHOT = 3 << 20;

  @TempDir private Path root;
  private long others;

  @Test
  void givesRoomToTheRunningLogThenToANewOneAndIsMadeAgain() throws IOException {
    Path log = Files.createDirectories(root.resolve("log/sm"));
    Files.write(log.resolve("snapshot.1_1"), new byte[SNAPSHOT]);
    Ballast ballast = new Ballast(root, this::free);
    ballast.step();
    long atRest = free();
    ballast.makeRoom();
    assertThat(free()).isEqualTo(atRest);

    others += free();
    ballast.step();
    assertThat(free()).isGreaterThan(SNAPSHOT);

    others += free();
    ballast.step();
    assertThat(free()).isZero();
    ballast.makeRoom();
    ballast.step();
    assertThat(free()).isGreaterThan(SNAPSHOT);

    others = 0;
    ballast.step();
    assertThat(free()).isEqualTo(atRest);
  }

  @Test
  @KnownIssue(value = "a restarted voter waits on a disk that is kept full", failsAt = "its room")
  void anotherProgramCannotTakeTheRoomOfANewLog() throws IOException {
    Path log = Files.createDirectories(root.resolve("log/sm"));
    Files.write(log.resolve("snapshot.1_1"), new byte[SNAPSHOT]);
    Ballast ballast = new Ballast(root, this::free);
    ballast.step();
    others += free();
    ballast.step();
    others += free();

    ballast.makeRoom();
    others += free();

    long kept = FileUtils.sizeOfDirectory(root.toFile()) - SNAPSHOT;
    assertThat(kept).as("its room").isGreaterThanOrEqualTo(RatisSettings.SEGMENT_BYTES + SNAPSHOT);
  }

  @Test
  void aLogTakesItsSegmentsFromTheSpareAndReadsBack() throws IOException {
    Path spare = root.resolve("spare-segment");
    Files.write(spare, new byte[] {1});
    Ballast ballast = new Ballast(root, this::free);
    ballast.makeRoom();
    byte[] noise = new byte[RatisSettings.SEGMENT_BYTES / 3];
    new Random(1).nextBytes(noise);
    try (ReplicaGroup group =
        new ReplicaGroup(root, ReplicaGroup.keys(root), ReplicaGroup::shortenTimeouts, _ -> {})) {
      Voter voter = group.newVoter("only");
      RaftReplica leader = group.start(voter, Voters.of(List.of(voter)));
      ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
      assertThat(spare).doesNotExist();
      ballast.step();
      Object next = Files.getAttribute(spare, "fileKey");
      for (int i = 0; i < 3; i++) {
        leader.append(LockedState.entry(List.of(Wire.encode(new Mark("mark" + i, noise)))));
      }

      File current = leader.division().getRaftStorage().getStorageDir().getCurrentDir();
      File[] open = current.listFiles((_, name) -> name.contains("inprogress"));
      assertThat(Files.getAttribute(open[0].toPath(), "fileKey")).isEqualTo(next);
      assertThat(open[0]).hasSize(RatisSettings.SEGMENT_BYTES);
      LockedState state = new LockedState();
      assertThat(group.stored(leader, state).health()).isEqualTo(LogSummary.Health.WHOLE);
      assertThat(List.of("mark0", "mark1", "mark2")).allMatch(m -> ReplicaGroup.has(state, m));
    }
  }

  private long free() {
    return DISK - others - FileUtils.sizeOfDirectory(root.toFile());
  }
}

package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.evenmatch.consensus.Voters.Voter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The patch of Ratis that makes a segment's last sync count. */
@Timeout(120)
final class SegmentSyncTest {
  @Test
  void aFailedSyncOfAFullSegmentEndsTheLog(@TempDir Path dir)
      throws IOException, ReflectiveOperationException {
    var sizes = new ReplicaGroup.Sizes(8, 1024, 1024, 100_000, 256);
    try (ReplicaGroup group =
        new ReplicaGroup(
            dir, ReplicaGroup.keys(dir), sizes.andThen(ReplicaGroup::shortenTimeouts), _ -> {})) {
      Voter voter = group.newVoter("only");
      RaftReplica leader = group.start(voter, Voters.of(List.of(voter)));
      ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
      String fillsASegment = "x".repeat(600);
      ReplicaGroup.write(leader, fillsASegment);
      Object channel = leader.division().getRaftLog();
      for (String name : List.of("fileLogWorker", "out", "out")) {
        channel = field(channel, name).get(channel);
      }
      field(channel, "forced").set(channel, false);
      ((FileChannel) field(channel, "fileChannel").get(channel)).close();

      var next =
          CompletableFuture.runAsync(
              () -> ReplicaGroup.write(leader, fillsASegment), Thread::startVirtualThread);

      ReplicaGroup.await(() -> next.state() == Future.State.SUCCESS || !leader.alive());
      assertThat(leader.alive()).isFalse();
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}

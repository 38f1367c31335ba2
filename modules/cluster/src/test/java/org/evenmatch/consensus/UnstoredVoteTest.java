package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.impl.WatchedElection;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.Test;

/** A voter whose disk for a while takes no new term or vote. */
final class UnstoredVoteTest extends LoneFollower {
  @Test
  void earlyElectionThatFailsLeavesAFollowerOfTheOldTerm() throws IOException {
    Threads.get(send(5, "first"));
    Voter leader = follower.followed().orElseThrow();
    blockVotes(follower);

    assertThatThrownBy(() -> follower.succeed(leader)).hasRootCauseInstanceOf(IOException.class);

    assertThat(follower.isCandidate()).isFalse();
    assertThat(follower.term()).isEqualTo(5);
    assertThat(Threads.get(send(5, "first", "second")).getMatchIndex()).isEqualTo(3);
  }

  @Test
  void timedElectionThatFailsIsWonAtTheNextTimeOut() throws IOException {
    Voter self = group.newVoter("alone");
    RaftReplica alone = group.start(self, Voters.of(List.of(self)));
    long term = alone.term();
    Path obstacle = blockVotes(alone);

    ReplicaGroup.await(WatchedElection.timeOut(alone.division()));

    assertThat(alone.isCandidate()).isFalse();
    assertThat(alone.term()).isEqualTo(term);

    Files.delete(obstacle);
    ReplicaGroup.await(WatchedElection.timeOut(alone.division()));

    assertThat(alone.division().getInfo().isLeader()).isTrue();
    assertThat(alone.term()).isEqualTo(term + 1);
  }

  /** No server starts on an old log, so it cannot forget a term that only its memory holds. */
  @Test
  void followsANewLeaderAndRefusesTheOldOne() throws IOException {
    Threads.get(send(5, "first"));
    blockVotes(follower);
    assertThatThrownBy(() -> send(6, "new").join()).hasRootCauseInstanceOf(IOException.class);

    assertThat(Threads.get(send(5, "first", "late")).getServerReply().getSuccess()).isFalse();
    assertThat(Threads.get(send(6, "new")).getMatchIndex()).isEqualTo(2);
  }

  @Test
  void givesNoVoteUntilThatIsStored() throws IOException {
    Path obstacle = blockVotes(follower);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatIOException().isThrownBy(() -> elects(2));
    }

    Files.delete(obstacle);
    assertThat(elects(2)).isTrue();
    assertThat(log().loadMetadata().getVotedFor()).hasToString("leader.6");
  }

  /** Puts a folder where Ratis writes its next term and vote. */
  private static Path blockVotes(RaftReplica voter) throws IOException {
    Path current = voter.division().getRaftStorage().getStorageDir().getCurrentDir().toPath();
    return Files.createDirectory(current.resolve("raft-meta.tmp"));
  }
}

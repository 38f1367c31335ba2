package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.server.leader.LogAppender;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class FailedHandOverTest {
  @Test
  void aLeaderTakesWritesAgainAfterAHandOverThatFailsAtOnce(@TempDir Path dir) throws Exception {
    try (var group = new ReplicaGroup(dir, ReplicaGroup.keys(dir), _ -> {}, _ -> {})) {
      List<Voter> voters = List.of(group.newVoter("a"), group.newVoter("b"), group.newVoter("c"));
      voters.forEach(voter -> group.start(voter, Voters.of(voters)));
      ReplicaGroup.await(() -> !group.leaders().isEmpty());
      RaftReplica leader = group.leaders().getFirst();
      ReplicaGroup.write(leader, "before");
      Voter successor =
          voters.stream().filter(voter -> !voter.id().equals(leader.name().id())).findAny().get();
      removeSender(leader, successor);

      assertThatThrownBy(() -> leader.handOver(successor))
          .isInstanceOf(Failure.class)
          .hasMessageContaining("NULL_LOG_APPENDER");
      assertThatNoException().isThrownBy(() -> ReplicaGroup.write(leader, "after"));
    }
  }

  /** Holds the leader in the moment between removing a failed sender and starting the next. */
  private static void removeSender(RaftReplica leader, Voter follower) throws Exception {
    Object role = method(leader.division(), "getRole").invoke(leader.division());
    Object state = ((Optional<?>) method(role, "getLeaderState").invoke(role)).orElseThrow();
    Predicate<LogAppender> its = sender -> sender.getFollowerId().toString().equals(follower.id());
    method(state, "stopAndRemoveSenders", Predicate.class).invoke(state, its);
  }

  private static Method method(Object of, String name, Class<?>... types) throws Exception {
    Method method = of.getClass().getDeclaredMethod(name, types);
    method.setAccessible(true);
    return method;
  }
}

package org.evenmatch.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.server.DivisionInfo;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Threads;

/** What a Raft leader knows of the other voters. A server that does not lead knows of none. */
final class Followers {
  /** Time for an entry that is under way to reach a distant or busy voter. */
  private static final Duration IN_FLIGHT = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(10);

  private final DivisionInfo info;
  private final Voters voters;

  Followers(RaftReplica replica) {
    info = replica.division().getInfo();
    voters = replica.voters();
  }

  /** Those that have answered within an election time-out. */
  List<Voter> heard() {
    return holding(Long.MIN_VALUE);
  }

  /** Those that answer, and hold all that was committed before this call. It waits a moment. */
  List<Voter> caughtUp() {
    long start = System.nanoTime();
    long index = info.getLastAppliedIndex();
    while (holding(index).size() < heard().size() && !Threads.passed(IN_FLIGHT, start)) {
      Threads.sleep(POLL);
    }
    return holding(index);
  }

  /** Those that answer, and hold this entry. */
  List<Voter> holding(long index) {
    // Ratis lists the followers in the same order in both.
    List<ServerRpcProto> answers = info.getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    long[] matched = Objects.requireNonNullElse(info.getFollowerMatchIndices(), new long[0]);
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < matched.length && matched.length == answers.size(); i++) {
      long silent = answers.get(i).getLastRpcElapsedTimeMs();
      if (matched[i] >= index && silent < RatisSettings.SHORTEST_ELECTION_TIMEOUT.toMillis()) {
        ids.add(answers.get(i).getId().getId().toStringUtf8());
      }
    }
    return voters.current().stream().filter(voter -> ids.contains(voter.id())).toList();
  }
}

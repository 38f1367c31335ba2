package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.evenmatch.base.Wire;
import tools.jackson.databind.JsonNode;

/** What must hold for a group of five voters, whatever the faults. */
final class RaftInvariants {
  private static final int COPIES = 3;

  /** A running log's files may be renamed or deleted in the middle of a reading. */
  private static final int READINGS = 10;

  private final ReplicaGroup group;
  private final Set<String> confirmed = ConcurrentHashMap.newKeySet();
  private final Map<Long, String> leaders = new HashMap<>();
  private final Map<Long, Long> committedTerms = new HashMap<>();

  RaftInvariants(ReplicaGroup group) {
    this.group = group;
  }

  int confirmedWrites() {
    return confirmed.size();
  }

  int terms() {
    return leaders.size();
  }

  /** A write has just been confirmed. */
  void confirmed(String mark) {
    confirmed.add(mark);
    assertThat(inSomeReading(() -> copies(mark) == COPIES))
        .as("a confirmed entry is on three disks: %s", mark)
        .isTrue();
  }

  private long copies(String mark) {
    return group.replicas().stream()
        .filter(
            replica -> {
              LockedState state = new LockedState();
              group.stored(replica, state);
              return ReplicaGroup.has(state, mark);
            })
        .limit(COPIES)
        .count();
  }

  /** A follower has just acknowledged a request. Only a later leader may take its entries back. */
  void acknowledged(RaftReplica follower, AppendEntriesRequestProto request) {
    TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
    assertThat(
            inSomeReading(
                () ->
                    end(group.stored(follower, null)).compareTo(last) >= 0
                        || follower.term() > request.getLeaderTerm()))
        .as("an acknowledged entry is on the disk: %s at %s", last, follower.name().id())
        .isTrue();
  }

  /** Checks one replica at any moment. For one thread at a time. */
  void check(RaftReplica replica) {
    String id = replica.name().id();
    synchronized (replica.division()) {
      if (replica.division().getInfo().isLeader()) {
        assertThat(leaders.computeIfAbsent(replica.term(), _ -> id))
            .as("a term has one leader")
            .isEqualTo(id);
      }
      try {
        checkCommitted(replica.division().getRaftLog(), id);
        checkVoters(replica);
      } catch (IllegalArgumentException | IllegalStateException e) {
        // A replica that was voted out closes its log.
        assertThat(replica.alive()).as("%s is closed: %s", id, e).isFalse();
      }
    }
  }

  private void checkCommitted(RaftLog log, String id) {
    for (long index = log.getStartIndex(); index <= log.getLastCommittedIndex(); index++) {
      TermIndex entry = log.getTermIndex(index);
      if (entry != null) {
        assertThat(committedTerms.computeIfAbsent(index, _ -> entry.getTerm()))
            .as("all commit the same entry: %s at %s", entry, id)
            .isEqualTo(entry.getTerm());
      }
    }
  }

  private void checkVoters(RaftReplica replica) {
    LogSummary memory = replica.summary();
    LogSummary disk = group.stored(replica, null);
    if (memory.readable() && disk.readable() && end(memory).equals(end(disk))) {
      assertThat(voters(memory.voters()))
          .as("memory's list of voters is the stored one: %s at %s", end(disk), disk.name().id())
          .isEqualTo(voters(disk.voters()));
    }
  }

  /** Checks voters that have applied all of the log, when nothing is written any more. */
  void checkAtRest(List<RaftReplica> voters) {
    for (RaftReplica voter : voters) {
      LockedState stored = new LockedState();
      assertThat(confirmed.stream().filter(mark -> !ReplicaGroup.has(voter.state(), mark)))
          .as("no confirmed entry is lost: %s", voter.name().id())
          .isEmpty();
      assertThat(tree(voter.state()))
          .as("states agree: %s", voter.name().id())
          .isEqualTo(tree(voters.getFirst().state()));
      assertThat(
              inSomeReading(
                  () ->
                      group.stored(voter, stored).health() == LogSummary.Health.WHOLE
                          && tree(stored).equals(tree(voter.state()))))
          .as("the stored log gives the state: %s", voter.name().id())
          .isTrue();
    }
  }

  /** The first snapshot lists them in another order than Ratis does. */
  private static List<Set<Voters.Voter>> voters(Voters voters) {
    return voters.sides().stream().map(Set::copyOf).toList();
  }

  private static boolean inSomeReading(BooleanSupplier holds) {
    return IntStream.range(0, READINGS).anyMatch(_ -> holds.getAsBoolean());
  }

  private static TermIndex end(LogSummary log) {
    return TermIndex.valueOf(log.term(), log.index());
  }

  private static JsonNode tree(LockedState state) {
    return Wire.decode(state.encode(), JsonNode.class);
  }
}

package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Mark;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ratis servers in this process, for the traps in Ratis that a whole cluster rarely meets. */
@Timeout(120)
final class RaftReplicaIT {
  @TempDir private Path dir;
  private final List<RaftReplica> replicas = new ArrayList<>();
  private final int port = FreePorts.find(4);
  private final Voter first = new Voter("a.1", "127.0.0.1:" + port);
  private final Voter second = new Voter("b.1", "127.0.0.1:" + (port + 2));
  private RaftReplica leader;

  @BeforeEach
  void found() throws IOException {
    Issuer.create(dir.resolve("keys"), List.of());
    Voters voters = Voters.of(List.of(first));
    FrameParts state = FrameParts.of(ClusterState.tolerating(2));
    StoredLog.create(
        dir, new LogName(1, first.id()), "c", FrameParts.of(new RaftSnapshot(voters, state)));
    leader = start(first, voters);
    leader.standFirst();
    while (leader.leadingTerm().isEmpty()) {
      Threads.sleep(Duration.ofMillis(10));
    }
  }

  @AfterEach
  void stop() {
    replicas.parallelStream().forEach(RaftReplica::close);
  }

  @Test
  void logIsCompactedAndARecruitGetsTheSnapshot() throws IOException {
    for (int i = 0; i < 1000; i++) {
      write(new Mark("mark" + i, new byte[32 << 10]));
    }
    leader.takeSnapshot();
    write(Mark.of("after"));
    RaftReplica recruit = start(second, Voters.NONE);
    leader.changeVoters(List.of(first, second));
    write(Mark.of("last"));

    try (Stream<Path> files = Files.walk(dir.resolve(leader.name().folder()))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(16 << 20);
    }
    for (RaftReplica replica : List.of(leader, recruit)) {
      LockedState state = new LockedState();
      assertThat(StoredLog.read(dir, replica.name(), state).health())
          .isEqualTo(LogSummary.Health.WHOLE);
      assertThat(List.of("mark0", "after", "last"))
          .allMatch(name -> state.read(new Mark.Find(name)::read));
      assertThat(state.<Integer>read(read -> read.members().tolerate())).isEqualTo(2);
    }
  }

  @Test
  void nodeWithAnotherRaftIdIsNeverCountedAndIsGivenUpUnderSteadyWrites() throws IOException {
    RaftReplica stranger = start(new Voter("b.2", second.address()), Voters.NONE);
    Thread writer = Threads.repeat("writer", Duration.ofMillis(50), () -> write(Mark.of("busy")));
    try {
      assertThatThrownBy(() -> leader.changeVoters(List.of(first, second)))
          .hasMessageContaining("NOPROGRESS");
    } finally {
      writer.interrupt();
    }

    assertThat(stranger.summary().readable()).isFalse();
    assertThat(leader.settledVoters()).contains(Voters.of(List.of(first)));
  }

  @Test
  void changeThatAllowsTwoSeparateMajoritiesIsRefused() throws IOException {
    start(second, Voters.NONE);

    assertThatThrownBy(() -> leader.changeVoters(List.of(second)))
        .hasMessageContaining("separate majorities");
    assertThat(leader.settledVoters()).contains(Voters.of(List.of(first)));
  }

  /** A sender fails when the log is trimmed under it, and Ratis then starts another. */
  @Test
  void recruitBecomesAVoterThoughItsSenderFails() throws IOException {
    start(second, Voters.NONE);
    AtomicBoolean failed = new AtomicBoolean();
    CodeInjectionForTesting.put(
        GrpcServicesImpl.GRPC_SEND_SERVER_REQUEST,
        (_, _, _) -> {
          if (!failed.getAndSet(true)) {
            throw new IllegalStateException("the sender fails");
          }
          return true;
        });
    try {
      assertThat(CompletableFuture.runAsync(() -> leader.changeVoters(List.of(first, second))))
          .succeedsWithin(RaftNodeManager.TIMEOUT);
    } finally {
      CodeInjectionForTesting.remove(GrpcServicesImpl.GRPC_SEND_SERVER_REQUEST);
    }
    assertThat(failed).isTrue();
  }

  @Test
  void leadIsHandedOver() throws IOException {
    RaftReplica successor = start(second, Voters.NONE);
    leader.changeVoters(List.of(first, second));
    write(Mark.of("caught up"));

    leader.handOver(second);

    assertThat(leader.followed()).contains(second);
    assertThat(successor.term()).isEqualTo(leader.term());
  }

  @Test
  void aCandidateThatNobodyAnswersStopsRaisingTheTerm() throws IOException {
    RaftReplica follower = start(second, Voters.NONE);
    leader.changeVoters(List.of(first, second));
    write(Mark.of("caught up"));
    leader.close();
    replicas.remove(leader);
    FastElection fastElection =
        new FastElection(new LoopbackRpc.Network().node(second.address()), Optional::empty);
    try (ServerSocket _ = new ServerSocket(port + 1, 50, InetAddress.getLoopbackAddress())) {
      fastElection.step(follower, true);
      follower.succeed(first);
      long forced = follower.term();
      long start = System.nanoTime();
      while (!Threads.passed(RatisSettings.LONGEST_ELECTION_TIMEOUT.multipliedBy(4), start)) {
        fastElection.step(follower, true);
        Threads.sleep(Duration.ofMillis(50));
      }
      assertThat(follower.term()).isEqualTo(forced + 1);
    }
  }

  @Test
  void theLargestEntryIsReplicatedAndReadBack() throws IOException {
    RaftReplica follower = start(second, Voters.NONE);
    leader.changeVoters(List.of(first, second));
    write(new Mark("large", new byte[LeaderSession.BATCH_BYTES - 256]));
    write(Mark.of("after"));

    for (RaftReplica replica : List.of(leader, follower)) {
      LockedState state = new LockedState();
      assertThat(StoredLog.read(dir, replica.name(), state).health())
          .isEqualTo(LogSummary.Health.WHOLE);
      assertThat(List.of("large", "after")).allMatch(name -> state.read(new Mark.Find(name)::read));
    }
  }

  @Test
  void anEntryThatCannotBeReadStopsTheVoterAndDamagesItsLog() {
    write(Mark.of("before"));
    byte[] unknown = Wire.encode(Map.of("@c", ".FromTheFuture"));
    Thread.startVirtualThread(
        () -> assertThatThrownBy(() -> leader.append(LockedState.entry(List.of(unknown)))));
    while (leader.alive()) {
      Threads.sleep(Duration.ofMillis(10));
    }

    assertThat(StoredLog.read(dir, leader.name(), new LockedState()).health())
        .isEqualTo(LogSummary.Health.DAMAGED);
  }

  private void write(Mark mark) {
    leader.append(LockedState.entry(List.of(Wire.encode(mark))));
  }

  private RaftReplica start(Voter voter, Voters initialVoters) throws IOException {
    Credentials credentials = Credentials.load(dir.resolve("keys"), Role.NODE);
    RaftNodeManager.Setup setup =
        new RaftNodeManager.Setup(
            voter.name(), voter.address(), Address.parse(voter.address()), credentials);
    replicas.add(
        new RaftReplica(dir, new LogName(1, voter.id()), "c", initialVoters, setup, () -> {}));
    return replicas.getLast();
  }
}

package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Supervisor;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Stall;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.security.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is slow to apply, or cannot be read for a time, must not spoil a cluster's start. */
@Timeout(60)
final class SlowReplayTest {
  private static final Hello HELLO = Hello.of("cluster");

  private final AtomicInteger applied = new AtomicInteger();
  private long generation = 1;
  private String address;
  private Rpc rpc;
  private ReplicaGroup ports;
  private DataFolder folder;
  private RaftNodeManager.Setup setup;
  private RaftNodeManager raftNode;
  private RaftReplica leader;

  @BeforeEach
  void start(@TempDir Path dir) {
    Credentials keys = ReplicaGroup.keys(dir);
    ports = new ReplicaGroup(dir, keys, _ -> {}, _ -> {});
    Voter voter = ports.newVoter("only");
    address = voter.address();
    rpc = new LoopbackRpc.Network().node(address);
    folder = DataFolder.open(dir.resolve("only"));
    setup =
        new RaftNodeManager.Setup(
            voter.name(), voter.address(), Address.parse(voter.address()), keys);
    raftNode = new RaftNodeManager(setup, folder, _ -> true, () -> false, () -> {});
    raftNode.serve(rpc);
    promise();
    Voters voters = Voters.of(List.of(voter));
    byte[] snapshot = RaftSnapshot.file(voters, () -> FrameParts.of(ClusterState.tolerating(0)));
    rpc.upload(
        address,
        RaftNodeManager.BOOTSTRAP,
        new RaftNodeManager.Bootstrap(HELLO, new LogName(generation, voter.id()), voters),
        ByteBuffer.wrap(snapshot),
        RaftNodeManager.TIMEOUT);
    leader = raftNode.replica().orElseThrow();
    leader.standFirst();
    ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
  }

  @AfterEach
  void stop() {
    raftNode.close();
    folder.close();
    ports.close();
  }

  @Test
  void aSlowStopHoldsUpTheVoteButNotTheProcess() {
    Semaphore gate = new Semaphore(0);
    var _ =
        CompletableFuture.runAsync(
            () -> write(gate::acquireUninterruptibly), Thread::startVirtualThread);
    ReplicaGroup.await(gate::hasQueuedThreads);
    try {
      assertThatThrownBy(this::seal).hasMessageContaining("still stopping");
      assertThatThrownBy(() -> raftNode.inspect(HELLO)).hasMessageContaining("still stopping");
    } finally {
      gate.release(2);
    }

    assertThat(Retry.call(RaftNodeManager.TIMEOUT, this::seal).health())
        .isEqualTo(LogSummary.Health.WHOLE);
  }

  @Test
  void theRaftGroupIsThatOfOneClusterOnly() {
    assertThat(leader.division().getGroup().getGroupId().getUuid())
        .isEqualTo(leader.name().group(HELLO.cluster()))
        .isNotEqualTo(leader.name().group("a copy"));
  }

  @Test
  void aNodeAnswersWhileItReplays() {
    Semaphore gate = new Semaphore(1);
    write(gate::acquireUninterruptibly);
    LogSummary log = seal();

    var replay =
        CompletableFuture.supplyAsync(() -> raftNode.replay(log), Thread::startVirtualThread);
    try {
      ReplicaGroup.await(gate::hasQueuedThreads);
      assertThat(raftNode.inspect(HELLO).logs()).containsExactly(log);
      assertThat(replay).isNotDone();
    } finally {
      gate.release();
    }
    assertThat(Threads.get(replay)).isNotEmpty();
  }

  @Test
  void aStartThatWasOutbidDoesNotReplayAgain() {
    write(() -> {});
    byte[] first = raftNode.replay(seal());

    assertThat(raftNode.replay(seal())).isEqualTo(first);
    assertThat(applied).hasValue(2);
  }

  @Test
  void slowEntriesAreSoonBehindASnapshot() {
    write(() -> Threads.sleep(Duration.ofSeconds(3)));
    long end = leader.summary().index();
    ReplicaGroup.await(
        () -> leader.division().getStateMachine().getLatestSnapshot().getIndex() == end);
    ReplicaGroup.write(leader, "later");

    LockedState state = new LockedState();
    state.restore(raftNode.replay(seal()));

    assertThat(applied).hasValue(1);
    assertThat(ReplicaGroup.has(state, "later")).isTrue();
  }

  @Test
  void aStartNeverHoldsThePlainState() throws IOException {
    seal();
    LeaderClient link = new LeaderClient(rpc, folder);
    new GroupBootstrap(
            rpc, folder, link, raftNode, new Checkpoints(rpc, folder), address, List.of())
        .step(false);

    var first = raftNode.replica().orElseThrow().division().getStateMachine().getLatestSnapshot();
    byte[] file = Files.readAllBytes(first.getFiles().getFirst().getPath());
    assertThat(Compression.isFrame((byte[]) Wire.decode(file, Map.class).get("state"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot.1_1", "log_inprogress", "confirmed", "sm", "current"})
  void aFailedReadIsNoVerdict(String prefix, @TempDir Path aside) throws IOException {
    write(() -> {});
    LogSummary whole = leader.summary();
    raftNode.close();
    raftNode = new RaftNodeManager(setup, folder, _ -> true, () -> false, () -> {});
    rpc = new LoopbackRpc.Network().node(address);
    raftNode.serve(rpc);
    Path file = logFile(prefix);
    Path kept = Files.move(file, aside.resolve("kept"));
    // The first gives EIO when it is read, and the second fails every call.
    Files.createSymbolicLink(file, Files.isRegularFile(kept) ? Path.of("/proc/self/mem") : file);

    assertThatThrownBy(() -> raftNode.inspect(HELLO))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    assertThatThrownBy(this::promise).hasMessageContaining("cannot be read just now");
    assertThatThrownBy(() -> raftNode.replay(whole)).hasMessageContaining("cannot be read");
    assertThat(rpc.call(address, RaftNodeManager.STATUS, HELLO, RaftNodeManager.TIMEOUT).logs())
        .map(LogSummary::name)
        .containsExactly(whole.name());

    Files.delete(file);
    Files.move(kept, file);
    assertThat(raftNode.inspect(HELLO).logs()).containsExactly(whole);
  }

  @Test
  void aLogThatFailsItsReplayIsNotOfferedUntilItCanBeRead(@TempDir Path aside) throws IOException {
    LogSummary whole = seal();
    Path file = logFile("snapshot.1_1");
    Path kept = Files.move(file, aside.resolve("kept"));
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));

    assertThatThrownBy(() -> raftNode.replay(whole)).hasMessageContaining("cannot be read");
    assertThatThrownBy(() -> raftNode.inspect(HELLO)).hasMessageContaining("cannot be read");

    Files.delete(file);
    Files.move(kept, file);
    assertThat(raftNode.inspect(HELLO).logs()).containsExactly(whole);
  }

  @Test
  void aStartLooksAgainAtADamagedLog() throws IOException {
    LogSummary whole = seal();
    Path snapshot = logFile("snapshot.1_1");
    byte[] good = Files.readAllBytes(snapshot);
    Files.write(snapshot, new byte[good.length]);
    assertThatThrownBy(() -> raftNode.replay(whole)).hasMessageContaining("has changed");
    assertThat(raftNode.inspect(HELLO).bestLog()).isEmpty();

    Files.write(snapshot, good);

    assertThat(seal()).isEqualTo(whole);
  }

  @Test
  void aFailedListingIsNotTakenForNoLog(@TempDir Path other) throws IOException {
    try (DataFolder failing = DataFolder.open(other)) {
      Files.createSymbolicLink(other.resolve("raft"), other.resolve("raft"));

      assertThatThrownBy(() -> RaftNodeManager.newestLog(failing))
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }
  }

  @Test
  void aStopThatFailedIsTriedAgain() {
    ServerStop stop = new ServerStop("only");
    Runnable close =
        () -> {
          if (applied.incrementAndGet() < 3) {
            throw new IllegalStateException("no descriptor");
          }
        };

    assertThatThrownBy(() -> stop.begin(close)).hasMessageContaining("no descriptor");
    assertThatThrownBy(stop::requireDone).hasMessageContaining("no descriptor");
    stop.requireDone();
    stop.requireDone();
    assertThat(applied).hasValue(3);
  }

  private Path logFile(String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(folder.path().resolve("raft"))) {
      return files
          .filter(f -> f.toFile().getName().startsWith(prefix))
          .sorted()
          .toList()
          .getFirst();
    }
  }

  private void write(Runnable work) {
    Stall stall =
        Stall.doing(
            () -> {
              applied.incrementAndGet();
              work.run();
            });
    leader.append(LockedState.entry(List.of(Wire.encode(stall))));
  }

  private LogSummary seal() {
    return promise().bestLog().orElseThrow();
  }

  private RaftNodeReport promise() {
    RaftNodeManager.Seal seal = new RaftNodeManager.Seal(HELLO, ++generation);
    return rpc.call(address, RaftNodeManager.SEAL, seal, RaftNodeManager.TIMEOUT);
  }

  @Test
  void aStopIsWatchedUntilItHasSucceeded() {
    ServerStop stop = new ServerStop("watched");
    Runnable close =
        () -> {
          if (applied.incrementAndGet() < 2) {
            throw new IllegalStateException("no descriptor");
          }
        };
    String name = "the stop of the Raft server of watched";

    assertThatThrownBy(() -> stop.begin(close)).hasMessageContaining("no descriptor");
    assertThat(Supervisor.tick(1)).contains(name);

    stop.requireDone();
    assertThat(Supervisor.tick(1)).doesNotContain(name);
  }
}

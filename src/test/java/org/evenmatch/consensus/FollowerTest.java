package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.TlsChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.evenmatch.base.Wire;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Threads;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.local.TestCluster;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Mark;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower with a stalled disk, or with repeated entries. The test is its leaders. */
final class FollowerTest {
  private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";
  private static final String FOLLOWER = "follower.1";

  @TempDir private Path dir;
  private final CompletableFuture<Boolean> diskWorks = new CompletableFuture<>();
  private final LogName log = new LogName(1, FOLLOWER);
  private Replica follower;
  private ManagedChannel channel;

  @BeforeEach
  void start() throws IOException {
    int port = TestCluster.freePorts(6);
    Voter self = new Voter(FOLLOWER, "127.0.0.1:" + port);
    Voters voters =
        Voters.of(
            List.of(
                self,
                new Voter("leader.5", "127.0.0.1:" + (port + 2)),
                new Voter("leader.6", "127.0.0.1:" + (port + 4))));
    byte[] state = Wire.encode(ClusterState.tolerating(1));
    StoredLog.create(dir, log, new Snapshot(voters, state).toFile());
    Issuer.create(dir.resolve("keys"), List.of());
    Credentials keys = Credentials.load(dir.resolve("keys"), Role.NODE);
    CodeInjectionForTesting.put(LOG_WRITER, (_, _, _) -> diskWorks.join());
    Seat.Setup setup =
        new Seat.Setup(self.name(), self.address(), Address.parse(self.address()), keys);
    follower = new Replica(dir, log, voters, setup, () -> {});
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                port + 1,
                TlsChannelCredentials.newBuilder()
                    .keyManager(keys.keyManager())
                    .trustManager(keys.trustNodes())
                    .build())
            .build();
  }

  @AfterEach
  void stop() {
    diskWorks.complete(true);
    CodeInjectionForTesting.remove(LOG_WRITER);
    channel.shutdownNow();
    follower.close();
  }

  @Test
  void newLeadersEntryReplacesOneThatIsBeingWritten() {
    sendFirst();

    assertWrittenBeforeAcknowledged(send(6, "new"), 2, "new");
  }

  @Test
  void longerRepeatIsWrittenWhole() {
    sendFirst();

    assertWrittenBeforeAcknowledged(send(5, "first", "second"), 3, "second");
  }

  @Test
  void repeatWaitsForTheDiskToo() {
    sendFirst();

    assertWrittenBeforeAcknowledged(send(5, "first"), 2, "first");
  }

  /** The list in which a recruit has the last voter's place. */
  private LogEntryProto.Builder listWith(String recruit) {
    List<Voter> next = new ArrayList<>(follower.voters().current());
    next.set(2, new Voter(recruit, next.get(2).address()));
    return LogEntryProto.newBuilder()
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(RatisSettings.peers(next))));
  }

  private void sendChangeOfVoters() {
    diskWorks.complete(true);
    Threads.get(send(5, List.of(entry("first"), entry("second"), listWith("recruit.1")), 0));
    assertThat(follower.voters().has("recruit.1")).isTrue();
  }

  @Test
  void listSurvivesTheRequestThatOverwritesOlderEntries() {
    sendChangeOfVoters();

    AppendEntriesReplyProto reply =
        Threads.get(
            send(6, List.of(entry("first").setTerm(5), entry("other"), listWith("recruit.2")), 4));

    assertThat(reply.getMatchIndex()).isEqualTo(4);
    assertThat(reply.getFollowerCommit()).isEqualTo(4);
    assertThat(follower.voters().has("recruit.2")).isTrue();
  }

  @Test
  void listThatOverwritesAnEntryIsKeptAndWaitsForTheDisk() {
    sendFirst();

    CompletableFuture<AppendEntriesReplyProto> reply = send(6, List.of(listWith("recruit.2")), 2);

    assertThat(Threads.await(reply, Duration.ofMillis(500))).as("acknowledged early").isFalse();
    diskWorks.complete(true);
    assertThat(Threads.get(reply).getMatchIndex()).isEqualTo(2);
    assertThat(follower.voters().has("recruit.2")).isTrue();
  }

  @Test
  void deposedLeadersListOverwritesNothing() {
    diskWorks.complete(true);
    Threads.get(send(6, "first", "second"));

    AppendEntriesReplyProto reply = Threads.get(send(5, List.of(listWith("recruit.2")), 0));

    assertThat(reply.getResult()).isEqualTo(AppendResult.NOT_LEADER);
    assertThat(follower.summary().index()).isEqualTo(3);
    assertThat(follower.voters().has("recruit.2")).isFalse();
  }

  @Test
  void nextLeadersRepeatKeepsTheListButNeitherAcknowledgesNorCommitsIt() {
    sendChangeOfVoters();

    AppendEntriesReplyProto reply = Threads.get(send(6, List.of(entry("first").setTerm(5)), 4));

    assertThat(follower.voters().has("recruit.1")).isTrue();
    assertThat(reply.getMatchIndex()).isEqualTo(2);
    assertThat(reply.getNextIndex()).isEqualTo(3);
    assertThat(reply.getFollowerCommit()).isEqualTo(2);
  }

  @Test
  void nextLeadersOwnEntryTakesTheListAway() {
    sendChangeOfVoters();

    assertThat(Threads.get(send(6, "other")).getMatchIndex()).isEqualTo(2);
    assertThat(follower.summary().index()).isEqualTo(2);
    assertThat(follower.voters().has("recruit.1")).isFalse();
  }

  @Test
  void lateRepeatKeepsALaterListOfVoters() {
    sendChangeOfVoters();

    assertThat(Threads.get(send(5, "first")).getResult()).isEqualTo(AppendResult.SUCCESS);
    assertThat(follower.summary().index()).isEqualTo(4);
    assertThat(follower.voters().has("recruit.1")).isTrue();

    assertThat(Threads.get(send(6, "new")).getMatchIndex()).isEqualTo(2);
    assertThat(follower.voters().has("recruit.1")).as("a new leader takes it back").isFalse();
  }

  private void sendFirst() {
    CompletableFuture<AppendEntriesReplyProto> reply = send(5, "first");
    while (follower.summary().index() < 2) {
      assertThat(Threads.await(reply, Duration.ofMillis(10))).isFalse();
    }
  }

  private void assertWrittenBeforeAcknowledged(
      CompletableFuture<AppendEntriesReplyProto> reply, long index, String mark) {
    assertThat(Threads.await(reply, Duration.ofMillis(500))).as("acknowledged early").isFalse();
    diskWorks.complete(true);

    assertThat(Threads.get(reply).getResult()).isEqualTo(AppendResult.SUCCESS);
    assertThat(Threads.get(reply).getMatchIndex()).isEqualTo(index);
    LockedState state = new LockedState();
    assertThat(StoredLog.read(dir, log, state).index()).isEqualTo(index);
    assertThat(state.<Boolean>read(new Mark.Find(mark)::read)).as(mark + " is written").isTrue();
  }

  private static LogEntryProto.Builder entry(String mark) {
    byte[] entry = LockedState.entry(List.of(Wire.encode(Mark.of(mark))));
    return LogEntryProto.newBuilder()
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFrom(entry)));
  }

  private CompletableFuture<AppendEntriesReplyProto> send(long term, String... marks) {
    return send(term, Stream.of(marks).map(FollowerTest::entry).toList(), 0);
  }

  /** Sends entries that follow the first snapshot, on a stream of their own. */
  private CompletableFuture<AppendEntriesReplyProto> send(
      long term, List<LogEntryProto.Builder> entries, long committed) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8("leader." + term))
                    .setReplyId(ByteString.copyFromUtf8(FOLLOWER))
                    .setRaftGroupId(
                        ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(log.group()))))
            .setLeaderTerm(term)
            .setLeaderCommit(committed)
            .setPreviousLog(TermIndex.valueOf(1, 1).toProto());
    for (LogEntryProto.Builder entry : entries) {
      long written = entry.getTerm() > 0 ? entry.getTerm() : term;
      request.addEntries(entry.setTerm(written).setIndex(2 + request.getEntriesCount()));
    }
    CompletableFuture<AppendEntriesReplyProto> reply = new CompletableFuture<>();
    RaftServerProtocolServiceGrpc.newStub(channel)
        .appendEntries(
            new StreamObserver<>() {
              @Override
              public void onNext(AppendEntriesReplyProto answer) {
                reply.complete(answer);
              }

              @Override
              public void onError(Throwable problem) {
                reply.completeExceptionally(problem);
              }

              @Override
              public void onCompleted() {}
            })
        .onNext(request.build());
    return reply;
  }
}

package org.evenmatch.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.metadata.Mark;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real follower, whose log ends at entry 1. The test is its leaders of terms 5 and 6. */
@Timeout(60)
abstract class LoneFollower {
  final CompletableFuture<Boolean> diskWorks = new CompletableFuture<>();
  ReplicaGroup group;
  RaftReplica follower;

  @BeforeEach
  void start(@TempDir Path dir) {
    group = new ReplicaGroup(dir, ReplicaGroup.keys(dir), ReplicaGroup::neverStand, _ -> {});
    Voter self = group.newVoter("follower");
    Voter fifth = new Voter("leader.5", group.newVoter("leader").address());
    Voter sixth = new Voter("leader.6", group.newVoter("leader").address());
    follower = group.start(self, Voters.of(List.of(self, fifth, sixth)));
  }

  @AfterEach
  void stop() {
    diskWorks.complete(true);
    group.close();
  }

  RaftServer server() {
    return follower.division().getRaftServer();
  }

  RaftLog log() {
    return follower.division().getRaftLog();
  }

  void stallDisk() {
    SlowDisk.stall(log(), diskWorks);
  }

  /** The voters with a recruit in the place of the leader of term 5. */
  Voters votersWith(String recruit) {
    List<Voter> next = new ArrayList<>(follower.voters().current());
    next.add(new Voter(recruit, next.remove(1).address()));
    return Voters.of(next);
  }

  static LogEntryProto.Builder list(Voters voters) {
    return LogEntryProto.newBuilder()
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(RatisSettings.peers(voters.current()))));
  }

  static LogEntryProto.Builder entry(String mark) {
    byte[] entry = LockedState.entry(List.of(Wire.encode(Mark.of(mark))));
    return LogEntryProto.newBuilder()
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFrom(entry)));
  }

  CompletableFuture<AppendEntriesReplyProto> send(long term, String... marks) {
    return send(term, Stream.of(marks).map(LoneFollower::entry).toList(), 0);
  }

  /** Sends entries from index 2 on. Those without a term get the sender's. */
  CompletableFuture<AppendEntriesReplyProto> send(
      long term, List<LogEntryProto.Builder> entries, long committed) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(from(term))
            .setLeaderTerm(term)
            .setLeaderCommit(committed)
            .setPreviousLog(TermIndex.valueOf(1, 1).toProto());
    for (LogEntryProto.Builder entry : entries) {
      long written = entry.getTerm() > 0 ? entry.getTerm() : term;
      request.addEntries(entry.setTerm(written).setIndex(2 + request.getEntriesCount()));
    }
    try {
      return server().appendEntriesAsync(request.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Whether the follower elects, for term 6, a candidate whose log ends at this index of term 5.
   */
  boolean elects(long index) throws IOException {
    return server()
        .requestVote(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(from(6))
                .setCandidateTerm(6)
                .setCandidateLastEntry(TermIndex.valueOf(5, index).toProto())
                .build())
        .getServerReply()
        .getSuccess();
  }

  RaftRpcRequestProto.Builder from(long term) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8("leader." + term))
        .setReplyId(server().getId().toByteString())
        .setRaftGroupId(
            ProtoUtils.toRaftGroupIdProtoBuilder(follower.division().getMemberId().getGroupId()));
  }
}

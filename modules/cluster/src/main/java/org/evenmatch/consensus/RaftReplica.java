package org.evenmatch.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Threads;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server. It starts on a new log, and that log is never run again. */
final class RaftReplica {
  private static final long SNAPSHOT_MILLIS = 60_000;

  /** Held, because java.util.logging forgets the level of a logger that nothing refers to. */
  private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

  private interface Request {
    CompletableFuture<RaftClientReply> send() throws IOException;
  }

  private final LogName name;
  private final Path folder;
  private final boolean firstVoter;
  private final MetadataStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId group;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final Lock writing = new ReentrantLock(true);

  /**
   * Starts the server.
   *
   * @param initialVoters the group's first voters, or none to wait for a leader's snapshot
   */
  RaftReplica(
      Path parent,
      LogName name,
      String cluster,
      Voters initialVoters,
      RaftNodeManager.Setup setup,
      Runnable onRoleChange)
      throws IOException {
    this(parent, name, cluster, initialVoters, setup, onRoleChange, _ -> {});
  }

  /** Starts the server with changed settings. */
  RaftReplica(
      Path parent,
      LogName name,
      String cluster,
      Voters initialVoters,
      RaftNodeManager.Setup setup,
      Runnable onRoleChange,
      Consumer<RaftProperties> change)
      throws IOException {
    ExitUtils.disableSystemExit();
    GRPC_LOG.setLevel(Level.SEVERE);
    this.name = name;
    folder = parent.resolve(name.folder());
    stateMachine = new MetadataStateMachine(initialVoters.stable(), onRoleChange);
    group = RaftGroupId.valueOf(name.group(cluster));
    firstVoter = initialVoters.current().stream().limit(1).anyMatch(v -> v.id().equals(name.id()));
    RaftProperties settings = RatisSettings.properties(folder, setup.listen());
    change.accept(settings);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(name.id()))
            .setGroup(RaftGroup.valueOf(group, RatisSettings.peers(initialVoters.current())))
            .setStateMachine(stateMachine)
            .setProperties(settings)
            .setParameters(RatisSettings.parameters(setup.credentials(), name.id()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    division = server.getDivision(group);
    try {
      server.start();
      ConfirmedIndex.write(folder, -1);
    } catch (IOException | RuntimeException e) {
      division.close();
      server.close();
      throw e;
    }
  }

  LogName name() {
    return name;
  }

  LockedState state() {
    return stateMachine.state();
  }

  /** False once Ratis has given up, as when its disk fails or it is voted out. */
  boolean alive() {
    return division.getInfo().isAlive() && !stateMachine.logFailed();
  }

  boolean voting() {
    return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING && alive();
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  /** The term in which this server leads, once it has applied all earlier terms' entries. */
  OptionalLong leadingTerm() {
    long term = term();
    boolean leading = alive() && division.getInfo().isLeaderReady() && term == term();
    return leading ? OptionalLong.of(term) : OptionalLong.empty();
  }

  /** The voters at the end of the log. */
  Voters voters() {
    RaftConfiguration latest = division.getRaftConf();
    return RatisSettings.voters(latest.getCurrentPeers(), latest.getPreviousPeers());
  }

  /** The voters, unless a change of them is under way or uncommitted. */
  Optional<Voters> settledVoters() {
    return Optional.of(stateMachine.voters()).filter(Voters::stable).filter(voters()::equals);
  }

  /** Whether this server votes, and finds itself in a settled list of voters. */
  boolean upToDate() {
    return voting() && settledVoters().filter(voters -> voters.has(name.id())).isPresent();
  }

  LogSummary summary() {
    TermIndex last = lastEntry();
    return stateMachine.voters().current().isEmpty()
        ? LogSummary.unreadable(name)
        : new LogSummary(name, last.getTerm(), last.getIndex(), voters(), LogSummary.Health.WHOLE);
  }

  RaftServer.Division division() {
    return division;
  }

  private TermIndex lastEntry() {
    return Objects.requireNonNullElse(
        division.getRaftLog().getLastEntryTermIndex(), stateMachine.getLastAppliedTermIndex());
  }

  /** Commits and applies an entry. */
  List<CommandOutcome> append(byte[] entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(group)
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    Future<RaftClientReply> reply;
    writing.lock();
    try {
      reply = send(() -> server.submitClientRequestAsync(request));
    } finally {
      writing.unlock();
    }
    return ((MetadataStateMachine.Outcomes) complete(reply).getMessage()).list();
  }

  /** The same, for an entry whose outcome a client will hear. One thread calls this. */
  List<CommandOutcome> confirm(byte[] entry) {
    List<CommandOutcome> outcomes = append(entry);
    if (voters().current().size() == 1) {
      try {
        ConfirmedIndex.write(folder, division.getRaftLog().getLastCommittedIndex());
      } catch (IOException e) {
        throw new Failure(Failure.Kind.NOT_NOW, "cannot confirm an entry: " + e, e);
      }
    }
    return outcomes;
  }

  /** Returns once the new voters have caught up and the change is committed. */
  void changeVoters(List<Voter> voters) {
    if (!voters().meets(voters)) {
      throw Failure.notNow("the change of voters would allow two separate majorities");
    }
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            client, server.getId(), group, calls.incrementAndGet(), RatisSettings.peers(voters));
    Future<RaftClientReply> reply = send(() -> server.setConfigurationAsync(request));
    // Ratis gives up on a silent recruit only while no entry is written for an election timeout.
    while (!Threads.await(reply, RatisSettings.RECRUIT_SILENCE)
        && !Thread.currentThread().isInterrupted()) {
      writing.lock();
      try {
        Threads.await(reply, RatisSettings.LONGEST_ELECTION_TIMEOUT.plusSeconds(1));
      } finally {
        writing.unlock();
      }
    }
    complete(reply);
  }

  /** Gives up the lead to the successor or, without one, to whoever wins the next election. */
  void handOver(@Nullable Voter successor) {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            client,
            server.getId(),
            group,
            calls.incrementAndGet(),
            successor == null ? null : RaftPeerId.valueOf(successor.id()),
            RatisSettings.LONGEST_ELECTION_TIMEOUT.toMillis());
    complete(send(() -> server.transferLeadershipAsync(request)));
  }

  /** Returns once a snapshot has all that was applied before this call. */
  void takeSnapshot() {
    long applied = division.getInfo().getLastAppliedIndex();
    while (complete(requestSnapshot()).getLogIndex() < applied) {
      stateMachine.requireSnapshot();
      stateMachine.awaitDraft();
    }
  }

  /** Ratis only counts entries, and one entry may hold thousands of batches. It does not wait. */
  void snapshotIfSlowToReplay() {
    if (stateMachine.claimSnapshot()) {
      var _ = requestSnapshot();
    }
  }

  private Future<RaftClientReply> requestSnapshot() {
    return send(
        () ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    client, server.getId(), group, calls.incrementAndGet(), SNAPSHOT_MILLIS, 1)));
  }

  /** The leader that this server follows. */
  Optional<Voter> followed() {
    DivisionInfo info = division.getInfo();
    String leader = String.valueOf(info.getLeaderId());
    return voters().all().filter(voter -> info.isFollower() && voter.id().equals(leader)).findAny();
  }

  FastElection.Contact contact() {
    RoleInfoProto role = division.getInfo().getRoleInfoProto();
    long silent = role.getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
    return new FastElection.Contact(term(), lastEntry().getIndex(), silent);
  }

  /** Stands for election at once, unless the term in which {@code leader} led is over. */
  void succeed(Voter leader) {
    standAfter(leader.id());
  }

  /** Stands for election at once, unless this server knows of a leader or a term. */
  void standFirst() {
    standAfter(name.id());
  }

  private void standAfter(String leader) {
    try {
      server.startLeaderElection(
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(from(leader))
              .setLeaderLastEntry(lastEntry().toProto())
              .build());
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot call an election: " + e, e);
    }
  }

  /** Whether its group is new, and this is the voter that should call the first election. */
  boolean standsFirst() {
    return firstVoter && term() == 0;
  }

  boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  /**
   * Makes a candidate of this term a follower. Ratis has no call for that, but a server steps down
   * when it grants a vote, and this one asks again for the vote that it has given itself.
   */
  void withdraw(long term) {
    try {
      server.requestVote(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(from(name.id()))
              .setCandidateTerm(term)
              .setCandidateLastEntry(lastEntry().toProto())
              .build());
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot leave the election: " + e, e);
    }
  }

  private RaftRpcRequestProto.Builder from(String sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(sender).toByteString())
        .setReplyId(server.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group));
  }

  /** Stops the server. It acknowledges nothing afterwards. */
  void close() {
    try {
      server.close();
      // After a close that failed midway, Ratis skips the rest in a second one.
      division.close();
      server.getServerRpc().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Future<RaftClientReply> send(Request request) {
    try {
      return request.send();
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "the voters are not ready: " + e.getMessage(), e);
    }
  }

  private static RaftClientReply complete(Future<RaftClientReply> pending) {
    RaftClientReply reply = Threads.get(pending);
    if (!reply.isSuccess()) {
      throw new Failure(
          Failure.Kind.NOT_NOW,
          "the voters did not agree: " + reply.getException(),
          reply.getException());
    }
    return reply;
  }
}

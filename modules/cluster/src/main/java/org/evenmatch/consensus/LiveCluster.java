package org.evenmatch.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.DiskMonitor;
import org.evenmatch.membership.HeartbeatRequest;
import org.evenmatch.membership.HeartbeatSender;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.LeadersMetadata;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.NodeGate;
import org.evenmatch.membership.Phase;
import org.evenmatch.membership.StateReader;
import org.evenmatch.membership.Threads;
import org.evenmatch.membership.Vitals;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;

/** This node's membership of a real cluster, as a voter or not. */
public final class LiveCluster implements Cluster, AutoCloseable {
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration LEADERLESS_CHECK = Duration.ofMillis(200);
  private static final Duration PROBE = Duration.ofSeconds(1);
  private static final Duration ROOM_CHECK = Duration.ofSeconds(10);
  private static final Duration DISK_WATCH = Duration.ofSeconds(1);
  private static final int STALLED_LOOKS = 20;
  private static final Duration LEADER_WATCH = Duration.ofMillis(50);

  /** In a cluster with fewer, a node asks often whether it is ready. */
  private static final int FEW_MEMBERS = 50;

  private final DataFolder folder;
  private final LeaderClient link;
  private final HeartbeatSender heartbeatSender;
  private final RaftNodeManager raftNode;
  private final LeaderLifecycle lifecycle;
  private final GroupBootstrap bootstrap;
  private final FastElection fastElection;
  private final List<Thread> threads = new ArrayList<>();
  private final Abdication abdication = new Abdication();
  private final CallLimit calls = new CallLimit(METADATA_TIMEOUT);
  private final LogStall logStall = new LogStall(STALLED_LOOKS);
  private volatile String lacks = "its services do not run yet";
  private volatile boolean closed;

  /**
   * Starts to look for the cluster.
   *
   * @param self this node's settings; its id is taken from the folder
   * @param listen where {@code rpc} listens; as a voter, the node uses the next port too
   */
  public LiveCluster(
      TlsRpc rpc,
      DataFolder folder,
      Member self,
      Address listen,
      List<String> seeds,
      Credentials credentials) {
    this.folder = folder;
    rpc.guard(new NodeGate(folder, self.address()));
    link = new LeaderClient(rpc, folder);
    heartbeatSender = new HeartbeatSender(link, folder, self, seeds, this::holdsLog);
    Checkpoints checkpoints = new Checkpoints(rpc, folder);
    RaftNodeManager.Setup setup =
        new RaftNodeManager.Setup(self.name(), self.address(), listen, credentials);
    raftNode =
        new RaftNodeManager(
            setup,
            folder,
            bytes -> DiskSpace.of(folder.path()).takes(folder.path(), bytes),
            this::led,
            this::roleChanged);
    // It serves calls at once, and those need the node.
    lifecycle = new LeaderLifecycle(rpc, folder, link, heartbeatSender, checkpoints, this::replica);
    bootstrap = new GroupBootstrap(rpc, folder, link, raftNode, checkpoints, self.address(), seeds);
    fastElection = new FastElection(rpc, this::replica);
    raftNode.serve(rpc);
    AdminService.serve(
        rpc,
        () -> status(folder.hello()),
        new ClusterCreator(rpc, folder),
        new RecoveryService(rpc, folder, link, bootstrap),
        raftNode);
    heartbeatSender.start();
    threads.add(folder.disk().start());
    threads.add(vitals().start());
    threads.add(Threads.repeat("checkpoint-room", ROOM_CHECK, checkpoints::reserveRoom));
    threads.add(Threads.repeat("disk-watch", DISK_WATCH, this::watchDisk));
    threads.add(Threads.repeat("leader-lifecycle", Duration.ZERO, lifecycle::step));
    threads.add(Threads.repeat("leader-watch", LEADER_WATCH, this::watchLeader));
    threads.add(Threads.repeat("group-bootstrap", LEADERLESS_CHECK, this::watchGroup));
  }

  /** Completes once this node is a member, or fails if the cluster will not have it. */
  public Future<Boolean> joined() {
    return heartbeatSender.joined();
  }

  /** Completes with the reason once this node is no longer a member. */
  public Future<String> expelled() {
    return heartbeatSender.expelled();
  }

  /** Tells the other nodes that this one is up. */
  public void serve() {
    heartbeatSender.serve();
    Thread.startVirtualThread(this::awaitReadiness);
  }

  private void awaitReadiness() {
    while (heartbeatSender.phase() == Phase.STARTING && !closed) {
      String voter = replica().filter(RaftReplica::upToDate).map(it -> it.name().id()).orElse("");
      Readiness.Question question = new Readiness.Question(folder.nodeId(), self().boot(), voter);
      try {
        lacks = link.call(Readiness.LACKS, question, METADATA_TIMEOUT);
      } catch (Failure e) {
        lacks = e.getMessage();
      }
      if (lacks.isEmpty()) {
        heartbeatSender.reach(Phase.READY);
      }
      Threads.sleep(
          HeartbeatRequest.period(peers().size()).dividedBy(peers().size() < FEW_MEMBERS ? 10 : 1));
    }
  }

  @Override
  public String transition() {
    return switch (heartbeatSender.phase()) {
      case STARTING -> "this node is starting: " + lacks;
      case READY -> "";
      case LEAVING, ENDED, STOPPED -> "this node is stopping";
    };
  }

  /** Has the others keep the lead, tasks and reads away from this node. */
  public void leave() {
    heartbeatSender.reach(Phase.LEAVING);
  }

  /** Whether this node leads, and another voter could. */
  public boolean awaitsSuccessor() {
    return lifecycle.leading()
        && peers().stream()
            .anyMatch(
                peer ->
                    peer.voter()
                        && peer.up()
                        && !peer.avoided()
                        && !peer.member().id().equals(folder.nodeId()));
  }

  /**
   * Tells the others that this node is about to exit. If its copies counted and its disk works,
   * they go on counting for a while.
   */
  public void signOff() {
    Phase last = lacks.isEmpty() ? Phase.STOPPED : Phase.ENDED;
    try {
      requireDisk();
    } catch (Failure _) {
      last = Phase.ENDED;
    }
    heartbeatSender.reach(last);
  }

  /** Why this node has no leader, or empty if it has one. */
  public String trouble() {
    if (heartbeatSender.inContact()) {
      return "";
    }
    String obstacle = obstacle();
    return obstacle.isEmpty() ? heartbeatSender.trouble() : obstacle;
  }

  /** What this node waits for that only the operator can bring about, or empty. */
  private String obstacle() {
    return link.missedRecovery()
        ? "this node has missed a recovery; run `evenmatch cluster recover` to take it in"
        : bootstrap.obstacle();
  }

  private NodeStatus status(Hello hello) {
    List<Voters.Voter> caughtUp =
        replica().map(replica -> new Followers(replica).caughtUp()).orElse(List.of());
    boolean voting = replica().filter(RaftReplica::upToDate).isPresent();
    return new NodeStatus(
        self(),
        hello,
        heartbeatSender.serving(),
        lifecycle.leading(),
        voting,
        holdsLog(),
        !heartbeatSender.inContact() && !obstacle().isEmpty(),
        trouble(),
        tolerate(),
        caughtUp.stream().map(Voters.Voter::name).toList(),
        link.known(),
        folder.ancestry().get(),
        peers(),
        link.leftBehind());
  }

  private void roleChanged() {
    replica().ifPresent(replica -> bootstrap.noteRunning(replica));
    lifecycle.roleChanged();
  }

  private void watchLeader() {
    if (replica().isEmpty()) {
      Threads.sleep(LeaderLifecycle.NON_VOTER_CHECK);
    }
    replica()
        .filter(RaftReplica::voting)
        .ifPresent(replica -> fastElection.step(replica, heartbeatSender.inContact()));
  }

  /** A leader that cannot write commits nothing, yet its heartbeats would prevent an election. */
  private void watchDisk() {
    RaftReplica replica = replica().orElse(null);
    if (replica == null || (folder.disk().fault() == null && !logStall.look(replica))) {
      abdication.reset();
    } else if (replica.division().getInfo().isLeader()) {
      replica.handOver(abdication.next(new Followers(replica)::caughtUp).orElse(null));
    }
  }

  private void watchGroup() {
    if (!holdsLog()) {
      Threads.sleep(LeaderLifecycle.NON_VOTER_CHECK);
    }
    bootstrap.step(led());
  }

  private boolean led() {
    return heartbeatSender.inContact() || lifecycle.leading();
  }

  private boolean holdsLog() {
    return raftNode.holdsLog();
  }

  Optional<RaftReplica> replica() {
    return raftNode.replica();
  }

  @Override
  public Peer self() {
    return heartbeatSender.self();
  }

  @Override
  public List<Peer> peers() {
    return heartbeatSender.view().peers();
  }

  @Override
  public List<Peer> probedPeers() {
    return List.copyOf(Threads.askAll(peers(), this::probed).values());
  }

  /** Whether enough voters answer a call right now to elect a leader. */
  public boolean mostVotersAnswer() {
    List<Peer> voters = peers().stream().filter(Peer::voter).toList();
    long answering =
        Threads.askAll(voters, this::probed).values().stream().filter(Peer::up).count();
    return 2 * answering > voters.size();
  }

  /** Only voters get a call, as a thousand handshakes would hold up the election. */
  private Peer probed(Peer peer) {
    String address = peer.member().address();
    boolean up =
        peer.voter()
            ? link.echo(address, PROBE)
            : Address.parse(address).probe((int) PROBE.toMillis()) == Address.Reach.ACCEPTS;
    return peer.with(up && peer.diskFault() == null, peer.departure());
  }

  @Override
  public Optional<Peer> peer(String id) {
    return heartbeatSender.view().peer(id);
  }

  @Override
  public Optional<Peer> leader() {
    String address = heartbeatSender.inContact() ? link.known().address() : "";
    return peers().stream()
        .filter(peer -> peer.member().address().equals(address))
        .max(Comparator.comparing(Peer::up));
  }

  @Override
  public Votes votes() {
    return callPatiently(LeaderLifecycle.VOTES, () -> new Rpc.Nothing());
  }

  @Override
  public int tolerate() {
    return heartbeatSender.tolerate();
  }

  @Override
  public String id() {
    return folder.hello().cluster();
  }

  @Override
  public void requireDisk() {
    folder.disk().require();
  }

  @Override
  public void requireFolder() {
    try {
      folder.requirePresent();
    } catch (IOException e) {
      throw DiskMonitor.failing(e.toString());
    }
  }

  @Override
  public Vitals vitals() {
    return folder.disk().vitals();
  }

  @Override
  public Metadata metadata() {
    return LeadersMetadata.or(new RemoteMetadata(this::callPatiently));
  }

  @Override
  public Optional<StateReader> voterState() {
    return replica().filter(RaftReplica::voting).map(replica -> replica.state()::read);
  }

  private <Q, A> A callPatiently(Operation<Q, A> operation, Supplier<Q> request) {
    return calls.inTurn(
        operation.name(), () -> callLeaderWith(operation, request, METADATA_TIMEOUT));
  }

  @Override
  public <Q, A> A callLeader(Operation<Q, A> operation, Q request, Duration timeout) {
    return callLeaderWith(operation, () -> request, timeout);
  }

  private <Q, A> A callLeaderWith(
      Operation<Q, A> operation, Supplier<Q> request, Duration timeout) {
    try {
      return link.callWith(operation, request, timeout);
    } catch (Failure failure) {
      String trouble = trouble();
      if (failure.kind() != Failure.Kind.NOT_NOW || trouble.isEmpty()) {
        throw failure;
      }
      throw new Failure(Failure.Kind.NOT_NOW, "the cluster has no leader: " + trouble, failure);
    }
  }

  @Override
  public void whileLeading(String name, Consumer<Leadership> duty) {
    lifecycle.whileLeading(name, duty);
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    heartbeatSender.close();
    lifecycle.close();
    raftNode.close();
  }
}

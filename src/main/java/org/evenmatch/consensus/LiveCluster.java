package org.evenmatch.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.cluster.DataFolder;
import org.evenmatch.cluster.Heartbeat;
import org.evenmatch.cluster.LeaderLink;
import org.evenmatch.cluster.Leadership;
import org.evenmatch.cluster.Threads;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.security.Credentials;

/** This node's membership of a real cluster, as a voter or not. */
public final class LiveCluster implements Cluster, AutoCloseable {
  private static final Duration METADATA_PATIENCE = Duration.ofSeconds(20);
  private static final Duration LEADERLESS_CHECK = Duration.ofMillis(200);
  private static final Duration LEADER_WATCH = Duration.ofMillis(50);

  private final LeaderLink link;
  private final Heartbeat heartbeat;
  private final Seat seat;
  private final Office office;
  private final Founder founder;
  private final Candidacy candidacy;
  private final List<Thread> threads = new ArrayList<>();

  /**
   * Starts to look for the cluster.
   *
   * @param self this node's settings; its id is taken from the folder
   * @param listen where {@code rpc} listens; as a voter, the node uses the next port too
   */
  public LiveCluster(
      Rpc rpc,
      DataFolder folder,
      Member self,
      Address listen,
      List<String> seeds,
      Credentials credentials) {
    link = new LeaderLink(rpc, folder);
    heartbeat = new Heartbeat(link, folder, self, seeds, this::holdsLog);
    Checkpoints checkpoints = new Checkpoints(rpc, folder);
    office = new Office(rpc, folder, link, heartbeat, checkpoints, this::replica);
    Seat.Setup setup = new Seat.Setup(self.name(), self.address(), listen, credentials);
    seat =
        new Seat(
            setup,
            folder,
            () -> DiskSpace.of(folder.path()).free(),
            this::led,
            office::roleChanged);
    founder = new Founder(rpc, folder, seat, checkpoints, self.address(), seeds);
    candidacy = new Candidacy(rpc, this::replica);
    seat.serve(rpc);
    Administration.serve(rpc, this::status, founder);
    heartbeat.start();
    threads.add(Threads.repeat("office", Duration.ZERO, office::step));
    threads.add(Threads.repeat("leader-watch", LEADER_WATCH, this::watchLeader));
    threads.add(Threads.repeat("founder", LEADERLESS_CHECK, this::watchGroup));
  }

  /** Completes once this node is a member, or fails if the cluster will not have it. */
  public Future<Boolean> joined() {
    return heartbeat.joined();
  }

  /** Completes with the reason once this node is no longer a member. */
  public Future<String> expelled() {
    return heartbeat.expelled();
  }

  /** Tells the other nodes that this one is up. */
  public void serve() {
    heartbeat.serve();
  }

  /** Why this node has no leader, or empty if it has one. */
  public String trouble() {
    String obstacle = founder.obstacle();
    if (heartbeat.inContact()) {
      return "";
    }
    return obstacle.isEmpty()
        ? heartbeat.trouble()
        : obstacle + "; start more of them, or see `evenmatch cluster recover --help`";
  }

  private NodeStatus status() {
    List<Voters.Voter> caughtUp =
        replica().map(replica -> new Followers(replica).caughtUp()).orElse(List.of());
    boolean voting = replica().filter(Replica::upToDate).isPresent();
    return new NodeStatus(
        self(),
        heartbeat.serving(),
        office.leading(),
        voting,
        holdsLog(),
        !heartbeat.inContact() && !founder.obstacle().isEmpty(),
        trouble(),
        tolerate(),
        caughtUp.stream().map(Voters.Voter::name).toList(),
        link.known(),
        peers());
  }

  private void watchLeader() {
    if (replica().isEmpty()) {
      Threads.sleep(Office.SEATLESS_CHECK);
    }
    replica()
        .filter(Replica::voting)
        .ifPresent(replica -> candidacy.step(replica, heartbeat.inContact()));
  }

  private void watchGroup() {
    if (!holdsLog()) {
      Threads.sleep(Office.SEATLESS_CHECK);
    }
    founder.step(led());
  }

  private boolean led() {
    return heartbeat.inContact() || office.leading();
  }

  private boolean holdsLog() {
    return seat.holdsLog();
  }

  Optional<Replica> replica() {
    return seat.replica();
  }

  @Override
  public Peer self() {
    return heartbeat.self();
  }

  @Override
  public List<Peer> peers() {
    return heartbeat.view().peers();
  }

  @Override
  public Optional<Peer> peer(String id) {
    return heartbeat.view().peer(id);
  }

  @Override
  public Optional<Peer> leader() {
    String address = heartbeat.inContact() ? link.known().address() : "";
    return peers().stream()
        .filter(peer -> peer.member().address().equals(address))
        .max(Comparator.comparing(Peer::up));
  }

  @Override
  public int tolerate() {
    return heartbeat.tolerate();
  }

  @Override
  public Metadata metadata() {
    return new RemoteMetadata(this::callPatiently);
  }

  private <Q, A> A callPatiently(Operation<Q, A> operation, Q request) {
    return callLeader(operation, request, METADATA_PATIENCE);
  }

  @Override
  public <Q, A> A callLeader(Operation<Q, A> operation, Q request, Duration timeout) {
    try {
      return link.call(operation, request, timeout);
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
    office.whileLeading(name, duty);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    heartbeat.close();
    office.close();
    seat.close();
  }
}

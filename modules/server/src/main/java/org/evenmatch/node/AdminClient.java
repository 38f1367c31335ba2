package org.evenmatch.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.consensus.RemoteMetadata;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.CountShortFiles;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.rpc.AdminCalls;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc.Nothing;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.jspecify.annotations.Nullable;

/** The operator's side of running a cluster, local or real. It needs the nodes' credentials. */
public final class AdminClient {
  private static final Duration ANSWER = Duration.ofSeconds(3);
  private static final Duration LONG_CALL = Duration.ofMinutes(2);
  private static final Duration ELECTION = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(100);

  private final AdminCalls calls;
  private final String cluster;
  private final List<String> addresses;
  private final Predicate<NodeStatus> trusted;
  private final @Nullable AdminClient fallback;

  public AdminClient(Path credentials, List<String> addresses) {
    this(credentials, "", addresses);
  }

  /** Takes nodes of any other cluster for silent, unless the id is empty. */
  public AdminClient(Path credentials, String cluster, List<String> addresses) {
    this(
        new AdminCalls(Credentials.load(credentials, Role.NODE)),
        cluster,
        addresses,
        _ -> true,
        null);
  }

  private AdminClient(
      AdminCalls calls,
      String cluster,
      List<String> addresses,
      Predicate<NodeStatus> trusted,
      @Nullable AdminClient fallback) {
    this.calls = calls;
    this.cluster = cluster;
    this.addresses = addresses;
    this.trusted = trusted;
    this.fallback = fallback;
  }

  /**
   * A client that turns to these nodes of the given cluster if none of its own is a member. They
   * must share the move and know a leader, as a restored copy gets another move only with its
   * first.
   */
  public AdminClient withFallback(String theirCluster, String move, List<String> nodes) {
    if (nodes.isEmpty() || !(cluster.isEmpty() || cluster.equals(theirCluster))) {
      return this;
    }
    Predicate<NodeStatus> noCopy =
        node -> !node.leader().equals(LeaderRef.NONE) && move.equals(Long.toString(node.moved()));
    AdminClient learned = new AdminClient(calls, theirCluster, nodes, noCopy, null);
    return new AdminClient(calls, cluster, addresses, trusted, learned);
  }

  /** Asks the given nodes, and then the leader and the voters that they name. */
  public ClusterReport report() {
    // A restored copy lists its missing voters at the addresses of its original.
    return report(peer -> peer.voter() && peer.up());
  }

  /** Asks every member, as only a leader tells who is up, and some seconds late. */
  public ClusterReport reportOfAll() {
    return report(_ -> true);
  }

  private ClusterReport report(Predicate<Peer> worthAsking) {
    ClusterReport own = survey(worthAsking);
    if (fallback == null || !own.cluster().isEmpty()) {
      return own;
    }
    ClusterReport other = fallback.survey(worthAsking);
    return other.cluster().isEmpty()
        ? new ClusterReport(own.asked(), own.answers(), other.passedOver())
        : other;
  }

  private ClusterReport survey(Predicate<Peer> worthAsking) {
    Map<String, NodeStatus> answers = new TreeMap<>();
    Set<String> asked = new HashSet<>();
    Set<String> passedOver = new TreeSet<>();
    List<String> next = addresses;
    while (!next.isEmpty()) {
      asked.addAll(next);
      Threads.askAll(next, node -> calls.call(node, AdminService.STATUS, new Nothing(), ANSWER))
          .values()
          .stream()
          .filter(this::isMeant)
          .forEach(
              answer -> {
                String address = answer.self().member().address();
                if (trusted.test(answer)) {
                  answers.put(address, answer);
                } else {
                  passedOver.add(address);
                }
              });
      next =
          new ClusterReport(asked, answers, passedOver)
              .members().stream()
                  .filter(worthAsking)
                  .map(peer -> peer.member().address())
                  .filter(address -> !asked.contains(address) && !answers.containsKey(address))
                  .toList();
    }
    return new ClusterReport(asked, answers, passedOver);
  }

  /** Refuses a node of another release, whose answers mean something else. */
  private boolean isMeant(NodeStatus node) {
    String name = node.self().member().name();
    Hello hello = node.hello();
    if (hello == null) {
      throw Failure.badInput(
          "%s runs a release with a format version below %d, which this program has; stop all nodes before you upgrade"
              .formatted(name, Hello.FORMAT));
    }
    hello.check(name, Hello.of(""), "this program");
    return cluster.isEmpty() || hello.cluster().isEmpty() || hello.cluster().equals(cluster);
  }

  /** Surveys the cluster until {@code obstacle} finds nothing to say, or the time is up. */
  public ClusterReport await(Duration timeout, Function<ClusterReport, String> obstacle) {
    long start = System.nanoTime();
    while (true) {
      ClusterReport report = report();
      String problem = obstacle.apply(report);
      if (problem.isEmpty()) {
        return report;
      }
      if (Threads.passed(timeout, start)) {
        throw Failure.notNow("gave up after " + timeout.toSeconds() + " s: " + problem);
      }
      Threads.sleep(POLL.plusMillis(5L * addresses.size() + report.members().size()));
    }
  }

  /**
   * Creates the cluster on these nodes, which must all be running, new and empty. It keeps trying,
   * as seeds are slow to answer each other while a thousand nodes first call them.
   *
   * @return the new cluster's id
   */
  public String create(List<String> initialVoters, int tolerate, Duration timeout) {
    AdminService.Create create = new AdminService.Create(Ids.next(), initialVoters, tolerate);
    try {
      Retry.call(
          timeout,
          () -> calls.call(initialVoters.getFirst(), AdminService.CREATE, create, LONG_CALL));
    } catch (Failure failure) {
      // A repeat is refused if only an earlier answer was lost, but also if too few voters started
      // or another command came first.
      if (report().logsOf(create.cluster()) <= tolerate) {
        throw failure;
      }
    }
    return create.cluster();
  }

  public AdminService.Recovery recover(boolean dryRun) {
    ClusterReport report = report();
    Map<String, NodeStatus> answers =
        (report.leader().isPresent() ? report(Peer::up) : report).answers();
    // An empty node knows of no move, so it would take the members for those of a copy.
    List<String> reached =
        answers.keySet().stream()
            .sorted(
                Comparator.comparing(node -> !Objects.requireNonNull(answers.get(node)).holdsLog()))
            .toList();
    if (reached.isEmpty()) {
      throw Failure.notNow(
          report.doubt().orElse("no node answers; start those that are left, and recover then"));
    }
    AdminService.Recover recover = new AdminService.Recover(reached, dryRun);
    return calls.call(reached.getFirst(), AdminService.RECOVER, recover, LONG_CALL);
  }

  public ClusterReport awaitLeader() {
    return await(
        ELECTION,
        now -> now.leader().isPresent() && !now.members().isEmpty() ? "" : now.shortfall(0));
  }

  /** The replicated state, through whichever node leads. */
  public Metadata metadata() {
    return new RemoteMetadata(this::callLeader);
  }

  /** The replicated state, through one node that must be the leader, and with no retry. */
  public Metadata metadataAt(String address) {
    return new RemoteMetadata(
        new RemoteMetadata.Leader() {
          @Override
          public <Q, A> A call(Operation<Q, A> operation, Q request) {
            return calls.call(address, operation, request, ANSWER.multipliedBy(2));
          }
        });
  }

  /** The files with too few copies on nodes that are up, or -1 if no leader can count them. */
  public long underReplicated(ClusterReport report) {
    if (report.leader().isEmpty()) {
      return -1;
    }
    String leader = report.leader().orElseThrow().self().member().address();
    try {
      return metadataAt(leader).query(new CountShortFiles(report.boots(_ -> true), null));
    } catch (Failure noLongerLeading) {
      return -1;
    }
  }

  private <Q, A> A callLeader(Operation<Q, A> operation, Q request) {
    return Retry.call(
        ELECTION,
        () -> {
          String leader = awaitLeader().leader().orElseThrow().self().member().address();
          return calls.call(leader, operation, request, ELECTION);
        });
  }
}

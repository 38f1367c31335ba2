package org.evenmatch.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.consensus.RemoteMetadata;
import org.evenmatch.durability.AssessSurvival;
import org.evenmatch.durability.Survival;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.order.ListOrders;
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
  private final List<String> learned;
  private final boolean recovering;

  public AdminClient(Path credentials, List<String> addresses) {
    this(credentials, "", addresses, List.of());
  }

  /**
   * Takes the nodes of any other cluster for strangers.
   *
   * @param cluster empty for whichever answers
   * @param learned more nodes, which are asked if no member answers at the addresses
   */
  public AdminClient(
      Path credentials, String cluster, List<String> addresses, List<String> learned) {
    this(
        new AdminCalls(Credentials.load(credentials, Role.NODE), Hello.of("").text()),
        cluster,
        addresses,
        learned,
        false);
  }

  private AdminClient(
      AdminCalls calls,
      String cluster,
      List<String> addresses,
      List<String> learned,
      boolean recovering) {
    this.calls = calls;
    this.cluster = cluster;
    this.addresses = addresses;
    this.learned = learned;
    this.recovering = recovering;
    // Its calls must be readable whatever the version of the cluster.
    FormatVersion.awaitCluster();
  }

  /** A client for the cluster of this id, which asks these nodes too. */
  AdminClient of(String other, Collection<String> more) {
    return new AdminClient(
        calls,
        other,
        Stream.concat(addresses.stream(), more.stream()).distinct().toList(),
        learned,
        recovering);
  }

  /**
   * A client that passes over another release at an address that it was not given. That may be a
   * restored copy's original, and the node that forces a start looks at it itself.
   */
  AdminClient forRecovery() {
    return new AdminClient(calls, cluster, addresses, learned, true);
  }

  /** Asks the given nodes, and then the leader and the voters that they name. */
  public ClusterReport report() {
    return report(peer -> peer.voter() && peer.up());
  }

  /** Asks every member, as only a leader tells who is up, and some seconds late. */
  public ClusterReport reportOfAll() {
    return report(_ -> true);
  }

  private ClusterReport report(Predicate<Peer> worthAsking) {
    ClusterReport listed = survey(worthAsking);
    return learned.isEmpty() || !listed.cluster().isEmpty()
        ? listed
        : of(cluster, learned).survey(worthAsking);
  }

  private ClusterReport survey(Predicate<Peer> worthAsking) {
    Map<String, NodeStatus> statuses = new TreeMap<>();
    Set<String> asked = new HashSet<>();
    List<String> next = addresses;
    while (true) {
      asked.addAll(next);
      askStatus(next).forEach(node -> statuses.put(node.self().member().address(), node));
      ClusterReport report = ClusterReport.of(cluster, asked, statuses);
      next =
          Stream.concat(
                  report.members().stream().filter(worthAsking).map(it -> it.member().address()),
                  report.answers().values().stream().flatMap(node -> node.leftBehind().stream()))
              .distinct()
              .filter(address -> !asked.contains(address) && !statuses.containsKey(address))
              .toList();
      if (next.isEmpty()) {
        return report;
      }
    }
  }

  /** Leaves out the silent nodes. It fails if one refuses, as a node of another release does. */
  private Collection<NodeStatus> askStatus(List<String> nodes) {
    AtomicReference<@Nullable Failure> refusal = new AtomicReference<>();
    Map<String, NodeStatus> answers =
        Threads.askAll(
            nodes,
            node -> {
              try {
                return calls.call(node, AdminService.STATUS, new Nothing(), ANSWER);
              } catch (Failure failure) {
                if (failure.kind() == Failure.Kind.BAD_INPUT
                    && (!recovering || addresses.contains(node))) {
                  refusal.set(failure);
                }
                throw failure;
              }
            });
    Failure refused = refusal.get();
    if (refused != null) {
      throw refused;
    }
    return answers.values();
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

  /** One request to the nodes. {@link AdminRecovery} is the whole procedure. */
  public AdminService.Recovery recover(AdminService.Mode mode) {
    ClusterReport report = report();
    if (report.answers().isEmpty()) {
      throw Failure.notNow(report.trouble() + "; start the nodes that are left, and recover then");
    }
    // A node with a log knows its cluster, and so asks no node of another.
    String first =
        Collections.max(report.answers().values(), Comparator.comparing(NodeStatus::holdsLog))
            .self()
            .member()
            .address();
    AdminService.Recover recover =
        new AdminService.Recover(List.copyOf(report.answers().keySet()), mode);
    return calls.call(first, AdminService.RECOVER, recover, LONG_CALL);
  }

  Ancestry.Position logEnd(String address) {
    return calls.call(address, AdminService.LOG_END, new Nothing(), LONG_CALL);
  }

  List<String> storedFiles(String address) {
    return List.of(calls.call(address, AdminService.STORED_FILES, new Nothing(), LONG_CALL));
  }

  void enter(String address, String recovered) {
    calls.call(address, AdminService.ENTER, recovered, LONG_CALL);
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
          public <Q, A> A call(Operation<Q, A> operation, Supplier<Q> request) {
            return calls.call(address, operation, request.get(), ANSWER.multipliedBy(2));
          }
        });
  }

  /** What the cluster survives, or empty if no leader can tell. */
  public Optional<Survival> survival(ClusterReport report) {
    try {
      return report
          .leader()
          .map(leader -> metadataAt(leader.self().member().address()))
          .map(leader -> leader.query(new AssessSurvival(report.boots(_ -> true), report.votes())));
    } catch (Failure noLongerLeading) {
      return Optional.empty();
    }
  }

  /** The standing orders, or none without a leader. */
  public List<ListOrders.Status> orders(ClusterReport report) {
    try {
      return report
          .leader()
          .map(leader -> metadataAt(leader.self().member().address()))
          .map(leader -> leader.query(new ListOrders(null, null)).orders())
          .orElse(List.of());
    } catch (Failure noLongerLeading) {
      return List.of();
    }
  }

  private <Q, A> A callLeader(Operation<Q, A> operation, Supplier<Q> request) {
    return Retry.call(
        ELECTION,
        () -> {
          String leader = awaitLeader().leader().orElseThrow().self().member().address();
          return calls.call(leader, operation, request.get(), ELECTION);
        });
  }
}

package org.evenmatch.consensus;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a generation: when a cluster is created, after too many voters have stopped for Raft to go
 * on, or when the operator forces it.
 *
 * <p>It is one round of Paxos whose ballot is the generation. The voters stop and promise, the best
 * log is replayed, and its state becomes the first snapshot of a new Raft group.
 */
final class GroupBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(GroupBootstrap.class);
  private static final Duration ANSWER = Duration.ofSeconds(3);
  private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(4);
  private static final Duration WAIT_FOR_ELECTION = Duration.ofSeconds(20);
  private static final int SEEDS_ASKED = 16;

  private final Rpc rpc;
  private final DataFolder folder;
  private final RaftNodeManager raftNode;
  private final Checkpoints checkpoints;
  private final String self;
  private final List<String> seeds;
  private long unsafeAt = System.nanoTime();
  private volatile String obstacle = "";

  GroupBootstrap(
      Rpc rpc,
      DataFolder folder,
      RaftNodeManager raftNode,
      Checkpoints checkpoints,
      String self,
      List<String> seeds) {
    this.rpc = rpc;
    this.folder = folder;
    this.raftNode = raftNode;
    this.checkpoints = checkpoints;
    this.self = self;
    this.seeds = seeds;
  }

  /** Why the voters cannot start by themselves, or empty. */
  String obstacle() {
    return obstacle;
  }

  /** Bootstraps a generation if there is no leader, it is safe, and this node has the best log. */
  synchronized void step(boolean led) {
    boolean concerned = !led && raftNode.holdsLog() && !folder.hello().cluster().isEmpty();
    RecoveryQuorum quorum = concerned ? RecoveryQuorum.of(poll(List.of())).orElse(null) : null;
    if (quorum == null || led(quorum.reports())) {
      unsafeAt = System.nanoTime();
      obstacle = "";
      return;
    }
    if (!quorum.safe()) {
      unsafeAt = System.nanoTime();
      note(quorum.canElect() ? "" : quorum.describe());
      return;
    }
    obstacle = "";
    Duration wait =
        quorum.canElect() ? WAIT_FOR_ELECTION : quorum.allAnswered() ? Duration.ZERO : WAIT_FOR_ALL;
    if (quorum.holder().address().equals(self) && Threads.passed(wait, unsafeAt)) {
      unsafeAt = System.nanoTime();
      try {
        restart(quorum, false);
      } finally {
        // Keeps two nodes that cannot see each other from outbidding each other for ever.
        Threads.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(500)));
      }
    }
  }

  private void note(String problem) {
    if (!problem.isEmpty() && !problem.equals(obstacle)) {
      LOG.warn(
          "no leader: {}; waiting for more voters, or for `evenmatch cluster recover`", problem);
    }
    obstacle = problem;
  }

  /** Creates a cluster on nodes that all answer, and of which none has ever been in one. */
  synchronized void create(List<String> addresses, int tolerate) {
    Map<String, RaftNodeReport> reports = Threads.askAll(addresses, this::inspect);
    for (RaftNodeReport report : reports.values()) {
      if (!report.hello().cluster().isEmpty()) {
        throw Failure.badInput(
            "node " + report.name() + " belongs to a cluster already; a cluster is created once");
      }
    }
    List<String> silent = addresses.stream().filter(seed -> !reports.containsKey(seed)).toList();
    if (!silent.isEmpty()) {
      throw Failure.notNow("no answer from a node of this release at " + String.join(", ", silent));
    }
    Map<String, RaftNodeReport> initialVoters = new LinkedHashMap<>();
    reports.values().forEach(report -> initialVoters.putIfAbsent(report.name(), report));
    int size = 2 * tolerate + 1;
    if (initialVoters.size() < size) {
      throw Failure.badInput(
          "surviving %d losses takes %d seeds with different names, and there are %d"
              .formatted(tolerate, size, initialVoters.size()));
    }
    List<RaftNodeReport> chosen = initialVoters.values().stream().limit(size).toList();
    Hello hello = Hello.of(Ids.next());
    long generation = nextGeneration(chosen);
    Collection<RaftNodeReport> sealed = seal(chosen, hello, generation);
    if (sealed.size() < size) {
      throw Failure.notNow("not all of the first voters are ready");
    }
    Voters voters =
        Voters.of(sealed.stream().map(r -> Voter.fresh(r.name(), r.address())).toList());
    bootstrap(hello, generation, voters, sealed, Wire.encode(ClusterState.tolerating(tolerate)));
  }

  /** Restarts from the best log that can be reached, safe or not. */
  AdminService.Recovery recover(AdminService.Recover request) {
    Collection<RaftNodeReport> reports = poll(request.addresses());
    if (led(reports)) {
      return new AdminService.Recovery(false, true, "the cluster has a leader");
    }
    RecoveryQuorum quorum =
        RecoveryQuorum.of(reports)
            .orElseThrow(() -> Failure.notNow("none of the nodes that answer has a Raft log"));
    if (!request.dryRun()) {
      if (!quorum.holder().address().equals(self)) {
        Duration timeout = RaftNodeManager.TIMEOUT.multipliedBy(3);
        return rpc.call(quorum.holder().address(), AdminService.RECOVER, request, timeout);
      }
      synchronized (this) {
        restart(quorum, true);
      }
    }
    return new AdminService.Recovery(
        true,
        quorum.safe(),
        quorum.describe() + "; the most advanced log is on " + quorum.holder().name());
  }

  private void restart(RecoveryQuorum before, boolean forced) {
    long generation = nextGeneration(before.reports());
    List<RaftNodeReport> involved =
        before.reports().stream()
            .filter(
                report ->
                    !report.logs().isEmpty()
                        || before
                            .best()
                            .voters()
                            .all()
                            .anyMatch(v -> v.name().equals(report.name())))
            .toList();
    RecoveryQuorum quorum =
        RecoveryQuorum.of(seal(involved, folder.hello(), generation))
            .filter(after -> after.holder().address().equals(self) && (forced || after.safe()))
            .orElseThrow(() -> Failure.notNow("the voters changed while they were being stopped"));
    LOG.warn(
        "starting generation {}{}: {}", generation, forced ? " by force" : "", quorum.describe());
    byte[] state = raftNode.replay(quorum.best());
    if (!quorum.safe()) {
      List<String> reached = before.reports().stream().map(RaftNodeReport::address).toList();
      state = checkpoints.latest(quorum.best().name().generation(), state, reached);
    }
    bootstrap(folder.hello(), generation, quorum.successors(), quorum.reports(), state);
  }

  private Collection<RaftNodeReport> seal(
      List<RaftNodeReport> nodes, Hello hello, long generation) {
    RaftNodeManager.Seal seal = new RaftNodeManager.Seal(hello, generation);
    return Threads.askAll(
            nodes,
            node -> rpc.call(node.address(), RaftNodeManager.SEAL, seal, RaftNodeManager.TIMEOUT))
        .values();
  }

  private void bootstrap(
      Hello hello,
      long generation,
      Voters voters,
      Collection<RaftNodeReport> sealed,
      byte[] state) {
    ByteBuffer snapshot = ByteBuffer.wrap(new RaftSnapshot(voters, state).toFile());
    List<Voter> present =
        voters.all().filter(v -> sealed.stream().anyMatch(r -> r.name().equals(v.name()))).toList();
    Map<Voter, RaftNodeReport> started =
        Threads.askAll(
            present,
            voter -> {
              RaftNodeManager.Bootstrap request =
                  new RaftNodeManager.Bootstrap(hello, new LogName(generation, voter.id()), voters);
              return rpc.upload(
                  voter.address(),
                  RaftNodeManager.BOOTSTRAP,
                  request,
                  snapshot,
                  RaftNodeManager.TIMEOUT);
            });
    if (2 * started.size() <= voters.current().size()) {
      throw Failure.notNow(
          "only %d of %d voters started; their logs say why"
              .formatted(started.size(), voters.current().size()));
    }
  }

  /** The clock only keeps generations rising after a forced start from an old disk. */
  private static long nextGeneration(Collection<RaftNodeReport> reports) {
    long promised = reports.stream().mapToLong(RaftNodeReport::promised).max().orElse(0);
    return Math.max(promised + 1, System.currentTimeMillis());
  }

  /** Asks this node, the seeds, and the voters that the best log so far names. */
  private Collection<RaftNodeReport> poll(List<String> more) {
    Set<String> asked = new HashSet<>();
    Map<String, RaftNodeReport> reports = new HashMap<>();
    Set<String> next = Set.of(self);
    while (!next.isEmpty()) {
      asked.addAll(next);
      Threads.askAll(next, this::inspect).values().forEach(r -> reports.put(r.name(), r));
      Stream<String> voters =
          RecoveryQuorum.of(reports.values()).stream()
              .flatMap(quorum -> quorum.best().voters().all())
              .map(Voter::address);
      next =
          Stream.of(voters, seeds.stream().limit(SEEDS_ASKED), more.stream())
              .flatMap(addresses -> addresses)
              .filter(address -> !asked.contains(address))
              .collect(Collectors.toSet());
    }
    return reports.values();
  }

  private RaftNodeReport inspect(String address) {
    return rpc.call(address, RaftNodeManager.INSPECT, folder.hello(), ANSWER);
  }

  private static boolean led(Collection<RaftNodeReport> reports) {
    return reports.stream().anyMatch(RaftNodeReport::led);
  }
}

package org.evenmatch.consensus;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.KnownAncestry;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetPosition;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;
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
  private static final Duration WAIT_FOR_VERDICT = Duration.ofSeconds(40);
  private static final Duration VERDICT_CHECK = Duration.ofMillis(200);

  private record Start(long moved, boolean fromCheckpoint) {}

  private final Rpc rpc;
  private final DataFolder folder;
  private final RaftNodeManager raftNode;
  private final Checkpoints checkpoints;
  private final String self;
  private final LeaderClient link;
  private final LogSearch search;

  /** Members that knew more than the best log, and that a search would not find by itself. */
  private final Set<String> witnesses = ConcurrentHashMap.newKeySet();

  /** Known once this node has replayed the best log, unless the voters have moved. */
  private volatile Optional<MemberRoll> roll = Optional.empty();

  private long unsafeAt = System.nanoTime();
  private volatile String obstacle = "";

  GroupBootstrap(
      Rpc rpc,
      DataFolder folder,
      LeaderClient link,
      RaftNodeManager raftNode,
      Checkpoints checkpoints,
      String self,
      List<String> seeds) {
    this.rpc = rpc;
    this.folder = folder;
    this.raftNode = raftNode;
    this.checkpoints = checkpoints;
    this.self = self;
    this.link = link;
    search = new LogSearch(rpc, folder, link, link::seekers, raftNode::inspect, self, seeds);
  }

  /** Why the voters cannot start by themselves, or empty. */
  String obstacle() {
    return obstacle;
  }

  /** Bootstraps a generation if there is no leader, it is safe, and this node has the best log. */
  synchronized void step(boolean led) {
    boolean concerned = !led && raftNode.holdsLog() && !folder.hello().cluster().isEmpty();
    LogSearch.Found found = concerned ? find(List.of(), false) : null;
    RecoveryQuorum quorum = found == null ? null : found.quorum().orElse(null);
    if (found == null || quorum == null || !found.led().isEmpty()) {
      if (found != null) {
        found.led().forEach(address -> link.announce(address, () -> {}));
      }
      unsafeAt = System.nanoTime();
      obstacle = "";
      return;
    }
    if (!safe(found, quorum)) {
      unsafeAt = System.nanoTime();
      note(quorum.canElect() ? "" : describe(found, quorum));
      return;
    }
    obstacle = "";
    Duration wait =
        quorum.canElect() ? WAIT_FOR_ELECTION : quorum.allAnswered() ? Duration.ZERO : WAIT_FOR_ALL;
    if (quorum.holder().address().equals(self) && Threads.passed(wait, unsafeAt)) {
      unsafeAt = System.nanoTime();
      try {
        restart(found, List.of(), false);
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
  synchronized void create(String cluster, List<String> addresses, int tolerate) {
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
    Hello hello = Hello.of(cluster);
    long generation = nextGeneration(chosen);
    Collection<RaftNodeReport> sealed = seal(chosen, hello, generation);
    if (sealed.size() < size) {
      throw Failure.notNow("not all of the first voters are ready");
    }
    Voters voters =
        Voters.of(sealed.stream().map(r -> Voter.fresh(r.name(), r.address())).toList());
    ClusterState state = ClusterState.tolerating(tolerate);
    state.begin(Ancestry.NONE.reaching(new Ancestry.Position(generation, 0)));
    bootstrap(hello, generation, voters, sealed, Wire.encode(state));
  }

  /** Restarts from the best log that can be reached, safe or not. */
  AdminService.Recovery recover(AdminService.Recover request) {
    LogSearch.Found found = find(request.addresses(), true);
    // Nodes go on believing in a leader for a while after it has lost its majority.
    for (long start = System.nanoTime(); !found.led().isEmpty(); ) {
      if (commits(found)) {
        if (found.astray().isEmpty()) {
          return new AdminService.Recovery(
              false, true, "the cluster has a leader" + unfetched(found), 0);
        }
        break;
      }
      if (Threads.passed(WAIT_FOR_VERDICT, start)) {
        throw Failure.notNow("some nodes have a leader, but it confirms nothing; try again");
      }
      Threads.sleep(VERDICT_CHECK);
      found = find(request.addresses(), true);
    }
    boolean led = !found.led().isEmpty();
    for (LogSearch.Answer other : found.apart()) {
      boolean earlier = other.ancestry().moved() < found.own().moved();
      if (!led && earlier && other.report().led() && search.sharesSeeds(other)) {
        // This node may be the one that is astray.
        return passOn(request, found, other.report());
      }
    }
    RecoveryQuorum quorum = unrivalledQuorum(found);
    if (led && !quorum.safe()) {
      throw Failure.notNow(describe(found, quorum) + "; start the other voters first");
    }
    if (!quorum.holder().address().equals(self)) {
      return passOn(request, found, quorum.holder());
    }
    if (led) {
      requireSharedSeeds(found);
    }
    boolean safe = led || safe(found, quorum);
    boolean forced = !safe || !found.astray().isEmpty();
    String findings =
        describe(found, quorum) + "; the most advanced log is on " + quorum.holder().name();
    Start start =
        request.dryRun() ? new Start(0, false) : restart(found, request.addresses(), forced);
    if (start == null) {
      return recover(request);
    }
    String source =
        start.fromCheckpoint() ? "; a later checkpoint was used instead of that log" : "";
    return new AdminService.Recovery(true, safe, findings + source, start.moved());
  }

  private static String unfetched(LogSearch.Found found) {
    return found.ahead().isEmpty()
        ? ""
        : ("; a move or a copy was followed by %s: if that was a mistake, stop the copy, give those"
                + " nodes this cluster's seeds, and recover again")
            .formatted(String.join(", ", names(found.ahead())));
  }

  private AdminService.Recovery passOn(
      AdminService.Recover request, LogSearch.Found found, RaftNodeReport node) {
    List<String> reached = found.reports().stream().map(RaftNodeReport::address).toList();
    return rpc.call(
        node.address(),
        AdminService.RECOVER,
        new AdminService.Recover(reached, request.dryRun()),
        RaftNodeManager.TIMEOUT.multipliedBy(3));
  }

  /** Fetching nodes that are astray counts as a move, which members follow only by their seeds. */
  private void requireSharedSeeds(LogSearch.Found found) {
    List<String> others =
        names(
            found.answers().stream()
                .filter(answer -> !search.sharesSeeds(answer))
                .map(LogSearch.Answer::report)
                .toList());
    if (!others.isEmpty()) {
      throw Failure.badInput(
          "%s could not follow this recovery; give all nodes the same seeds, or empty the data folders of %s instead"
              .formatted(String.join(", ", others), String.join(", ", names(found.astray()))));
    }
  }

  /** Only the operator can choose between two histories. */
  private RecoveryQuorum unrivalledQuorum(LogSearch.Found found) {
    if (!found.rivals().isEmpty()) {
      throw Failure.badInput(
          "%s went on from another log than the other nodes; stop the side that is wrong, and empty its data folders"
              .formatted(String.join(", ", found.rivals())));
    }
    RecoveryQuorum quorum =
        found
            .quorum()
            .orElseThrow(() -> Failure.notNow("none of the nodes that answer has a Raft log"));
    for (LogSearch.Answer other : found.apart()) {
      if (!other.report().logs().isEmpty() && search.sharesSeeds(other)) {
        boolean later = other.ancestry().moved() > found.own().moved();
        throw Failure.badInput(
            ("%s has followed a move or a restored copy, and %s has not; stop the voters of the"
                    + " side whose state is not wanted, and recover again")
                .formatted(
                    (later ? other.report() : quorum.holder()).name(),
                    (later ? quorum.holder() : other.report()).name()));
      }
    }
    return quorum;
  }

  /** Whether a leader answers a read, for which it needs a majority. */
  private boolean commits(LogSearch.Found found) {
    Set<String> candidates = new HashSet<>(found.led());
    if (!link.known().equals(LeaderRef.NONE)) {
      candidates.add(link.known().address());
    }
    RemoteMetadata.Question read = new RemoteMetadata.Question(new DatasetPosition());
    return !Threads.askAll(candidates, node -> rpc.call(node, RemoteMetadata.QUERY, read, ANSWER))
        .isEmpty();
  }

  private LogSearch.Found find(Collection<String> more, boolean recovering) {
    List<String> addresses = new ArrayList<>(more);
    addresses.addAll(witnesses);
    roll.ifPresent(members -> addresses.addAll(members.sample()));
    LogSearch.Found found = recovering ? search.findAll(addresses) : search.find(addresses);
    roll.ifPresent(members -> members.note(found));
    return found;
  }

  private boolean safe(LogSearch.Found found, RecoveryQuorum quorum) {
    return quorum.safe()
        && found.past(quorum.best()).isEmpty()
        && !disowned(quorum)
        && missed(found, quorum).isEmpty();
  }

  private List<String> missed(LogSearch.Found found, RecoveryQuorum quorum) {
    return roll.map(members -> members.missed(quorum.best(), found.reports(), search.behind(found)))
        .orElse(List.of());
  }

  private boolean disowned(RecoveryQuorum quorum) {
    return folder.ancestry().disowns(quorum.best().name().generation());
  }

  private String describe(LogSearch.Found found, RecoveryQuorum quorum) {
    List<String> past = names(found.past(quorum.best()));
    List<String> astray = names(found.astray());
    List<String> missed = missed(found, quorum);
    List<String> failing = found.failing();
    return quorum.describe()
        + (failing.isEmpty() ? "" : "; left out for a failing disk: " + String.join(", ", failing))
        + (missed.isEmpty()
            ? ""
            : "; %d silent members, such as %s, may have gone on without them"
                .formatted(missed.size(), missed.getFirst()))
        + (found.otherReleases().isEmpty() ? "" : "; " + found.otherReleases().getFirst())
        + (astray.isEmpty()
            ? ""
            : "; a move or a copy was followed by " + String.join(", ", astray))
        + (past.isEmpty() ? "" : "; later entries were seen by " + String.join(", ", past))
        + (past.isEmpty() && disowned(quorum) ? "; " + KnownAncestry.OUTLASTED : "");
  }

  private static List<String> names(List<RaftNodeReport> nodes) {
    return nodes.stream().map(RaftNodeReport::name).sorted().toList();
  }

  /** Starts nothing if the log names members that know more, or may. */
  private synchronized @Nullable Start restart(
      LogSearch.Found found, List<String> addresses, boolean forced) {
    RecoveryQuorum before = found.quorum().orElseThrow();
    long generation = nextGeneration(before.reports());
    if (forced) {
      long known =
          found.answers().stream().mapToLong(a -> a.ancestry().last().generation()).max().orElse(0);
      generation =
          Ancestry.forcedAfter(Math.max(generation, known), Instant.now().getEpochSecond());
    }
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
    boolean mayLose = forced && found.led().isEmpty();
    RecoveryQuorum quorum =
        RecoveryQuorum.of(seal(involved, folder.hello(), generation))
            .filter(after -> after.holder().address().equals(self) && (mayLose || after.safe()))
            .orElseThrow(() -> Failure.notNow("the voters changed while they were being stopped"));
    byte[] logged = raftNode.replay(quorum.best());
    MemberTable members = Wire.decode(logged, ClusterState.class).members();
    // Until this node has followed a move, it would take the original for its own cluster.
    boolean moving = quorum.moved() || members.ancestry().moved() > folder.ancestry().get().moved();
    roll = moving ? Optional.empty() : Optional.of(new MemberRoll(quorum.best(), members));
    List<String> asked = new ArrayList<>(addresses);
    found.reports().forEach(report -> asked.add(report.address()));
    roll.filter(_ -> forced).ifPresent(everyone -> asked.addAll(everyone.all()));
    LogSearch.Found all = find(asked, forced);
    if (witnesses.addAll(news(all, found, quorum.best()))
        || (!forced && !missed(all, quorum).isEmpty())) {
      return null;
    }
    if (!forced && !safe(all, quorum)) {
      throw Failure.notNow(describe(all, quorum));
    }
    LOG.warn(
        "starting generation {}{}: {}", generation, forced ? " by force" : "", quorum.describe());
    // A node that has followed a move never follows back, so it takes a later move to fetch it.
    long moved = members.ancestry().moved();
    boolean astray = forced && all.answers().stream().anyMatch(it -> it.ancestry().moved() > moved);
    Ancestry ancestry =
        members.ancestry().child(quorum.best().end(), generation, forced, quorum.moved() || astray);
    byte[] latest = forced ? latestState(all, quorum.best(), logged, moving) : logged;
    bootstrap(
        folder.hello(), generation, quorum.successors(), quorum.reports(), begin(latest, ancestry));
    witnesses.clear();
    roll = Optional.empty();
    return new Start(ancestry.moved(), !Arrays.equals(latest, logged));
  }

  /** The log's state, or a later checkpoint. That of a node which is astray may be a copy's. */
  private byte[] latestState(LogSearch.Found found, LogSummary log, byte[] logged, boolean moving) {
    List<String> reached = found.reports().stream().map(RaftNodeReport::address).toList();
    List<String> astray = found.astray().stream().map(RaftNodeReport::address).toList();
    return checkpoints.latest(
        log.name().generation(),
        logged,
        reached,
        node ->
            reached.contains(node)
                ? !astray.contains(node)
                : !moving && astray.isEmpty() && search.isRelated(node, found));
  }

  /** The decoded state must be garbage before this node's server loads it, as two may not fit. */
  private static byte[] begin(byte[] encoded, Ancestry ancestry) {
    ClusterState state = Wire.decode(encoded, ClusterState.class);
    state.resume(ancestry, Instant.now().getEpochSecond());
    return Wire.compress(state);
  }

  /** The addresses of the nodes that were not found before, and know more than the log. */
  private static List<String> news(LogSearch.Found now, LogSearch.Found before, LogSummary log) {
    Stream<RaftNodeReport> better =
        now.reports().stream()
            .filter(
                r ->
                    r.bestLog().filter(it -> LogSummary.PROGRESS.compare(it, log) > 0).isPresent());
    return Stream.concat(better, now.past(log).stream())
        .filter(node -> before.reports().stream().noneMatch(r -> r.name().equals(node.name())))
        .map(RaftNodeReport::address)
        .toList();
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

  /** The clock and chance keep two starts that do not know of each other apart. */
  private static long nextGeneration(Collection<RaftNodeReport> reports) {
    long promised = reports.stream().mapToLong(RaftNodeReport::promised).max().orElse(0);
    return Math.max(
        promised + ThreadLocalRandom.current().nextInt(1, 1000), System.currentTimeMillis());
  }

  private RaftNodeReport inspect(String address) {
    return rpc.call(address, RaftNodeManager.INSPECT, folder.hello(), ANSWER);
  }
}

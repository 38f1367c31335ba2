package org.evenmatch.consensus;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.durability.MemberExpiry;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.HeartbeatRequest;
import org.evenmatch.membership.HeartbeatSender;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.MemberView;
import org.evenmatch.membership.MembershipTracker;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Query;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the leader's work as Raft decides, and serves the leader's operations. */
final class LeaderLifecycle implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderLifecycle.class);

  /** Most nodes never vote, and each wake-up costs an idle node time. */
  static final Duration NON_VOTER_CHECK = Duration.ofSeconds(1);

  static final Operation<Rpc.Nothing, Cluster.Votes> VOTES =
      new Operation<>("leader.votes", Rpc.Nothing.class, Cluster.Votes.class);

  private static final Duration CHECK = Duration.ofMillis(100);
  private static final Duration KEEP_VOTERS = Duration.ofMillis(250);

  private static final Duration COMPARISON = Duration.ofSeconds(5);

  /** After a restart of everything, duties wait this long for members to report. */
  private static final Duration ROLL_CALL = Duration.ofSeconds(5);

  private record ActiveTerm(
      RaftReplica replica,
      LeaderRef ref,
      LeaderSession session,
      TermCheck check,
      MembershipTracker membership) {
    CommandOutcome query(Query<?> query) {
      return check.passes() ? session.answer(query) : session.query(query);
    }
  }

  private final Rpc rpc;
  private final DataFolder folder;
  private final LeaderClient link;
  private final HeartbeatSender heartbeatSender;
  private final Checkpoints checkpoints;
  private final Supplier<Optional<RaftReplica>> currentReplica;
  private final Map<String, Consumer<Leadership>> duties = new LinkedHashMap<>();
  private volatile CompletableFuture<Boolean> roleChanged = new CompletableFuture<>();
  private volatile @Nullable ActiveTerm activeTerm;
  private boolean closed;

  LeaderLifecycle(
      Rpc rpc,
      DataFolder folder,
      LeaderClient link,
      HeartbeatSender heartbeatSender,
      Checkpoints checkpoints,
      Supplier<Optional<RaftReplica>> currentReplica) {
    this.rpc = rpc;
    this.folder = folder;
    this.link = link;
    this.heartbeatSender = heartbeatSender;
    this.checkpoints = checkpoints;
    this.currentReplica = currentReplica;
    rpc.serveAsync(
        HeartbeatRequest.OPERATION, heartbeat -> activeTerm().membership().heartbeat(heartbeat));
    rpc.serve(
        RemoteMetadata.SUBMIT, submission -> activeTerm().session().submit(submission.command()));
    rpc.serve(RemoteMetadata.QUERY, question -> activeTerm().query(question.query()));
    rpc.serve(TermCheck.TERM, this::termOn);
    rpc.serve(VOTES, _ -> votes(activeTerm().replica()));
    rpc.serve(Readiness.LACKS, question -> lacks(activeTerm(), question));
    rpc.serve(LeadershipTransfer.REACH, sample -> sample.reached(link::echo));
  }

  private long termOn(LogName log) {
    return currentReplica
        .get()
        .filter(replica -> replica.voting() && replica.name().equals(log))
        .map(RaftReplica::term)
        .orElse(0L);
  }

  boolean leading() {
    return activeTerm != null;
  }

  private Cluster.Votes votes(RaftReplica replica) {
    Stream<String> followers = new Followers(replica).caughtUp().stream().map(Voter::name);
    return new Cluster.Votes(
        replica.voters().current().size(),
        Stream.concat(Stream.of(heartbeatSender.self().member().name()), followers).toList());
  }

  private String lacks(ActiveTerm term, Readiness.Question question) {
    Peer node =
        term.membership()
            .view()
            .peer(question.node())
            .filter(peer -> peer.boot().equals(question.boot()))
            .orElse(null);
    if (node == null) {
      return "the leader has not heard of its start";
    }
    RaftReplica replica = term.replica();
    Voters voters = replica.settledVoters().orElse(null);
    if (voters == null) {
      return "the voters are changing";
    }
    boolean vouched =
        term.session()
            .read(state -> state.files().locations().ledger(question.node()).boot())
            .equals(question.boot());
    boolean seated = voters.all().anyMatch(voter -> voter.name().equals(node.member().name()));
    // The old Raft id of a node that has restarted quickly counts as heard for some seconds.
    if (seated && !voters.has(question.voter())) {
      return Readiness.NO_VOTE;
    }
    int wanted = 2 * term.session().read(state -> state.members().tolerate()) + 1;
    return Readiness.lacks(node, vouched, seated, votes(replica), wanted);
  }

  private ActiveTerm activeTerm() {
    return Optional.ofNullable(activeTerm).orElseThrow(LeaderSession::deposed);
  }

  synchronized void whileLeading(String name, Consumer<Leadership> duty) {
    duties.put(name, duty);
    Optional.ofNullable(activeTerm).ifPresent(current -> start(current, name, duty));
  }

  /** Called by Ratis under its locks, so it only wakes {@link #step}. */
  void roleChanged() {
    roleChanged.complete(true);
  }

  void step() {
    Threads.await(
        roleChanged,
        activeTerm == null && currentReplica.get().isEmpty() ? NON_VOTER_CHECK : CHECK);
    roleChanged = new CompletableFuture<>();
    RaftReplica replica = currentReplica.get().orElse(null);
    long term = replica == null ? 0 : replica.leadingTerm().orElse(0);
    synchronized (this) {
      ActiveTerm current = activeTerm;
      if (current != null && !(current.replica().equals(replica) && current.ref().term() == term)) {
        resign();
      }
      if (activeTerm == null && replica != null && term > 0 && !closed) {
        becomeLeader(replica, term);
      }
    }
  }

  private void becomeLeader(RaftReplica replica, long number) {
    LeaderRef ref =
        new LeaderRef(
            replica.name().generation(), number, heartbeatSender.self().member().address());
    try {
      folder.ancestry().follow(replica.state().read(state -> state.members().ancestry()));
    } catch (Failure superseded) {
      LOG.debug("this node must not lead: {}", superseded.getMessage());
      return;
    }
    LeaderSession session = new LeaderSession(replica.state(), replica::confirm);
    Supplier<Set<String>> voterNames =
        () -> replica.voters().current().stream().map(Voter::name).collect(Collectors.toSet());
    MembershipTracker membership =
        new MembershipTracker(
            session, ref, folder.hello(), link, voterNames, heartbeatSender.view(), Address::probe);
    TermCheck check =
        new TermCheck(
            number,
            () -> membership.view().peers().size(),
            replica::settledVoters,
            voter -> {
              LogName log = new LogName(ref.generation(), voter.id());
              return log.equals(replica.name())
                  ? termOn(log)
                  : rpc.call(voter.address(), TermCheck.TERM, log, TermCheck.TIMEOUT);
            });
    ActiveTerm next = new ActiveTerm(replica, ref, session, check, membership);
    activeTerm = next;
    link.learn(ref);
    session.repeat("membership", Duration.ZERO, membership::tick);
    session.repeat(
        "voters",
        KEEP_VOTERS,
        new VoterReconciler(rpc, folder, ref, replica, session, membership)::step);
    LeadershipTransfer transfer =
        new LeadershipTransfer(
            ref.address(),
            (address, sample) -> rpc.call(address, LeadershipTransfer.REACH, sample, COMPARISON),
            System.nanoTime());
    Duration period = HeartbeatRequest.period(membership.view().peers().size());
    session.repeat("handover", period.dividedBy(4), () -> handOverIfDue(next, transfer));
    session.repeat("succession", CHECK, () -> giveWayIfDue(next));
    session.repeat(
        "checkpoints",
        KEEP_VOTERS,
        () -> checkpoints.saveIfDue(session, ref.generation(), membership.view().peers()));
    MemberExpiry expiry =
        new MemberExpiry(
            session,
            () -> membership.view().peers(),
            membership::isSilentFor,
            address -> link.announce(address, () -> {}));
    session.repeat("expiry", MemberExpiry.GAP, () -> expiry.step(System.nanoTime()));
    duties.forEach((name, duty) -> start(next, name, duty));
  }

  private static void handOverIfDue(ActiveTerm current, LeadershipTransfer transfer) {
    RaftReplica replica = current.replica();
    transfer
        .successor(
            current.membership().contacts(), new Followers(replica).heard(), System.nanoTime())
        .ifPresent(
            successor -> {
              LOG.warn(
                  "this node's links are too poor to lead, so it hands over to {}",
                  successor.name());
              replica.handOver(successor);
            });
  }

  private void giveWayIfDue(ActiveTerm current) {
    MemberView view = current.membership().view();
    List<String> better =
        view.peer(folder.nodeId())
            .map(self -> Succession.better(self, view.peers()))
            .orElse(List.of());
    if (!better.isEmpty()) {
      Succession.choose(better, new Followers(current.replica()).caughtUp())
          .ifPresent(
              successor -> {
                LOG.info("this node hands the lead to {}", successor.name());
                current.replica().handOver(successor);
              });
    }
  }

  private void start(ActiveTerm current, String name, Consumer<Leadership> duty) {
    current
        .session()
        .start(
            name,
            leadership -> {
              long begun = System.nanoTime();
              while (!Threads.passed(ROLL_CALL, begun) && !allAccountedFor(current.membership())) {
                Threads.sleep(Duration.ofMillis(20));
              }
              duty.accept(leadership);
            });
  }

  private boolean allAccountedFor(MembershipTracker membership) {
    return heartbeatSender.serving() && !membership.awaitsMembers();
  }

  private void resign() {
    ActiveTerm current = activeTerm;
    if (current != null) {
      LOG.info("this node no longer leads");
      activeTerm = null;
      current.membership().close();
      current.session().end();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    resign();
  }
}

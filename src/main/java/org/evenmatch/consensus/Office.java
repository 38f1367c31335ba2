package org.evenmatch.consensus;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Beat;
import org.evenmatch.cluster.DataFolder;
import org.evenmatch.cluster.Heartbeat;
import org.evenmatch.cluster.LeaderLink;
import org.evenmatch.cluster.LeaderRef;
import org.evenmatch.cluster.Leadership;
import org.evenmatch.cluster.MembershipTracker;
import org.evenmatch.cluster.Threads;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up and lays down the leader's work as Raft decides, and serves the leader's operations. */
final class Office implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Office.class);

  /** Most nodes never have a seat, and each wake-up costs an idle node time. */
  static final Duration SEATLESS_CHECK = Duration.ofSeconds(1);

  private static final Duration CHECK = Duration.ofMillis(100);
  private static final Duration KEEP_VOTERS = Duration.ofMillis(250);

  private static final Duration COMPARISON = Duration.ofSeconds(5);

  /** After a restart of everything, duties wait this long for members to report. */
  private static final Duration ROLL_CALL = Duration.ofSeconds(5);

  private record Tenure(Replica replica, LeaderRef ref, Term term, MembershipTracker membership) {}

  private final Rpc rpc;
  private final DataFolder folder;
  private final LeaderLink link;
  private final Heartbeat heartbeat;
  private final Checkpoints checkpoints;
  private final Supplier<Optional<Replica>> seat;
  private final Map<String, Consumer<Leadership>> duties = new LinkedHashMap<>();
  private volatile CompletableFuture<Boolean> roleChanged = new CompletableFuture<>();
  private volatile @Nullable Tenure tenure;
  private boolean closed;

  Office(
      Rpc rpc,
      DataFolder folder,
      LeaderLink link,
      Heartbeat heartbeat,
      Checkpoints checkpoints,
      Supplier<Optional<Replica>> seat) {
    this.rpc = rpc;
    this.folder = folder;
    this.link = link;
    this.heartbeat = heartbeat;
    this.checkpoints = checkpoints;
    this.seat = seat;
    rpc.serveAsync(Beat.OPERATION, beat -> tenure().membership().beat(beat));
    rpc.serve(RemoteMetadata.SUBMIT, submission -> tenure().term().submit(submission.command()));
    rpc.serve(RemoteMetadata.QUERY, question -> tenure().term().query(question.query()));
    rpc.serve(Handover.REACH, Handover.Sample::reached);
  }

  boolean leading() {
    return tenure != null;
  }

  private Tenure tenure() {
    return Optional.ofNullable(tenure).orElseThrow(Term::deposed);
  }

  synchronized void whileLeading(String name, Consumer<Leadership> duty) {
    duties.put(name, duty);
    Optional.ofNullable(tenure).ifPresent(current -> start(current, name, duty));
  }

  /** Called by Ratis under its locks, so it only wakes {@link #step}. */
  void roleChanged() {
    roleChanged.complete(true);
  }

  void step() {
    Threads.await(roleChanged, tenure == null && seat.get().isEmpty() ? SEATLESS_CHECK : CHECK);
    roleChanged = new CompletableFuture<>();
    Replica replica = seat.get().orElse(null);
    long term = replica == null ? 0 : replica.leadingTerm().orElse(0);
    synchronized (this) {
      Tenure current = tenure;
      if (current != null && !(current.replica().equals(replica) && current.ref().term() == term)) {
        resign();
      }
      if (tenure == null && replica != null && term > 0 && !closed) {
        takeOffice(replica, term);
      }
    }
  }

  private void takeOffice(Replica replica, long number) {
    LeaderRef ref =
        new LeaderRef(replica.name().generation(), number, heartbeat.self().member().address());
    Term term = new Term(replica.state(), replica::append);
    Supplier<Set<String>> voterNames =
        () -> replica.voters().current().stream().map(Voter::name).collect(Collectors.toSet());
    MembershipTracker membership =
        new MembershipTracker(
            term, ref, folder.hello(), link, voterNames, heartbeat.view(), Address::probe);
    Tenure next = new Tenure(replica, ref, term, membership);
    tenure = next;
    link.learn(ref);
    term.repeat("membership", Duration.ZERO, membership::tick);
    term.repeat(
        "voters",
        KEEP_VOTERS,
        new VoterKeeper(rpc, folder.hello(), ref, replica, term, membership)::step);
    Handover handover =
        new Handover(
            ref.address(),
            (address, sample) -> rpc.call(address, Handover.REACH, sample, COMPARISON),
            System.nanoTime());
    Duration period = Beat.period(membership.view().peers().size());
    term.repeat("handover", period.dividedBy(4), () -> handOverIfDue(next, handover));
    term.repeat(
        "checkpoints",
        KEEP_VOTERS,
        () -> checkpoints.saveIfDue(term, ref.generation(), membership.view().peers()));
    duties.forEach((name, duty) -> start(next, name, duty));
  }

  private static void handOverIfDue(Tenure current, Handover handover) {
    Replica replica = current.replica();
    handover
        .heir(current.membership().contacts(), new Followers(replica).heard(), System.nanoTime())
        .ifPresent(
            heir -> {
              LOG.warn(
                  "this node's links are too poor to lead, so it hands over to {}", heir.name());
              replica.handOver(heir);
            });
  }

  private void start(Tenure current, String name, Consumer<Leadership> duty) {
    current
        .term()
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
    return heartbeat.serving() && !membership.awaitsMembers();
  }

  private void resign() {
    Tenure current = tenure;
    if (current != null) {
      LOG.info("this node no longer leads");
      tenure = null;
      current.membership().close();
      current.term().end();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    resign();
  }
}

package org.evenmatch.node;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.AdminService.Mode;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.membership.SeedBackoff;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.LostHistories;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.FindFiles;

/**
 * The operator's side of {@code cluster recover}. It keeps no state, and starts from what the nodes
 * say. So a repeat finishes a recovery that was cut off, and takes in the nodes that missed one.
 */
public final class AdminRecovery {
  public static final String RISKS =
      "The risks, if too few voters answer for a safe start: loads and"
          + " results that the missing voters alone confirmed are lost for good."
          + " It gets a new id, so users need the new connection file. If the"
          + " missing voters still run somewhere, they stay a cluster of their own.";

  private static final String AHEAD =
      " missed a recovery, but went on beyond the log that it used, and may hold confirmed loads"
          + " and results that the recovered cluster lacks; no node was taken in. Stop the old"
          + " cluster's nodes to keep their data, or give it up and take them in with"
          + " `evenmatch cluster recover --discard`";

  private static final String ONLY_OLD_LOGS =
      " went on beyond the log that the last recovery used, and no node that answers has the"
          + " recovered cluster's log; no node was taken in. Start the recovered cluster's voters."
          + " Or give up all that it has confirmed, and go back to the best older log, with"
          + " `evenmatch cluster recover --discard`";

  private static final Duration WAIT_FOR_LEADER = Duration.ofMinutes(1);

  /** Points the connection files at a cluster. */
  public interface Files {
    /** The addresses are those of its nodes that answer. */
    void update(String cluster, List<String> addresses) throws IOException;
  }

  private final Consumer<String> notes;
  private final Duration waitForCallers;
  private AdminClient admin;
  private ClusterReport report;

  /**
   * Asks the nodes which cluster is meant.
   *
   * @param waitForCallers before a forced start. A running node whose address no log has shows
   *     itself only when it next asks a live seed for the leader, which takes up to {@link
   *     SeedBackoff#ROUND}.
   */
  public AdminRecovery(AdminClient given, Duration waitForCallers, Consumer<String> notes) {
    this.notes = notes;
    this.waitForCallers = waitForCallers;
    ClusterReport first = given.forRecovery().reportOfAll();
    admin = given.forRecovery().of(meant(first), first.reached());
    report = admin.reportOfAll();
  }

  /** The cluster that was asked for, unless its nodes only wait to follow a recovery of it. */
  private static String meant(ClusterReport report) {
    return report.strangers().values().stream()
        .filter(other -> ClusterIds.replaces(other.cluster(), report.meant()))
        .max(Comparator.comparingLong(other -> ClusterIds.since(other.cluster())))
        .map(NodeStatus::cluster)
        .filter(
            successor ->
                report.answers().values().stream()
                    .filter(node -> !node.cluster().isEmpty())
                    .allMatch(node -> !node.leading() && report.missed(node, successor)))
        .orElse(report.meant());
  }

  /** The id of the cluster that this recovery has reached so far. */
  public String cluster() {
    return report.meant();
  }

  /** Says what a recovery would do, and changes nothing. */
  public void explain() {
    if (!report.late().isEmpty()) {
      notes.accept(
          objection().orElse(names(report.late()) + " missed a recovery, and would be taken in")
              + ".");
    }
    if (report.late().isEmpty() || report.leader().isPresent()) {
      needed(Mode.DRY_RUN);
    }
  }

  /**
   * With {@code discard}, late nodes are taken in although they may have confirmed more, and the
   * files of that are given up. The mode says how few voters may restart.
   */
  public void run(Mode mode, boolean discard, Files files) throws IOException {
    String before = report.meant();
    takeInOrRefuse(discard);
    AdminService.Recovery planned = needed(mode);
    if (planned.needed()) {
      AdminService.Recovery done =
          mode == Mode.FORCED ? force(planned, discard) : admin.recover(mode);
      if (!done.findings().equals(planned.findings())) {
        notes.accept(done.findings() + ".");
      }
      admin = admin.of(done.cluster(), report.reached());
    }
    report = admin.reportOfAll();
    files.update(report.meant(), List.copyOf(report.answers().keySet()));
    if (planned.needed()) {
      admin.await(WAIT_FOR_LEADER, now -> serves(now) ? "" : now.trouble());
      notes.accept("The cluster has a leader again.");
    }
    if (!report.meant().equals(before)) {
      report = admin.reportOfAll();
      // The recovery took in all who answered, but it has not seen what these nodes hold.
      Optional<String> unseen = discard ? Optional.empty() : objection();
      unseen.ifPresentOrElse(why -> notes.accept(why + "."), this::takeInLateNodes);
    }
    if (discard) {
      admin.metadata().submit(new LostHistories.Discard());
    } else if (!report.meant().equals(before)) {
      notes.accept(
          "Files that the missing voters may list stay on the disks until you drop them, or run `evenmatch cluster recover --discard`.");
    }
  }

  private void takeInOrRefuse(boolean discard) {
    Optional<String> objection = discard ? Optional.empty() : objection();
    if (objection.isPresent()) {
      throw Failure.badInput(objection.get());
    }
    takeInLateNodes();
  }

  /** Forces no start before every running node has had the time to show itself. */
  private AdminService.Recovery force(AdminService.Recovery planned, boolean discard) {
    if (planned.safe()) {
      try {
        return admin.recover(Mode.SAFE);
      } catch (Failure noLongerSafe) {
        if (noLongerSafe.kind() != Failure.Kind.BAD_INPUT) {
          throw noLongerSafe;
        }
      }
    }
    notes.accept(
        "Waiting %d s for running nodes that have not shown themselves yet."
            .formatted(waitForCallers.toSeconds()));
    Threads.sleep(waitForCallers);
    report = admin.reportOfAll();
    takeInOrRefuse(discard);
    return admin.recover(Mode.FORCED);
  }

  private static boolean serves(ClusterReport report) {
    return report.leader().isPresent()
        && report.answers().values().stream().allMatch(NodeStatus::serving);
  }

  private AdminService.Recovery needed(Mode mode) {
    AdminService.Recovery found = admin.recover(Mode.DRY_RUN);
    if (found.needed()) {
      notes.accept(found.findings() + ".");
      notes.accept(outlook(found, mode));
    } else {
      notes.accept("Nothing to recover: " + found.findings() + ".");
    }
    return found;
  }

  private static String outlook(AdminService.Recovery found, Mode mode) {
    if (found.safe()) {
      return "That is enough for a safe start.";
    }
    return found.safeWithoutOldDisks() && mode != Mode.FORCED
        ? "That is enough for a safe start only if no disk is old, which --no-old-disks states."
        : RISKS;
  }

  /**
   * Why none of the late nodes may be taken in. No node can tell whether an entry came before the
   * recovery or after it, and a late node without such entries may hold the files of one with them.
   */
  private Optional<String> objection() {
    Ancestry recovered = report.ancestryOf(report.meant());
    if (recovered.forced() < ClusterIds.since(report.meant())) {
      // The recovery is unfinished, and will choose among the late nodes' logs too.
      return Optional.empty();
    }
    List<NodeStatus> late = report.late();
    Threads.Poll<NodeStatus, Boolean> verdicts =
        Threads.poll(late, node -> isAhead(node, recovered));
    if (!verdicts.failures().isEmpty()) {
      throw Failure.notNow(
          "%s missed a recovery, and cannot be checked now: %s; run this command again"
              .formatted(
                  names(verdicts.failures().keySet()),
                  verdicts.failures().values().iterator().next().getMessage()));
    }
    List<NodeStatus> ahead =
        late.stream().filter(node -> verdicts.answers().getOrDefault(node, true)).toList();
    return ahead.isEmpty()
        ? Optional.empty()
        : Optional.of(names(ahead) + (recoveredLogAnswers() ? AHEAD : ONLY_OLD_LOGS));
  }

  /** This only words the refusal, as a log that does not answer may still exist. */
  private boolean recoveredLogAnswers() {
    long since = ClusterIds.since(report.meant());
    return report.answers().entrySet().stream()
        .anyMatch(
            node ->
                node.getValue().holdsLog() && admin.logEnd(node.getKey()).generation() >= since);
  }

  /** A node without a log knows of later loads and results only by their files. */
  private boolean isAhead(NodeStatus node, Ancestry recovered) {
    String address = node.self().member().address();
    return recovered.lacks(node.ancestry().last())
        || recovered.lacks(admin.logEnd(address))
        || report.leader().filter(leader -> holdsLostFiles(address, leader)).isPresent();
  }

  private boolean holdsLostFiles(String address, NodeStatus leader) {
    Metadata state = admin.metadataAt(leader.self().member().address());
    return admin.storedFiles(address).stream()
        .gather(Gatherers.windowFixed(FindFiles.NAMES_PER_MESSAGE))
        .anyMatch(names -> state.query(new LostHistories.MayOwn(names)));
  }

  private void takeInLateNodes() {
    List<NodeStatus> late = report.late();
    if (late.isEmpty()) {
      return;
    }
    Map<NodeStatus, Failure> refused = Threads.poll(late, this::takeIn).failures();
    if (!refused.isEmpty()) {
      refused.values().forEach(refusal -> notes.accept(refusal.getMessage() + "."));
      throw Failure.notNow(
          names(refused.keySet()) + " could not be taken in; run this command again");
    }
    notes.accept(names(late) + " had missed a recovery, and now take part.");
  }

  private boolean takeIn(NodeStatus node) {
    admin.enter(node.self().member().address(), report.meant());
    return true;
  }

  private static String names(Collection<NodeStatus> nodes) {
    return String.join(", ", nodes.stream().map(it -> it.self().member().name()).sorted().toList());
  }
}

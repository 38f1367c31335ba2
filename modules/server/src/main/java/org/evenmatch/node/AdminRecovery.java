package org.evenmatch.node;

import java.io.IOException;
import java.time.Duration;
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

  /** A running node that no log names shows itself only when it next looks for a leader. */
  private static final Duration WAIT_FOR_CALLERS = Duration.ofSeconds(8);

  /** Points the connection files at a cluster. */
  public interface Files {
    /** The addresses are those of its nodes that answer. */
    void update(String cluster, List<String> addresses) throws IOException;
  }

  private final Consumer<String> notes;
  private AdminClient admin;
  private ClusterReport report;

  public AdminRecovery(AdminClient given, Consumer<String> notes) {
    this.notes = notes;
    ClusterReport first = given.reportOfAll();
    admin = given.of(meant(first), first.reached());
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
      needed();
    }
  }

  /**
   * With {@code discard}, late nodes are taken in although they may have confirmed more, and the
   * files of that are given up. Only with {@code force} do too few voters restart.
   */
  public void run(boolean force, boolean discard, Files files) throws IOException {
    Optional<String> objection = discard ? Optional.empty() : objection();
    if (objection.isPresent()) {
      throw Failure.badInput(objection.get());
    }
    long start = System.nanoTime();
    String before = report.meant();
    takeInLateNodes();
    AdminService.Recovery planned = needed();
    if (planned.needed()) {
      AdminService.Recovery done = admin.recover(force ? Mode.FORCED : Mode.SAFE);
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
      while (!Threads.passed(WAIT_FOR_CALLERS, start)) {
        Threads.sleep(Duration.ofMillis(100));
      }
      report = admin.reportOfAll();
      // The recovery took in all who answered, but it has not seen these nodes' logs.
      Optional<String> unseen =
          report.late().stream().anyMatch(NodeStatus::holdsLog) && !discard
              ? objection()
              : Optional.empty();
      unseen.ifPresentOrElse(why -> notes.accept(why + "."), this::takeInLateNodes);
    }
    if (discard) {
      admin.metadata().submit(new LostHistories.Discard());
    } else if (!report.meant().equals(before)) {
      notes.accept(
          "Files that only the missing voters may know of stay on the disks until `evenmatch cluster recover --discard`.");
    }
  }

  private static boolean serves(ClusterReport report) {
    return report.leader().isPresent()
        && report.answers().values().stream().allMatch(NodeStatus::serving);
  }

  private AdminService.Recovery needed() {
    AdminService.Recovery found = admin.recover(Mode.DRY_RUN);
    if (found.needed()) {
      notes.accept(found.findings() + ".");
      notes.accept(found.safe() ? "That is enough for a safe start." : RISKS);
    } else {
      notes.accept("Nothing to recover: " + found.findings() + ".");
    }
    return found;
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
    Map<NodeStatus, Boolean> verdicts = Threads.askAll(late, node -> isAhead(node, recovered));
    if (verdicts.size() < late.size()) {
      throw Failure.notNow(
          "a node that has missed a recovery, or the leader, fell silent; run this command again");
    }
    List<NodeStatus> ahead =
        late.stream().filter(node -> verdicts.getOrDefault(node, true)).toList();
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
    List<NodeStatus> refused =
        Threads.askAll(late, this::takeIn).entrySet().stream()
            .filter(node -> !node.getValue())
            .map(node -> node.getKey())
            .toList();
    if (!refused.isEmpty()) {
      throw Failure.notNow(names(refused) + " could not be taken in; run this command again");
    }
    notes.accept(names(late) + " had missed a recovery, and now take part.");
  }

  private boolean takeIn(NodeStatus node) {
    try {
      admin.enter(node.self().member().address(), report.meant());
      return true;
    } catch (Failure refusal) {
      notes.accept(refusal.getMessage() + ".");
      return false;
    }
  }

  private static String names(List<NodeStatus> nodes) {
    return String.join(", ", nodes.stream().map(it -> it.self().member().name()).sorted().toList());
  }
}

package org.evenmatch.local;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Threads;
import org.evenmatch.node.AdminClient;
import org.evenmatch.node.ClusterReport;

/** Sees newly started local nodes through to serving, or says why they cannot. */
final class StartupMonitor {
  /**
   * On a starved machine, new nodes miss each other's answers and say for a while that they are
   * blocked.
   */
  private static final Duration BLOCKED = Duration.ofSeconds(20);

  /** For what the nodes say of themselves, which no missed answer can falsify. */
  private static final Duration CONFIRMED = Duration.ofSeconds(5);

  private static final Duration PORTS_CLOSING = Duration.ofSeconds(2);

  private final AdminClient admin;
  private final List<LocalNode> nodes;
  private final Map<LocalNode, Process> started;
  private final Duration timeout;
  private long hopefulAt;

  StartupMonitor(AdminClient admin, List<LocalNode> nodes, Map<LocalNode, Process> started) {
    this.admin = admin;
    this.nodes = nodes;
    this.started = started;
    timeout =
        Duration.ofSeconds(90 + 10L * started.size() / Runtime.getRuntime().availableProcessors());
  }

  /** A process that was killed a moment ago may not have closed its ports yet. */
  static void awaitFreePorts(List<LocalNode> nodes) {
    long start = System.nanoTime();
    while (true) {
      try {
        nodes.forEach(LocalNode::requireFreePorts);
        return;
      } catch (Failure inUse) {
        if (Threads.passed(PORTS_CLOSING, start)) {
          throw inUse;
        }
        Threads.sleep(Duration.ofMillis(50));
      }
    }
  }

  /** Creates the cluster, unless an earlier attempt got that far before it was cut off. */
  void create(List<String> initialVoters, int tolerate) {
    if (!admin.await(timeout, this::silentNode).anyLog()) {
      admin.create(initialVoters, tolerate, timeout);
    }
  }

  ClusterReport awaitServing() {
    // Creating the cluster may have taken longer than nodes are allowed to be blocked.
    hopefulAt = System.nanoTime();
    return admin.await(timeout, this::obstacle);
  }

  private String obstacle(ClusterReport report) {
    if (!report.strangers().isEmpty()) {
      // A recovery that is under way gives the nodes their new id within moments.
      if (Threads.passed(CONFIRMED, hopefulAt)) {
        throw Failure.badInput(report.stranger());
      }
      return report.stranger();
    }
    String silent = silentNode(report);
    if (!silent.isEmpty()) {
      hopefulAt = System.nanoTime();
      return silent;
    }
    giveUpIfHopeless(report);
    String shortfall = report.shortfall(nodes.size());
    if (!shortfall.isEmpty()) {
      return shortfall;
    }
    for (NodeStatus node : report.answers().values()) {
      String name = node.self().member().name();
      if (!node.serving() || !node.trouble().isEmpty()) {
        return name + " does not serve: " + node.trouble();
      }
      Set<String> seen =
          node.peers().stream().filter(Peer::up).map(Peer::boot).collect(Collectors.toSet());
      if (!report.answers().values().stream()
          .allMatch(other -> seen.contains(other.self().boot()))) {
        return name + " does not see all nodes";
      }
    }
    return "";
  }

  private String silentNode(ClusterReport report) {
    started.forEach(
        (node, process) -> {
          if (!process.isAlive()) {
            throw Failure.notNow(
                "%s stopped: %s (see %s)".formatted(node.name(), node.lastLogLine(), node.log()));
          }
        });
    for (LocalNode node : nodes) {
      if (!report.answers().containsKey(node.address())) {
        if (started.keySet().stream().noneMatch(n -> n.number() == node.number())
            && node.process().isEmpty()) {
          throw Failure.notNow(node.name() + " has stopped meanwhile; run this command again");
        }
        return node.name() + " does not answer; see " + node.log();
      }
    }
    return "";
  }

  private void giveUpIfHopeless(ClusterReport report) {
    Collection<NodeStatus> answers = report.answers().values();
    boolean noLogs = !report.anyLog();
    if (!noLogs && answers.stream().noneMatch(NodeStatus::blocked)) {
      hopefulAt = System.nanoTime();
    } else if (Threads.passed(noLogs ? CONFIRMED : BLOCKED, hopefulAt)) {
      throw Failure.notNow(
          noLogs
              ? "every voter's log is gone, and empty nodes never form a cluster by themselves;"
                  + " restore a voter's folder and run `evenmatch cluster recover`,"
                  + " or start a new cluster in a new folder"
              : "the nodes are running, but cannot start safely: " + report.trouble());
    }
  }
}

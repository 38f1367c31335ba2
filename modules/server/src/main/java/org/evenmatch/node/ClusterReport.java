package org.evenmatch.node;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;

/**
 * What the nodes that answered say about the cluster.
 *
 * @param asked the addresses that were called
 * @param answers by address
 * @param passedOver the addresses of learned nodes that answered, but may belong to a copy
 */
public record ClusterReport(
    Set<String> asked, Map<String, NodeStatus> answers, Set<String> passedOver) {
  /** The newest leader that any node has heard of, if it answered and still leads. */
  public Optional<NodeStatus> leader() {
    return answers.values().stream()
        .filter(NodeStatus::leading)
        .filter(one -> answers.values().stream().noneMatch(o -> o.leader().after(one.leader())))
        .findAny();
  }

  /** The members as the leader sees them, or else as the best informed node last did. */
  public List<Peer> members() {
    return leader()
        .or(() -> answers.values().stream().max(Comparator.comparingInt(a -> a.peers().size())))
        .map(NodeStatus::peers)
        .orElse(List.of());
  }

  /** Whether a member is up, according to the leader, and to itself if it was asked. */
  public boolean up(Peer peer) {
    NodeStatus answer = answers.get(peer.member().address());
    return peer.up()
        && (answer == null
            ? !asked.contains(peer.member().address())
            : answer.self().boot().equals(peer.boot()));
  }

  /** Whether a node could confirm a write now, according to itself and to the leader. */
  public boolean voting(NodeStatus node) {
    String name = node.self().member().name();
    return node.voting()
        && leader().filter(it -> it.equals(node) || it.caughtUp().contains(name)).isPresent();
  }

  /** The current start of each chosen member that is up, by id. */
  Map<String, String> boots(Predicate<Peer> chosen) {
    return members().stream()
        .filter(this::up)
        .filter(chosen)
        .collect(Collectors.toMap(peer -> peer.member().id(), Peer::boot));
  }

  /** Whether any node holds a log, which shows that a cluster's creation has begun. */
  public boolean anyLog() {
    return answers.values().stream().anyMatch(NodeStatus::holdsLog);
  }

  /** How many nodes hold a log of this cluster. */
  long logsOf(String cluster) {
    return answers.values().stream()
        .filter(NodeStatus::holdsLog)
        .flatMap(node -> Stream.ofNullable(node.hello()))
        .filter(hello -> hello.cluster().equals(cluster))
        .count();
  }

  /** Why there is no leader. */
  public String trouble() {
    return answers.values().stream()
        .filter(answer -> !answer.trouble().isEmpty())
        .max(Comparator.comparing(NodeStatus::blocked))
        .map(NodeStatus::trouble)
        .orElse(answers.isEmpty() ? silence() : "an election is under way");
  }

  private String silence() {
    return "no node answers" + doubt().map(why -> " at the listed addresses; " + why).orElse("");
  }

  /** Which nodes were passed over, if any, and what to do about it. */
  Optional<String> doubt() {
    return passedOver.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("the learned nodes at %s answer, but cannot be told from a restored copy; if they are"
                    + " the cluster that you mean, list one of them in the connection file")
                .formatted(String.join(", ", passedOver)));
  }

  /** What the cluster lacks of a leader, all its voters and so many nodes, or empty. */
  public String shortfall(int nodes) {
    if (leader().isEmpty()) {
      return "the cluster has no leader: " + trouble();
    }
    if (members().isEmpty()) {
      return "the leader has not listed the members yet";
    }
    int wanted = 2 * leader().orElseThrow().tolerate() + 1;
    long voting = answers.values().stream().filter(this::voting).count();
    long up = members().stream().filter(this::up).count();
    if (up < nodes) {
      return up + " of " + nodes + " nodes are up";
    }
    return voting >= wanted ? "" : voting + " of " + wanted + " voters are up to date";
  }

  /** The id of the cluster that answers, or empty if no node has joined one. */
  public String cluster() {
    return answers.values().stream()
        .flatMap(node -> Stream.ofNullable(node.hello()))
        .map(Hello::cluster)
        .filter(id -> !id.isEmpty())
        .findFirst()
        .orElse("");
  }
}

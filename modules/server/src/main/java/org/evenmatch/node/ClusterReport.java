package org.evenmatch.node;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.membership.Hello;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;

/**
 * What the nodes that answered say about the cluster.
 *
 * @param meant the id of the cluster that was asked for, or else of the one that answers
 * @param asked the addresses that were called
 * @param answers by address, from the nodes of that cluster or of none
 * @param strangers by address, from the nodes of other clusters
 */
public record ClusterReport(
    String meant,
    Set<String> asked,
    Map<String, NodeStatus> answers,
    Map<String, NodeStatus> strangers) {
  /** Without an id, only the nodes that are behind another's recovery count as strangers. */
  static ClusterReport of(String cluster, Set<String> asked, Map<String, NodeStatus> statuses) {
    String meant =
        cluster.isEmpty()
            ? statuses.values().stream()
                .map(NodeStatus::cluster)
                .filter(id -> !id.isEmpty())
                .max(Comparator.comparingLong(ClusterIds::since))
                .orElse("")
            : cluster;
    Map<String, NodeStatus> answers = new TreeMap<>();
    Map<String, NodeStatus> strangers = new TreeMap<>();
    statuses.forEach(
        (address, node) -> {
          boolean strange =
              cluster.isEmpty()
                  ? ClusterIds.replaces(meant, node.cluster())
                  : node.hello().isOfAnotherCluster(Hello.of(meant));
          (strange ? strangers : answers).put(address, node);
        });
    return new ClusterReport(meant, asked, answers, strangers);
  }

  /** The addresses of all nodes that answered, of whichever cluster. */
  List<String> reached() {
    return Stream.concat(answers.keySet().stream(), strangers.keySet().stream()).toList();
  }

  /** The nodes without a leader that have missed this cluster's recovery, and can be taken in. */
  public List<NodeStatus> late() {
    return strangers.values().stream()
        .filter(node -> !node.leading() && !node.trouble().isEmpty() && missed(node, meant))
        .filter(_ -> !cluster().isEmpty())
        .toList();
  }

  /** Whether the node has merely missed the recovery that began another cluster in this report. */
  boolean missed(NodeStatus node, String recovered) {
    return ClusterIds.missed(node.cluster(), node.ancestry(), recovered, ancestryOf(recovered));
  }

  /** The latest that any node of this cluster knows. */
  Ancestry ancestryOf(String cluster) {
    return Stream.concat(answers.values().stream(), strangers.values().stream())
        .filter(other -> other.cluster().equals(cluster))
        .map(NodeStatus::ancestry)
        .max(Comparator.comparingLong(it -> it.last().generation()))
        .orElse(Ancestry.NONE);
  }

  /** Says of one node of another cluster what to do about it, or nothing if there is none. */
  public String stranger() {
    if (!late().isEmpty()) {
      return late().getFirst().self().member().name()
          + " has missed a recovery; run `evenmatch cluster recover` to take it in";
    }
    return strangers.entrySet().stream()
        .findFirst()
        .map(node -> describe(node.getKey(), node.getValue().cluster()))
        .orElse("");
  }

  private String describe(String address, String other) {
    String advice = "";
    if (ClusterIds.replaces(other, meant)) {
      advice =
          "; take the connection file that its recovery wrote, or run `evenmatch cluster recover`";
    } else if (ClusterIds.replaces(meant, other)) {
      advice = ", and has gone on apart from its recovery; " + ClusterIds.KEEP_ONE_SIDE;
    }
    return "the node at %s belongs to cluster %s, not to %s%s"
        .formatted(address, other, meant, advice);
  }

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
        .filter(node -> node.holdsLog() && node.cluster().equals(cluster))
        .count();
  }

  /** The cluster's version, as far as the nodes that answer know it. */
  public OptionalInt version() {
    return answers.values().stream()
        .filter(node -> !node.cluster().isEmpty())
        .mapToInt(node -> node.hello().oldest())
        .max();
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
    return strangers.isEmpty() ? "no node answers" : stranger();
  }

  /**
   * What the cluster lacks of a leader, all its voters in their zones and so many nodes, or empty.
   */
  public String shortfall(int nodes) {
    if (leader().isEmpty()) {
      return "the cluster has no leader: " + trouble();
    }
    if (members().isEmpty()) {
      return "the leader has not listed the members yet";
    }
    DurabilityPolicy policy = new DurabilityPolicy(leader().orElseThrow().tolerate(), members());
    List<String> voting = voting().map(Member::id).toList();
    long up = members().stream().filter(this::up).count();
    if (up < nodes) {
      return up + " of " + nodes + " nodes are up";
    }

    return policy.votesLack(voting);
  }

  /** Why the members' zones cannot lose one, if they are three or more. */
  public Optional<String> unevenZones() {
    return leader()
        .map(it -> new DurabilityPolicy(it.tolerate(), members()).zonesLack())
        .filter(why -> !why.isEmpty());
  }

  /** As {@link #shortfall}, where every storage node must be up. */
  public String shortfallOfStorage() {
    List<Peer> storage = Peer.storage(members());
    long up = storage.stream().filter(this::up).count();
    return leader().isPresent() && up < storage.size()
        ? up + " of " + storage.size() + " nodes are up"
        : shortfall(0);
  }

  /** The voters, of which those that are {@link #voting} have caught up. */
  Cluster.Votes votes() {
    List<String> caughtUp = voting().map(Member::name).toList();
    int listed = (int) members().stream().filter(Peer::voter).count();
    return new Cluster.Votes(Math.max(listed, caughtUp.size()), caughtUp);
  }

  private Stream<Member> voting() {
    return answers.values().stream().filter(this::voting).map(node -> node.self().member());
  }

  /** The id of the cluster that answers, or empty if no node has joined one. */
  public String cluster() {
    return answers.values().stream()
        .map(NodeStatus::cluster)
        .filter(id -> !id.isEmpty())
        .findFirst()
        .orElse("");
  }
}

package org.evenmatch.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;

/** The other nodes as the store sees them: their copysets, and which have just let it down. */
final class StoreNodes {
  private final Cluster cluster;
  private final String self;
  private final Doubts doubts = new Doubts(System::nanoTime);
  private Copysets copysets = new Copysets(List.of());
  private DurabilityPolicy policy = new DurabilityPolicy(0, List.of());
  private List<Peer> peersOfCopysets = List.of();

  StoreNodes(Cluster cluster) {
    this.cluster = cluster;
    this.self = cluster.self().member().id();
  }

  String self() {
    return self;
  }

  int copies() {
    return policy().copies();
  }

  synchronized Copysets copysets() {
    refresh();
    return copysets;
  }

  synchronized DurabilityPolicy policy() {
    refresh();
    return policy;
  }

  private void refresh() {
    List<Peer> peers = cluster.peers();
    if (!peers.equals(peersOfCopysets) || policy.copies() <= cluster.tolerate()) {
      copysets = copysets.updated(peers);
      policy = new DurabilityPolicy(cluster.tolerate(), peers);
      peersOfCopysets = peers;
    }
  }

  String address(String node) {
    return cluster
        .peer(node)
        .orElseThrow(() -> Failure.notNow("it is not a member of the cluster"))
        .member()
        .address();
  }

  /** The operator's name for a node. */
  String name(String node) {
    return cluster.peer(node).map(peer -> peer.member().name()).orElse(node);
  }

  boolean isMember(String node) {
    return cluster.peer(node).isPresent();
  }

  boolean isUp(String node) {
    return cluster
        .peer(node)
        .map(peer -> peer.up() || (node.equals(self) && peer.diskFault() == null))
        .orElse(node.equals(self));
  }

  /**
   * Makes a call, and gives up if its node goes down. A node that is paused or partly cut off may
   * take a call and never finish it.
   */
  <A> A whileUp(String node, Supplier<A> call) {
    boolean wasUp = isUp(node);
    return Waits.unless(() -> wasUp && !isUp(node), "it has gone down", call::get);
  }

  /** Whether a node is up, is not avoided, and has not let this one down lately. */
  boolean isTrusted(String node) {
    return isUp(node) && !isAvoided(node) && !doubts.has(node);
  }

  boolean isAvoided(String node) {
    return cluster.peer(node).filter(Peer::avoided).isPresent();
  }

  Doubts doubts() {
    return doubts;
  }

  /** Whether a node is a storage node that is not being emptied. */
  boolean takesFiles(String node) {
    return cluster
        .peer(node)
        .filter(peer -> peer.member().stores() && !peer.draining())
        .isPresent();
  }

  /** Whether enough of a file's holders count as up. */
  boolean looksDurable(FileRef file) {
    return policy()
        .isDurable(file.holders().stream().filter(it -> isUp(it) && takesFiles(it)).toList());
  }

  /** See {@link LeaderFiles#watchNodes}. */
  BooleanSupplier watch() {
    List<Peer> before = cluster.peers();
    return () ->
        !cluster.peers().equals(before)
            && before.stream()
                .anyMatch(it -> it.up() && it.member().stores() && !isUp(it.member().id()));
  }

  /** Sends a node to the back of the line for a while. */
  void doubt(String node) {
    doubts.failed(node);
  }

  /** The node for one more copy. Liveness may be stale, so nodes that seem down are only last. */
  Optional<String> next(String start, int ring, Collection<String> chosen, Set<String> tried) {
    Copysets sets = copysets();
    DurabilityPolicy rules = policy();
    Predicate<String> open =
        node -> !tried.contains(node) && takesFiles(node) && rules.helps(node, chosen);
    return sets.next(start, ring, chosen, open.and(this::isTrusted))
        .or(() -> sets.next(start, ring, chosen, open.and(n -> isUp(n) && !isAvoided(n))))
        .or(() -> sets.next(start, ring, chosen, open.and(this::isUp)))
        .or(() -> sets.next(start, ring, chosen, open));
  }

  /** The nodes that should get new files. */
  List<String> takers() {
    return cluster.storage().stream()
        .filter(Peer::preferred)
        .map(peer -> peer.member().id())
        .toList();
  }

  /** The other live nodes of this node's own copysets. */
  List<Peer> partners() {
    Copysets sets = copysets();
    Set<String> all = new HashSet<>();
    for (int ring = 0; ring < sets.rings(); ring++) {
      all.addAll(sets.copyset(self, ring, copies(), node -> isUp(node) && takesFiles(node)));
    }
    all.remove(self);
    return all.stream().flatMap(node -> cluster.peer(node).stream()).toList();
  }

  /** The refusal when a file cannot have all its copies: DISK_FULL if full disks alone bar it. */
  Failure tooFewCopies(Collection<String> stored, Map<String, Failure> problems) {
    List<Peer> peers = cluster.storage();
    Map<String, String> messages = new LinkedHashMap<>();
    problems.forEach((node, problem) -> messages.put(node, problem.getMessage()));
    List<String> notFull = new ArrayList<>(stored);
    problems.forEach(
        (node, problem) -> {
          if (problem.kind() != Failure.Kind.DISK_FULL) {
            notFull.add(node);
          }
        });
    boolean full = notFull.size() < stored.size() + problems.size() && !policy().isDurable(notFull);
    String need =
        policy().needsAnotherZone(stored)
            ? "a copy outside zone '%s' and can have none"
                .formatted(policy().zone(notFull.getFirst()))
            : "%d copies and can have only %d".formatted(copies(), stored.size());
    return new Failure(
        full ? Failure.Kind.DISK_FULL : Failure.Kind.NOT_NOW,
        "a file needs %s: %d of %d nodes are up%s"
            .formatted(
                need, peers.stream().filter(Peer::up).count(), peers.size(), describe(messages)));
  }

  /** The first few nodes' problems, each after a semicolon. */
  String describe(Map<String, String> problems) {
    return problems.entrySet().stream()
        .limit(5)
        .map(problem -> "; " + name(problem.getKey()) + ": " + problem.getValue())
        .collect(Collectors.joining());
  }

  static void checkInterrupt() {
    if (Thread.currentThread().isInterrupted()) {
      throw Failure.interrupted(new InterruptedException());
    }
  }
}

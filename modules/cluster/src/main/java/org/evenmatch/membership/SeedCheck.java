package org.evenmatch.membership;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Decides whether an empty node may join a cluster. Its folder is bound for good, and a restored
 * copy may run on one of the original's seeds, so the seed that answers first must not decide
 * alone.
 */
final class SeedCheck {
  record Question(List<String> seeds) {}

  /** In a restored cluster, {@code former} are the seeds that may be its original's. */
  record Answer(Hello hello, List<String> former) {}

  private static final Operation<Question, Answer> ASK =
      new Operation<>("seeds.compare", Question.class, Answer.class).underAnyAddress();

  private static final int SEEDS_COMPARED = 16;
  private static final Duration ANSWER = Duration.ofSeconds(5);

  private final Rpc rpc;
  private volatile List<String> ownSeeds = List.of();
  private volatile Set<String> former = Set.of();

  SeedCheck(Rpc rpc, DataFolder folder) {
    this.rpc = rpc;
    rpc.serve(
        ASK,
        question ->
            new Answer(
                folder.hello(),
                question.seeds().stream()
                    .filter(seed -> former.contains(seed) && !ownSeeds.contains(seed))
                    .toList()));
  }

  void noteSeeds(List<String> addresses) {
    ownSeeds = addresses;
  }

  /** Notes the addresses that this cluster's members had before a restore. */
  void noteFormer(List<String> addresses) {
    former = Set.copyOf(addresses);
  }

  /** An address at which a member is up is not the original's. */
  void noteMembers(List<Cluster.Peer> peers) {
    if (!former.isEmpty()) {
      Set<String> left = new HashSet<>(former);
      peers.stream().filter(Cluster.Peer::up).forEach(peer -> left.remove(peer.member().address()));
      former = left;
    }
  }

  /** Throws NOT_NOW if any of the seeds belongs to another cluster, or may be its original's. */
  void require(Hello cluster, List<String> seeds) {
    Question question = new Question(seeds.stream().limit(SEEDS_COMPARED).toList());
    Map<String, Answer> answers =
        Threads.askAll(question.seeds(), seed -> rpc.call(seed, ASK, question, ANSWER));
    answers.forEach(
        (seed, answer) -> {
          Hello theirs = answer.hello();
          if (theirs.isOfAnotherCluster(cluster)
              && !ClusterIds.replaces(cluster.cluster(), theirs.cluster())) {
            throw refusal(cluster, seed + " belongs to cluster " + theirs.cluster());
          }
        });
    List<Answer> members =
        answers.values().stream().filter(it -> it.hello().isOfSameCluster(cluster)).toList();
    for (String seed : question.seeds()) {
      if (!answers.containsKey(seed)
          && members.stream().anyMatch(it -> it.former().contains(seed))) {
        throw refusal(
            cluster,
            seed
                + " does not answer, and may belong to the cluster that this one was restored from");
      }
    }
  }

  private static Failure refusal(Hello cluster, String seed) {
    return Failure.notNow(
        "this empty node has heard of cluster %s, but its seed %s; start it with the seeds of one cluster only"
            .formatted(cluster.cluster(), seed));
  }
}

package org.evenmatch.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /**
   * If the node's folder was restored, {@code unknown} are the seeds that may be its original's.
   */
  record Answer(Hello hello, List<String> unknown) {}

  private static final Operation<Question, Answer> ASK =
      new Operation<>("seeds.compare", Question.class, Answer.class);

  private static final int SEEDS_COMPARED = 16;
  private static final Duration ANSWER = Duration.ofSeconds(5);

  private final Rpc rpc;
  private final DataFolder folder;
  private final Set<String> own = ConcurrentHashMap.newKeySet();

  SeedCheck(Rpc rpc, DataFolder folder) {
    this.rpc = rpc;
    this.folder = folder;
    rpc.serve(
        ASK,
        question ->
            new Answer(
                folder.hello(),
                question.seeds().stream()
                    .filter(seed -> isRestored() && !own.contains(seed))
                    .toList()));
  }

  /** Notes addresses that are this cluster's since the restore. Its log's need not be. */
  void noteOwn(Collection<String> addresses) {
    if (isRestored()) {
      own.addAll(addresses);
    }
  }

  private boolean isRestored() {
    return !folder.restored().from().isEmpty();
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
        answers.values().stream().filter(it -> it.hello().equals(cluster)).toList();
    for (String seed : question.seeds()) {
      if (!answers.containsKey(seed)
          && !members.isEmpty()
          && members.stream().allMatch(it -> it.unknown().contains(seed))) {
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

package org.evenmatch.metadata.order;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.metadata.run.StartRun;
import org.jspecify.annotations.Nullable;

/**
 * Starts a job for an order's rules. Its inputs are its parent, and then any fold that it adopts. A
 * new base has instead the published job, whose snapshot it takes so that the two can be compared.
 *
 * @param number tells it from the other starts for these rules, so that a repeat starts no second
 *     job
 * @param parent the job to build on. If it is null or gone, the kinship chooses.
 */
public record StartRound(
    String dataset, long rules, long number, Kinship kinship, @Nullable String parent, long time)
    implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    StandingOrder order = state.orders().require(dataset, rules);
    String key = OwnJobs.key(dataset, rules, Long.toString(number));
    Optional<Run> earlier = state.runs().requested(key);
    if (earlier.isPresent()) {
      return earlier.get().info;
    }
    byte[] input = order.live(rules).orElseThrow().jobFile().getBytes(StandardCharsets.UTF_8);
    Optional<String> own = ownParent(state);
    List<String> inputs = new ArrayList<>(own.or(() -> kinship.choose(state)).stream().toList());
    OwnJobs.of(state, dataset, rules, OwnJobs.FOLD).stream()
        .filter(fold -> own.isPresent() && fold.info.state() == RunInfo.State.COMMITTED)
        .limit(1)
        .forEach(fold -> inputs.add(fold.info.id()));
    StandingOrder.Progress published = order.progress;
    String replaced =
        published != null && !kinship.builds() && order.live(rules).orElseThrow().renews()
            ? published.job()
            : null;
    if (replaced != null) {
      inputs.add(replaced);
    }
    RunInfo job =
        new StartRun(key, Compactions.JOB, dataset, false, inputs, input, time).apply(state);
    state.runs().get(job.id()).kinship = kinship;
    order.started = state.datasets().requirePin(job.id()).sequence();
    if (replaced != null) {
      state.datasets().pin(job.id(), state.datasets().requirePin(replaced));
    }
    return job;
  }

  private Optional<String> ownParent(ClusterState state) {
    return OwnJobs.of(state, dataset, rules, Compactions.JOB).stream()
        .filter(job -> job.info.state() == RunInfo.State.COMMITTED && kinship.builds())
        .filter(
            job -> job.kinship().filter(kin -> kin.family().equals(kinship.family())).isPresent())
        .map(job -> job.info.id())
        .filter(id -> id.equals(parent))
        .findAny();
  }

  @Override
  public boolean grows() {
    return true;
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

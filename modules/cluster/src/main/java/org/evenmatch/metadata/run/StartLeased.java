package org.evenmatch.metadata.run;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;

/**
 * Starts a run for a reader, who holds it from this entry on. The run goes with its last hold,
 * whether it has ended or not.
 *
 * @param start has a request key that begins with {@link RunTable#LEASED}
 * @param references what it reads, as in {@link StartOnReferences}; none if it reads its data set
 */
public record StartLeased(
    StartRun start, List<String> references, String reader, List<Limit> limits)
    implements Command<RunInfo> {
  /** So many runs whose request keys begin alike may be under way, or be read, at once. */
  public record Limit(String keyPrefix, int most) {}

  @Override
  public RunInfo apply(ClusterState state) {
    RunTable runs = state.runs();
    if (runs.requested(start.requestKey()).isEmpty()) {
      limits.forEach(limit -> require(limit, runs));
    }
    RunInfo run =
        references.isEmpty()
            ? start.apply(state)
            : StartOnReferences.start(start, references, state);
    runs.readers().hold(run.id(), reader);
    return run;
  }

  private void require(Limit limit, RunTable runs) {
    StartOnReferences.requireFewer(limit.most(), limit.keyPrefix(), start.kind(), runs);
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

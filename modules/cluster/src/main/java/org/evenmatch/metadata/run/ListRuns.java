package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.RunInfo;

/**
 * Reads the leased runs and all others but the dropped, oldest first, without their inputs and
 * results, which may be large.
 */
public record ListRuns() implements Query<RunInfo[]> {
  @Override
  public RunInfo[] read(ClusterState state) {
    return state.runs().all().stream()
        .filter(
            run -> !state.runs().readers().isDropped(run.pin()) || state.runs().isLeased(run.id()))
        .map(RunInfo::brief)
        .toArray(RunInfo[]::new);
  }

  @Override
  public Class<RunInfo[]> answerType() {
    return RunInfo[].class;
  }
}

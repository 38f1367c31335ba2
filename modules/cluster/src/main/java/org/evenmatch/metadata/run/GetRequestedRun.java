package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;

/**
 * The run that a {@link StartRun} with this key would answer with, or none if it would start one.
 */
public record GetRequestedRun(String requestKey) implements Query<RunInfo[]> {
  @Override
  public RunInfo[] read(ClusterState state) {
    return state.runs().requested(requestKey).map(Run::info).stream().toArray(RunInfo[]::new);
  }

  @Override
  public Class<RunInfo[]> answerType() {
    return RunInfo[].class;
  }
}

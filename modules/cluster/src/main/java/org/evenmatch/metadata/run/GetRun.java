package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.RunInfo;

/** Reads one run without its figures, also a dropped one that is still held. Throws NOT_FOUND. */
public record GetRun(String id) implements Query<RunInfo> {
  @Override
  public RunInfo read(ClusterState state) {
    return state.runs().get(id).info;
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

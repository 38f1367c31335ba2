package org.evenmatch.metadata;

/** Reads all runs, oldest first. */
public record ListRuns() implements Query<RunInfo[]> {
  @Override
  public RunInfo[] read(ClusterState state) {
    return state.runs().all().toArray(RunInfo[]::new);
  }

  @Override
  public Class<RunInfo[]> answerType() {
    return RunInfo[].class;
  }
}

package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;

/** Reads one run with its logged figures. Throws NOT_FOUND. */
public record GetRunFigures(String id) implements Query<GetRunFigures.Answer> {
  /**
   * All as of the same moment.
   *
   * @param now by the log's clock, as each query follows a new entry
   */
  public record Answer(RunInfo info, RunFigures figures, long now) {}

  @Override
  public Answer read(ClusterState state) {
    Run run = state.runs().listed(id);
    return new Answer(run.info, run.figures(), state.runs().time(run.info.submittedAt()));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

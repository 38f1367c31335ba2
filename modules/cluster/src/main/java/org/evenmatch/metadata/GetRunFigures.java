package org.evenmatch.metadata;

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

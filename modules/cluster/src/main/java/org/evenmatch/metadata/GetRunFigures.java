package org.evenmatch.metadata;

/** Reads one run with its logged figures. Throws NOT_FOUND. */
public record GetRunFigures(String id) implements Query<GetRunFigures.Answer> {
  /** Both as of the same moment. */
  public record Answer(RunInfo info, RunFigures figures) {}

  @Override
  public Answer read(ClusterState state) {
    Run run = state.runs().listed(id);
    return new Answer(run.info, run.figures());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

package org.evenmatch.metadata;

import org.jspecify.annotations.Nullable;

/** Finds the run that a request's key started. */
public record FindRun(String requestKey) implements Query<FindRun.Answer> {
  /** A new key has no id, and a dropped run has no input. */
  public record Answer(@Nullable String id, byte @Nullable [] input) {
    public static Answer of(RunInfo run) {
      return new Answer(run.id(), run.input());
    }
  }

  @Override
  public Answer read(ClusterState state) {
    return state
        .runs()
        .requested(requestKey)
        .map(run -> Answer.of(run.info))
        .orElseGet(() -> new Answer(state.runs().lastingKeys().get(requestKey), null));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

package org.evenmatch.metadata;

import org.jspecify.annotations.Nullable;

/** Finds the run that a request's key started. */
public record FindRun(String requestKey) implements Query<FindRun.Answer> {
  /** Without a run if the key is new, or its run was dropped. */
  public record Answer(@Nullable RunInfo run) {}

  @Override
  public Answer read(ClusterState state) {
    return new Answer(state.runs().requested(requestKey).map(Run::info).orElse(null));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

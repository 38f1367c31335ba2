package org.evenmatch.metadata;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the run that a request's key started. */
public record FindRun(String requestKey) implements Query<FindRun.Answer> {
  /**
   * A new key has no id.
   *
   * @param checksum of the run's input; null also if a release before 0.5.0 dropped the run
   */
  public record Answer(@Nullable String id, @Nullable Long checksum) {
    public static Answer of(RunInfo run) {
      return new Answer(run.id(), RefuseStart.checksum(run.input()));
    }

    public boolean isOf(byte[] input) {
      return checksum != null && checksum == RefuseStart.checksum(input);
    }
  }

  @Override
  public Answer read(ClusterState state) {
    return state
        .runs()
        .requested(requestKey)
        .map(run -> Answer.of(run.info))
        .or(() -> Optional.ofNullable(state.requests().answer(RequestKind.JOB, requestKey)))
        .orElse(new Answer(null, null));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

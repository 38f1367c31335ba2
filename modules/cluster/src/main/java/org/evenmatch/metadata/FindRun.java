package org.evenmatch.metadata;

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

    /** A lasting key holds its run's id, and after the drop also a space and the checksum. */
    private static Answer ofLasting(@Nullable String kept) {
      int space = kept == null ? -1 : kept.indexOf(' ');
      return kept == null || space < 0
          ? new Answer(kept, null)
          : new Answer(kept.substring(0, space), Long.valueOf(kept.substring(space + 1)));
    }
  }

  @Override
  public Answer read(ClusterState state) {
    return state
        .runs()
        .requested(requestKey)
        .map(run -> Answer.of(run.info))
        .orElseGet(() -> Answer.ofLasting(state.runs().lastingKeys().get(requestKey)));
  }

  /** Keeps what tells a repeat from another input, if the run's key outlasts it. */
  static void noteDrop(Run run, RecentKeys<String> lastingKeys) {
    if (run.info.id().equals(lastingKeys.get(run.requestKey))) {
      lastingKeys.put(run.requestKey, run.info.id() + " " + RefuseStart.checksum(run.info.input()));
    }
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

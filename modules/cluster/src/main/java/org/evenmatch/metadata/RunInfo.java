package org.evenmatch.metadata;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a run was asked to do, and how it ended. Times are milliseconds since 1970.
 *
 * @param dataset the data set whose snapshot it reads, also through a parent
 * @param parent the committed run that it builds on and is dropped with
 * @param inputRuns other committed runs that it reads, and that may be dropped before it
 * @param result the flow's result as {@code Wire} encodes it, once committed
 * @param endedAt zero until it ends
 */
public record RunInfo(
    String id,
    String kind,
    String dataset,
    @Nullable String parent,
    List<String> inputRuns,
    byte[] input,
    State state,
    @Nullable String error,
    byte @Nullable [] result,
    long submittedAt,
    long endedAt) {

  public RunInfo {
    // Formats 1 to 3 have none.
    inputRuns = Objects.requireNonNullElse(inputRuns, List.of());
  }

  /** The last three are final. */
  public enum State {
    QUEUED,
    RUNNING,
    COMMITTED,
    FAILED,
    CANCELLED;

    public boolean ended() {
      return this != QUEUED && this != RUNNING;
    }

    /** The name that users see. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The run under whose id this run's snapshot is pinned. */
  public String pin() {
    return parent == null ? id : parent;
  }

  public RunInfo brief() {
    return new RunInfo(
        id,
        kind,
        dataset,
        parent,
        inputRuns,
        new byte[0],
        state,
        error,
        null,
        submittedAt,
        endedAt);
  }

  RunInfo with(State next, @Nullable String why, byte @Nullable [] value, long time) {
    return new RunInfo(
        id, kind, dataset, parent, inputRuns, input, next, why, value, submittedAt, time);
  }
}

package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One run in the replicated state. Its decisions and acceptances last until it ends. */
public final class Run {
  /** A forced start moves the epoch to a multiple of this, and the rest counts the rewinds. */
  public static final int EPOCHS = 1024;

  @JsonProperty public final String requestKey;
  @JsonProperty public RunInfo info;
  @JsonProperty public int epoch;
  @JsonProperty public final TreeMap<String, byte[]> decisions = new TreeMap<>();

  @JsonProperty
  public final TreeMap<String, TreeMap<Integer, AcceptedAttempt>> stages = new TreeMap<>();

  @JsonProperty final RunJournal journal = new RunJournal();

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public @Nullable Kinship kinship;

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public @Nullable String fellBackBecause;

  @JsonCreator
  public Run(@JsonProperty("requestKey") String requestKey, @JsonProperty("info") RunInfo info) {
    this.requestKey = requestKey;
    this.info = info;
  }

  public RunInfo info() {
    return info;
  }

  /** How the request keys of the runs of a data set's orders begin. No user's looks like that. */
  public static String orderPrefix(String dataset) {
    return "follow " + dataset + " ";
  }

  /** Whether an order has started it. */
  public boolean ofOrder() {
    return requestKey.startsWith(orderPrefix(info.dataset()));
  }

  /** Changes whenever accepted work is taken back. Work of another epoch is refused. */
  public int epoch() {
    return epoch;
  }

  /** Empty unless it is a job of format 6 or later. */
  public Optional<Kinship> kinship() {
    return Optional.ofNullable(kinship);
  }

  /** Why it plays its flow's fallback, if it does. */
  public Optional<String> fellBackBecause() {
    return Optional.ofNullable(fellBackBecause);
  }

  /** Whether the log holds any of its flow's steps. */
  public boolean hasSteps() {
    return !decisions.isEmpty() || !stages.isEmpty();
  }

  public Optional<byte[]> decision(String name) {
    return Optional.ofNullable(decisions.get(name));
  }

  /** The accepted attempts of a stage, in task order. */
  public List<AcceptedAttempt> accepted(String stage) {
    TreeMap<Integer, AcceptedAttempt> tasks = stages.get(stage);
    return tasks == null ? List.of() : List.copyOf(tasks.values());
  }

  public RunFigures figures() {
    return journal.figures();
  }

  public void note(RunFigures news) {
    journal.add(news);
    if (info.state() == RunInfo.State.QUEUED) {
      info = info.with(RunInfo.State.RUNNING, null, null, 0);
    }
  }

  public void end(
      RunInfo.State state, @Nullable String error, byte @Nullable [] result, long time) {
    info = info.with(state, error, result, Math.max(time, info.submittedAt()));
    decisions.clear();
    stages.clear();
  }
}

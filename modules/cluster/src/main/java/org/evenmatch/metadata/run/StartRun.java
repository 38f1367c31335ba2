package org.evenmatch.metadata.run;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.files.FileNames;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;

/**
 * Names a run, fixes its snapshot and lets it write files. The same key gives the same run.
 *
 * @param source a data set's name or, if {@code child}, the id of a committed run
 * @param inputRuns committed runs that stay readable until this one ends, and whose files it may
 *     keep
 */
public record StartRun(
    String requestKey,
    String kind,
    String source,
    boolean child,
    List<String> inputRuns,
    byte[] input,
    long time)
    implements Command<RunInfo> {
  public StartRun {
    // Formats 1 to 3 have none.
    inputRuns = Objects.requireNonNullElse(inputRuns, List.of());
  }

  public StartRun(
      String requestKey, String kind, String source, boolean child, byte[] input, long time) {
    this(requestKey, kind, source, child, List.of(), input, time);
  }

  StartRun reading(String run) {
    return new StartRun(requestKey, kind, source, child, List.of(run), input, time);
  }

  @Override
  public RunInfo apply(ClusterState state) {
    RunTable runs = state.runs();
    Optional<Run> earlier = runs.requested(requestKey);
    if (earlier.isPresent()) {
      return earlier.get().info;
    }
    String id = runs.nextId(kind);
    FileNames.checkOwner(id);
    inputRuns.forEach(run -> requireInput(runs.listed(run).info));
    String dataset = child ? committedParent(runs).dataset() : source;
    if (!child) {
      state.datasets().pin(dataset, id);
      runs.recoveredAt = null;
    }
    if (kind.equals(Compactions.JOB)) {
      state.keepRecovery();
    }
    state.files().openRun(kind, runs.nextNumber());
    String parent = child ? source : null;
    RunInfo info =
        new RunInfo(
            id,
            kind,
            dataset,
            parent,
            inputRuns,
            input,
            RunInfo.State.QUEUED,
            null,
            null,
            runs.time(time),
            0);
    runs.add(new Run(requestKey, info));
    return info;
  }

  private RunInfo committedParent(RunTable runs) {
    RunInfo parent = runs.get(source).info;
    if (parent.parent() != null) {
      throw Failure.badInput(source + " itself builds on " + parent.parent());
    }
    requireCommitted(parent);
    return parent;
  }

  /** A compaction's files pass to its data set, which frees them by rules of its own. */
  private static void requireInput(RunInfo run) {
    if (run.kind().equals(Compaction.KIND)) {
      throw Failure.badInput(run.id() + " has no result to read");
    }
    requireCommitted(run);
  }

  private static void requireCommitted(RunInfo run) {
    if (!run.state().ended()) {
      throw Failure.notNow(run.id() + " is not committed yet");
    }
    if (run.state() != RunInfo.State.COMMITTED) {
      throw new Failure(Failure.Kind.JOB_ENDED, run.id() + " is " + run.state().label());
    }
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

package org.evenmatch.execution.coordinator;

import java.util.List;
import java.util.function.Function;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.task.Flow;

/** Makes the flow of a run. The leader calls it on the run's own thread, once for each replay. */
public interface FlowFactory {
  /** What was fixed at a run's start. It never changes, so even a deposed leader reads it right. */
  final class Pinned {
    private final Leadership leadership;
    private final RunInfo run;

    Pinned(Leadership leadership, RunInfo run) {
      this.leadership = leadership;
      this.run = run;
    }

    /** The run's own snapshot. */
    public Snapshot get() {
      return snapshotOf(run);
    }

    /** The snapshot of one of its input runs. */
    public Snapshot snapshotOf(RunInfo other) {
      return leadership.read(new PinnedSnapshot(other.pin())::read);
    }

    /** The overrides of the run or of one of its input runs. */
    public List<Decision> overridesOf(RunInfo other) {
      return List.of(leadership.read(new ListOverrides(other.dataset(), other.pin(), null)::read));
    }

    /** Reads the run or one of its input runs, which may have been dropped since. */
    public <R> R read(String id, Function<Run, R> reader) {
      return leadership.read(state -> reader.apply(state.runs().get(id)));
    }
  }

  Flow create(RunInfo run, Pinned pinned);
}

package org.evenmatch.execution.coordinator;

import java.util.List;
import java.util.function.Function;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.membership.StateReader;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ChangesBetween;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.task.Flow;

/** Makes the flow of a run. The leader calls it on the run's own thread, once for each replay. */
public interface FlowFactory {
  /** What was fixed at a run's start. It never changes, so even a deposed leader reads it right. */
  final class Pinned {
    private final StateReader replica;
    private final LocatedBatches batches;
    private final RunInfo run;

    Pinned(StateReader replica, LocatedBatches batches, RunInfo run) {
      this.batches = batches;
      this.replica = replica;
      this.run = run;
    }

    /** The run's own snapshot. */
    public Snapshot get() {
      return snapshotOf(run);
    }

    /** The snapshot of one of its input runs. */
    public Snapshot snapshotOf(RunInfo other) {
      return snapshotOf(other.pin());
    }

    /** The snapshot that is pinned under an id. */
    public Snapshot snapshotOf(String pin) {
      return replica.read(state -> batches.snapshot(state, pin));
    }

    /** What its snapshot has changed since that of one of its input runs. */
    public SnapshotChanges changesSince(RunInfo other) {
      return changesSince(other.pin());
    }

    /** The same since the snapshot that is pinned under an id. */
    public SnapshotChanges changesSince(String pin) {
      return replica.read(new ChangesBetween(pin, run.pin())::read);
    }

    /** The overrides of the run or of one of its input runs. */
    public List<Decision> overridesOf(RunInfo other) {
      return List.of(replica.read(new ListOverrides(other.dataset(), other.pin(), null)::read));
    }

    /** Reads the run or one of its input runs, which may have been dropped since. */
    public <R> R read(String id, Function<Run, R> reader) {
      return replica.read(state -> reader.apply(state.runs().get(id)));
    }
  }

  Flow create(RunInfo run, Pinned pinned);
}

package org.evenmatch.execution.coordinator;

import java.util.function.Supplier;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.Flow;

/** Makes the flow of a run. The leader calls it on the run's own thread, once for each replay. */
public interface FlowFactory {
  /** The {@code snapshot} is the run's own, from the leader's state. */
  Flow create(RunInfo run, Supplier<Snapshot> snapshot);
}

package org.evenmatch.stage;

import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.Flow;

/** Makes the flow of a run. The leader calls it on the run's own thread, once for each replay. */
public interface FlowFactory {
  Flow create(RunInfo run);
}

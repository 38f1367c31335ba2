package org.evenmatch.task;

import java.util.List;
import java.util.Optional;
import org.evenmatch.files.FileRef;

/**
 * Drives one run on the leader, as straight-line code. A new leader replays it from the start and
 * gets the logged decisions and accepted summaries back, so it must build the same stages from the
 * same answers. Only a task's worker and its files' holders may differ between replays.
 */
public interface Flow {
  /**
   * What the run publishes, in one log entry.
   *
   * @param result a small record that describes the result
   * @param keep the files that outlive the run, its own or its input runs'; its others are
   *     collected
   */
  record Commit(Object result, List<FileRef> keep) {}

  Commit run(FlowContext context);

  /**
   * A flow that commits the same answers without any input run. If this flow fails, or a file of an
   * input run is lost, the run takes back all its steps and plays that one.
   */
  default Optional<Flow> fallback(String why) {
    return Optional.empty();
  }
}

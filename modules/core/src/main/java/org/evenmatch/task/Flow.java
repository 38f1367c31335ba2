package org.evenmatch.task;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;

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
   * @param lists files of this run that list others, such as the manifest of a layer. Whoever keeps
   *     such a file keeps all that it lists, so later commits and references name only the list.
   *     This run keeps them all, whether or not {@code keep} names them.
   */
  record Commit(Object result, List<FileRef> keep, Map<FileRef, List<FileRef>> lists) {
    public Commit {
      keep = lists.isEmpty() ? keep : FileRefs.in(keep, lists);
    }

    public Commit(Object result, List<FileRef> keep) {
      this(result, keep, Map.of());
    }
  }

  Commit run(FlowContext context);

  /**
   * Whether its work follows a change that may be tiny. A cluster then gives it only the workers
   * that it {@linkplain FlowContext#expect expects} to need, and logs its steps only if it lasts.
   */
  default boolean startsSmall() {
    return false;
  }

  /**
   * A flow that commits the same answers without any input run. If this flow fails, or a file of an
   * input run is lost, the run takes back all its steps and plays that one.
   */
  default Optional<Flow> fallback(String why) {
    return Optional.empty();
  }
}

package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;

/**
 * Begins or renews a read, and answers with the run. Only a committed or leased run is held.
 *
 * @param continues whether the read began with an earlier request, so that a drop does not stop it
 */
public record HoldRun(String id, String reader, boolean continues) implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    RunTable runs = state.runs();
    Run run = continues || runs.readers().knows(id, reader) ? runs.get(id) : runs.listed(id);
    if (run.info.state() == RunInfo.State.COMMITTED || runs.isLeased(id)) {
      runs.readers().hold(id, reader);
    }
    return run.info;
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;

/** Keeps the files of some references for a reader, as a leased run that has nothing to do. */
public record HoldReferences(StartLeased start) implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    Run run = state.runs().get(start.apply(state).id());
    String id = run.info.id();
    if (!run.info.state().ended()) {
      state.files().close(id, state.files().referredToBy(id));
      state.datasets().unpin(id);
      run.end(RunInfo.State.COMMITTED, null, new byte[0], run.info.submittedAt());
      state.runs().ended(id);
    }
    return run.info;
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.jspecify.annotations.Nullable;

/**
 * Ends a run without a result, and frees its files and snapshot. A run that has ended, by a commit
 * above all, stays as it is.
 *
 * @param error why it failed, or null if it was cancelled
 */
public record AbortRun(String id, @Nullable String error, RunFigures news, long time)
    implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    Run run = state.runs().listed(id);
    if (!run.info.state().ended()) {
      run.note(news);
      run.end(
          error == null ? RunInfo.State.CANCELLED : RunInfo.State.FAILED,
          error,
          null,
          state.runs().time(time));
      state.runs().ended(id);
      state.files().release(id);
      state.datasets().unpin(id);
      DropRun.removeUnread(state);
    }
    return run.info;
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}

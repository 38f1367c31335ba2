package org.evenmatch.metadata.run;

import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/** Counts the tick that follows {@code ticks}, unless it has been counted. */
public record AgeReaders(long ticks) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    if (state.runs().readers().ticks() == ticks) {
      state.runs().readers().tick();
      DropRun.removeUnread(state);
      BackupTable.releaseLapsed(state);
    }
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}

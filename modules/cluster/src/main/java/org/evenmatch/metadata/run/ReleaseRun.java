package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/** Ends a read. If it was the last one of a dropped run, the run's files become garbage. */
public record ReleaseRun(String id, String reader) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.runs().readers().release(id, reader);
    DropRun.removeUnread(state);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}

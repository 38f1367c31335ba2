package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;

/**
 * Drops a committed child run whose files are lost, and starts another under its request key.
 * Answers false if it is gone already.
 */
public record ReplaceChild(String id, byte[] input, long time) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    Run lost = state.runs().find(id).orElse(null);
    if (lost == null || !new DropRun(id).apply(state)) {
      return false;
    }
    var _ =
        new StartRun(lost.requestKey, lost.info.kind(), lost.info.pin(), true, input, time)
            .apply(state);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}

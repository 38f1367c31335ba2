package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.ReaderTable;
import org.evenmatch.metadata.RunInfo;
import org.jspecify.annotations.Nullable;

/**
 * Gives the answer of a {@link HoldRun} for {@link ReaderTable#ANYONE}, if that command would
 * change nothing. So all look-ups on a job share one log entry in each tick.
 */
public record FindHeldRun(String id, boolean continues) implements Query<FindHeldRun.Answer> {
  /** The run is null if the command is needed. */
  public record Answer(@Nullable RunInfo run) {}

  @Override
  public Answer read(ClusterState state) {
    ReaderTable readers = state.runs().readers();
    boolean held =
        readers.renewedInThisTick(id, ReaderTable.ANYONE) && (continues || !readers.isDropped(id));
    return new Answer(held ? state.runs().get(id).info : null);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}

package org.evenmatch.metadata.run;

import java.util.List;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;

/**
 * Starts a compaction, and answers whether it did. One that was planned before another began does
 * not start. It pins nothing, so that it never keeps a drop from freeing files.
 *
 * @param plan an encoded {@link Compaction}
 */
public record StartCompaction(long number, String dataset, byte[] plan, long time)
    implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    if (number != Compactions.finished(state) + 1 || Compactions.open(state).isPresent()) {
      return false;
    }
    String id = state.files().openRun(Compaction.KIND, number);
    RunInfo info =
        new RunInfo(
            id,
            Compaction.KIND,
            dataset,
            null,
            List.of(),
            plan,
            RunInfo.State.QUEUED,
            null,
            null,
            state.runs().time(time),
            0);
    // A client's key has no space in it.
    state.runs().addUncounted(new Run("start " + id, info));
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}

package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.RenamingLog;

/** The renamings that an undo of a source would take back now, oldest first. */
public record UndoableRenamings(String dataset, String source)
    implements Query<RenamingLog.Step[]> {
  @Override
  public RenamingLog.Step[] read(ClusterState state) {
    DatasetTable table = state.datasets();
    return table.renamings().undoable(dataset, source, table.batches(dataset)).stream()
        .map(
            step ->
                new RenamingLog.Step(
                    step.position(), RenamingsSince.withHolders(step.renaming(), state)))
        .toArray(RenamingLog.Step[]::new);
  }

  @Override
  public Class<RenamingLog.Step[]> answerType() {
    return RenamingLog.Step[].class;
  }
}

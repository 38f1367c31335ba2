package org.evenmatch.metadata.batch;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.BatchCommitter;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.StagedBatch;
import org.jspecify.annotations.Nullable;

/**
 * Adds small loads that share one upload's file, and closes that upload. Each was ordered and
 * counted as if its source had had the earlier ones, and nothing else since {@code countedAt}. So
 * once a load is left out, so are the later ones of its source.
 *
 * @param loads their keys differ, and those of a data set all have a source, or none has
 * @param next is opened for the next group, which saves that a log entry
 */
public record ConfirmGroup(
    DatasetTable.Upload upload,
    long countedAt,
    List<BatchCommitter.Counted> loads,
    DatasetTable.@Nullable Upload next)
    implements Command<ConfirmGroup.Answer> {
  /** The receipts of the loads that were added, by their uploads' ids, and the position now. */
  public record Answer(Map<String, BatchReceipt> receipts, long position) {}

  private record Source(String dataset, @Nullable String name) {}

  @Override
  public Answer apply(ClusterState state) {
    DatasetTable table = state.datasets();
    Set<Source> stopped = new HashSet<>();
    List<BatchCommitter.Counted> due = new ArrayList<>();
    for (BatchCommitter.Counted load : loads) {
      Source source = new Source(load.staged().upload().dataset(), load.staged().batch().source());
      if (!stopped.contains(source)
          && !table.changedSince(source.dataset(), source.name(), countedAt)
          && !table.overriddenSince(source.dataset(), source.name(), countedAt)
          && mayBeAdded(state, load.staged())) {
        due.add(load);
      } else {
        stopped.add(source);
      }
    }
    List<BatchReceipt> added = new BatchCommitter(state).commitAll(upload, due);
    Map<String, BatchReceipt> receipts = new TreeMap<>();
    for (int i = 0; i < due.size(); i++) {
      receipts.put(due.get(i).staged().upload().id(), added.get(i));
    }
    if (next != null) {
      table.begin(next, false, state.files());
    }
    return new Answer(receipts, table.sequence());
  }

  /** False if its key is used or too old, or its library is at the limit. */
  public static boolean mayBeAdded(ClusterState state, StagedBatch load) {
    try {
      LibraryShare.check(state, load, false);
      BatchKeys.requireRecent(state, load.upload(), load.batch().source());
      return BatchKeys.isNew(state, load);
    } catch (Failure _) {
      return false;
    }
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  @Override
  public boolean grows() {
    return loads.stream().anyMatch(load -> load.staged().batch().rows() > 0);
  }
}

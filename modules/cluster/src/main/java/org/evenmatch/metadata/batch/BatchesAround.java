package org.evenmatch.metadata.batch;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** Of a pinned snapshot, the batches that decide which ids of some ranges are live. */
public record BatchesAround(String pin, List<IdRange> ids) implements Query<Snapshot> {
  @Override
  public Snapshot read(ClusterState state) {
    DatasetTable table = state.datasets();
    if (!ids.stream().allMatch(range -> Arrays.equals(range.first(), range.last()))) {
      return table.snapshot(pin, this::decides, state.files());
    }
    // A single id can only be in batches of the source that it names, or of none.
    Set<@Nullable String> sources = new HashSet<>();
    sources.add(null);
    for (IdRange range : ids) {
      String id = new String(range.first(), StandardCharsets.UTF_8);
      sources.add(id.substring(0, Math.max(0, id.indexOf(':'))));
    }
    DatasetTable.Pin pinned = table.requirePin(pin);
    return DatasetTable.withHolders(
        table.batches(pinned.dataset()).inSnapshot(pinned.sequence(), sources).stream()
            .map(BatchList.Entry::batch)
            .filter(this::decides)
            .toList(),
        state.files());
  }

  public boolean decides(Batch batch) {
    for (IdRange range : ids) {
      if (batch.affects(range) && (batch.replaces() || mayIndex(batch, range))) {
        return true;
      }
    }
    return false;
  }

  /** A source may have hundreds of small batches, of which the hashes rule out most. */
  private static boolean mayIndex(Batch batch, IdRange range) {
    if (!range.namesOneId()) {
      return true;
    }
    long hash = IdHash.of(range.first(), 0, range.first().length).high();
    return batch.index().stream().anyMatch(it -> it.firstHash() <= hash && hash <= it.lastHash());
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}

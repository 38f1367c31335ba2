package org.evenmatch.metadata.batch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.BatchList.Entry;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.LiveCounts;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/**
 * What differs between the snapshots that are pinned under two ids. It reads only the entries that
 * one has and the other lacks, so its answer stays the same for as long as both are pinned.
 */
public record ChangesBetween(String earlier, String later) implements Query<SnapshotChanges> {
  @Override
  public SnapshotChanges read(ClusterState state) {
    DatasetTable table = state.datasets();
    DatasetTable.Pin from = table.requirePin(earlier);
    DatasetTable.Pin to = table.requirePin(later);
    if (!from.dataset().equals(to.dataset()) || from.sequence() > to.sequence()) {
      return whole(state, null);
    }
    BatchList batches = table.batches(to.dataset());
    List<Entry> differing = batches.differing(from.sequence(), to.sequence());
    Set<@Nullable String> rewritten = rewritten(differing, from.sequence());
    // Such a batch may hold any source's ids.
    boolean sourceless =
        batches.hasSourceless(from.sequence()) || batches.hasSourceless(to.sequence());
    Set<@Nullable String> counted = new HashSet<>();
    (sourceless ? batches.all() : differing).forEach(entry -> counted.add(entry.batch().source()));
    Long had = new LiveCounts(batches.inSnapshot(from.sequence(), counted)).total();
    Long has = new LiveCounts(batches.inSnapshot(to.sequence(), counted)).total();
    Long gained = had == null || has == null ? null : has - had;
    if (sourceless && !rewritten.isEmpty()) {
      return whole(state, gained);
    }
    List<Entry> appended =
        differing.stream()
            .filter(entry -> entry.changes().first() > from.sequence())
            .filter(entry -> !rewritten.contains(entry.batch().source()))
            .toList();
    return new SnapshotChanges(
        snapshot(appended, state),
        snapshot(batches.inSnapshot(from.sequence(), rewritten), state),
        snapshot(batches.inSnapshot(to.sequence(), rewritten), state),
        gained);
  }

  /**
   * The sources that have had more than new batches on top, and merges that keep to one side of the
   * earlier snapshot.
   */
  private static Set<@Nullable String> rewritten(List<Entry> differing, long since) {
    Set<@Nullable String> rewritten = new HashSet<>();
    Map<@Nullable String, List<BatchList.Span>> merges = new HashMap<>();
    // A merge stands behind its inputs. Its span alone may cover a later batch, which was undone.
    for (Entry entry : differing.reversed()) {
      String source = entry.batch().source();
      if (entry.added() <= since) {
        if (merges.getOrDefault(source, List.of()).stream()
            .noneMatch(merge -> merge.covers(entry.changes()))) {
          rewritten.add(source);
        }
      } else if (entry.changes().last() <= since) {
        merges.computeIfAbsent(source, _ -> new ArrayList<>()).add(entry.changes());
      } else if (entry.changes().first() <= since || entry.batch().replaces()) {
        rewritten.add(source);
      }
    }
    return rewritten;
  }

  private SnapshotChanges whole(ClusterState state, @Nullable Long gained) {
    return new SnapshotChanges(
        new Snapshot(List.of()),
        new PinnedSnapshot(earlier).read(state),
        new PinnedSnapshot(later).read(state),
        gained);
  }

  private static Snapshot snapshot(List<Entry> entries, ClusterState state) {
    return DatasetTable.withHolders(entries.stream().map(Entry::batch).toList(), state.files());
  }

  @Override
  public Class<SnapshotChanges> answerType() {
    return SnapshotChanges.class;
  }
}

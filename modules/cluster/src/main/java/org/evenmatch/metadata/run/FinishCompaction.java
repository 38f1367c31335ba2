package org.evenmatch.metadata.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.BatchList.Entry;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.RunInfo;

/**
 * Forgets a compaction, in any state. If it has committed, its result takes effect wherever the
 * data set still has the batches that it read. Answers whether it had committed.
 */
public record FinishCompaction(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    RunInfo run = Compactions.open(state).filter(open -> open.id().equals(id)).orElse(null);
    if (run == null) {
      return false;
    }
    byte[] encoded = run.result();
    Compaction.Result result =
        encoded == null ? null : Wire.decode(encoded, Compaction.Result.class);
    state.runs().remove(id);
    if (result == null) {
      state.files().release(id);
      return false;
    }
    Set<String> touched = new HashSet<>();
    state.files().filesOf(id).forEach(file -> touched.add(file.name()));
    result.moved().forEach(moved -> touched.add(moved.from().file().name()));
    BatchList batches = state.datasets().batches(run.dataset());
    move(batches, result.moved(), Compactions.snapshotsInUse(state, run.dataset()));
    merge(batches, result.merged(), state.datasets().nextForCompaction());
    reindex(batches, result.reindexed(), state.datasets());
    state
        .files()
        .retention()
        .countCompaction(state.datasets().releaseUnneeded(touched, state.files()));
    return true;
  }

  /** A move holds for older snapshots too, unless one of them is being read. */
  private static void move(
      BatchList batches, List<Compaction.Moved> moves, NavigableSet<Long> inUse) {
    Map<Part, Part> copies = new HashMap<>();
    moves.forEach(moved -> copies.put(moved.from(), moved.to()));
    batches.rewrite(
        entry ->
            List.of(
                entry.inAnySnapshot(inUse)
                        || entry.batch().parts().stream().noneMatch(copies::containsKey)
                    ? entry
                    : entry.storedAs(
                        entry.batch().withParts(part -> copies.getOrDefault(part, part)))));
  }

  /** A merge holds from now on. Older snapshots keep its inputs. */
  private void merge(BatchList batches, List<Compaction.Merged> merges, long sequence) {
    Set<String> current = new HashSet<>();
    batches.current().forEach(entry -> current.add(entry.upload()));
    Map<String, Integer> mergeOf = new HashMap<>();
    IntStream.range(0, merges.size())
        .filter(merge -> current.containsAll(merges.get(merge).names()))
        .forEach(merge -> merges.get(merge).names().forEach(name -> mergeOf.put(name, merge)));
    Map<Integer, Entry> firsts = new HashMap<>();
    Map<Integer, BatchList.Span> spans = new HashMap<>();
    batches.rewrite(
        entry -> {
          Integer merge = mergeOf.get(entry.upload());
          if (merge == null || !entry.current()) {
            return List.of(entry);
          }
          Entry first = firsts.computeIfAbsent(merge, _ -> entry);
          BatchList.Span span = spans.merge(merge, entry.changes(), BatchList.Span::join);
          List<Entry> entries = new ArrayList<>(List.of(entry.removedAt(sequence)));
          if (merges.get(merge).names().getLast().equals(entry.upload())) {
            for (Batch batch : merges.get(merge).batches()) {
              entries.add(
                  entry
                      .successor(id + "/" + merge + "/" + entries.size(), batch, sequence)
                      .merging(first, span));
            }
          }
          return entries;
        });
  }

  /** A new index holds from now on, as it may tell apart ids that older snapshots took for one. */
  private static void reindex(
      BatchList batches, List<Compaction.Reindexed> reindexed, DatasetTable table) {
    Map<String, List<IndexFile>> indexes = new HashMap<>();
    reindexed.forEach(batch -> indexes.put(batch.name(), batch.index()));
    batches.rewrite(
        entry -> {
          List<IndexFile> index = indexes.get(entry.upload());
          if (index == null || !entry.current()) {
            return List.of(entry);
          }
          // An undo knows its entry by the sequence that added it, so each gets its own.
          long sequence = table.nextForCompaction();
          return List.of(
              entry.removedAt(sequence), entry.renewed(entry.batch().withIndex(index), sequence));
        });
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}

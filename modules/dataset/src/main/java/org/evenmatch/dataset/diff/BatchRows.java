package org.evenmatch.dataset.diff;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.read.ReplacedSources;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/** Finds records through the indexes of their batches. Each costs a segment's columns. */
record BatchRows(List<Batch> batches) implements EarlierRows {
  /** A look-up costs about as much as passing so many entries. */
  private static final int ENTRIES_PER_PROBE = 2048;

  private static final double NANOS_PER_BYTE = 0.7;
  private static final double NANOS_PER_ID = 100_000;

  @Override
  public void read(
      TaskContext context, List<IdHash> ids, DiffFields fields, Consumer<RecordChunk> rows) {
    List<List<IndexFile>> indexes = batches.stream().map(Batch::index).toList();
    long entries = indexes.stream().mapToLong(IndexFile::entriesOf).sum();
    List<HashRange> ranges =
        (long) ids.size() * batches.size() * ENTRIES_PER_PROBE < entries
            ? ids.stream().map(id -> new HashRange(id.high(), id.high())).distinct().toList()
            : List.of(new HashRange(ids.getFirst().high(), ids.getLast().high()));
    Set<IdHash> wanted = Set.copyOf(ids);
    RowSelection found = new RowSelection(batches);
    for (HashRange range : ranges) {
      context.progress(0);
      IndexMerge.run(
          context.files(),
          indexes,
          range,
          (id, batch, position, latest) -> {
            if (latest && IndexFile.holdsRow(position) && wanted.contains(id)) {
              found.add(batch, position);
            }
          });
    }
    found.read(context, context.files(), fields, rows);
  }

  /** Ids lie scattered, so each takes a segment until all are read. */
  @Override
  public double nanos(long ids) {
    long segments = batches.stream().mapToLong(batch -> batch.segments().size()).sum();
    long bytes =
        batches.stream()
            .flatMap(each -> each.fieldBytes().values().stream())
            .mapToLong(n -> n)
            .sum();
    // A row lies in a large segment more often than in a small one.
    double each = Math.min((double) bytes, RecordChunk.TARGET_BYTES);
    double read = Math.min((double) bytes, Math.min(ids, segments) * each);
    return NANOS_PER_BYTE * read + NANOS_PER_ID * ids;
  }

  /** Whether the indexes alone tell which rows are live. */
  static boolean suit(List<Batch> batches) {
    return batches.stream().noneMatch(Batch::lacksChecks)
        && ReplacedSources.of(batches).stream().noneMatch(ReplacedSources::any);
  }
}

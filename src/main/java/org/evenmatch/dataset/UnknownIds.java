package org.evenmatch.dataset;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileSource;

/** Counts the deletions of a batch that name no live record. */
public final class UnknownIds {
  /** Looking one id up in an index costs about as much as merging this many entries. */
  private static final int PROBE_ENTRIES = 2_000;

  private static final int PROBES_AT_ONCE = 8;

  /** For each merged batch, its rows of replaced sources. The deleting batch is the last. */
  private final List<BitSet> replacedRows;

  private boolean live;
  private boolean deleted;
  private long unknown;

  private UnknownIds(List<BitSet> replacedRows) {
    this.replacedRows = replacedRows;
  }

  /** Applies a batch of deletions to a snapshot. An id that it repeats counts once at most. */
  public static long count(FileSource files, Snapshot before, Batch batch) {
    List<Batch> batches = Stream.concat(before.batches().stream(), Stream.of(batch)).toList();
    List<ReplacedSources> replaced = ReplacedSources.of(batches);
    List<BitSet> replacedRows =
        IntStream.range(0, batches.size())
            .mapToObj(i -> replacedRows(files, batches.get(i), replaced.get(i)))
            .toList();
    List<List<IndexFile>> indexes = batches.stream().map(Batch::index).toList();
    boolean few = (long) batch.deletions() * batches.size() * PROBE_ENTRIES < before.rows();
    List<HashRange> ranges = few ? hashesOf(files, batch) : List.of(HashRange.ALL);
    return Parallel.map(
            ranges,
            PROBES_AT_ONCE,
            range -> {
              UnknownIds counter = new UnknownIds(replacedRows);
              IndexMerge.run(
                  files,
                  indexes,
                  range,
                  (_, _, index, position, latest) -> counter.visit(index, position, latest));
              return counter.unknown;
            })
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static List<HashRange> hashesOf(FileSource files, Batch batch) {
    Set<HashRange> hashes = new LinkedHashSet<>();
    IndexMerge.run(
        files,
        List.of(batch.index()),
        HashRange.ALL,
        (high, _, _, _, _) -> hashes.add(new HashRange(high, high)));
    return List.copyOf(hashes);
  }

  private static BitSet replacedRows(FileSource files, Batch batch, ReplacedSources replaced) {
    BitSet rows = new BitSet();
    int[] starts = batch.segmentStarts();
    for (int i = 0; replaced.any() && i < starts.length; i++) {
      int start = starts[i];
      replaced.rowsOf(batch.segments().get(i), files).forEach(row -> rows.set(start + row));
    }
    return rows;
  }

  private void visit(int index, int position, boolean latest) {
    boolean deletion = !IndexFile.holdsRow(position) && index == replacedRows.size() - 1;
    if (deletion && !live && !deleted) {
      unknown++;
    }
    live =
        !latest
            && IndexFile.holdsRow(position)
            && !replacedRows.get(index).get(IndexFile.row(position));
    deleted = !latest && deletion;
  }
}

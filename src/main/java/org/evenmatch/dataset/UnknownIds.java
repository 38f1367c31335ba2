package org.evenmatch.dataset;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.files.FileSource;

/** Counts the deletions of a batch that name no live record. */
public final class UnknownIds {
  private final List<Batch> merged = new ArrayList<>();
  private final List<BitSet> replacedRows = new ArrayList<>();
  private boolean live;
  private boolean deleted;
  private long unknown;

  private UnknownIds() {}

  /** Applies the batch to a snapshot. An id that is deleted twice in a row counts once at most. */
  public static long count(FileSource files, Snapshot before, Batch batch) {
    IdRange range = batch.ids();
    if (range == null || batch.deletions() == 0) {
      return 0;
    }
    UnknownIds counter = new UnknownIds();
    List<ReplacedSources> replaced = ReplacedSources.of(before.batches());
    for (int i = 0; !batch.replaces() && i < replaced.size(); i++) {
      if (before.batches().get(i).overlaps(range)) {
        counter.add(files, before.batches().get(i), replaced.get(i));
      }
    }
    counter.add(files, batch, new ReplacedSources(List.of()));
    IndexMerge.run(
        files,
        counter.merged.stream().map(Batch::index).toList(),
        HashRange.ALL,
        (_, _, index, position, latest) -> counter.visit(index, position, latest));
    return counter.unknown;
  }

  private void add(FileSource files, Batch batch, ReplacedSources replaced) {
    BitSet rows = new BitSet();
    int[] starts = batch.segmentStarts();
    for (int i = 0; replaced.any() && i < starts.length; i++) {
      int start = starts[i];
      replaced.rowsOf(batch.segments().get(i), files).forEach(row -> rows.set(start + row));
    }
    merged.add(batch);
    replacedRows.add(rows);
  }

  private void visit(int index, int position, boolean latest) {
    boolean deletion = !IndexFile.holdsRow(position) && index == merged.size() - 1;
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

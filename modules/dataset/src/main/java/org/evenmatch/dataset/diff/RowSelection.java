package org.evenmatch.dataset.diff;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/** Some rows of some batches, which are read segment by segment. */
final class RowSelection {
  private final List<Batch> batches;
  private final SortedMap<Integer, IntArrayList> rows = new TreeMap<>();

  RowSelection(List<Batch> batches) {
    this.batches = batches;
  }

  /** Takes the position of an index's entry. */
  void add(int batch, int position) {
    rows.computeIfAbsent(batch, _ -> new IntArrayList()).add(IndexFile.row(position));
  }

  List<SegmentRows> bySegment() {
    List<SegmentRows> found = new ArrayList<>();
    rows.forEach(
        (number, own) -> found.addAll(SegmentRows.of(batches.get(number), own.intStream())));
    return found;
  }

  void read(
      TaskContext context, FileSource files, DiffFields fields, Consumer<RecordChunk> chunks) {
    for (SegmentRows some : bySegment()) {
      context.progress(0);
      chunks.accept(some.read(files, fields::has));
    }
  }
}

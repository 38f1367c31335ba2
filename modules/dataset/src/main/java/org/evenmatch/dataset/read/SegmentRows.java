package org.evenmatch.dataset.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;

/** Some rows of a segment, in rising order. */
public record SegmentRows(Segment segment, int[] rows) {
  /** Finds the segments of some of a batch's rows. */
  public static List<SegmentRows> of(Batch batch, IntStream rows) {
    int[] starts = batch.segmentStarts();
    SortedMap<Integer, IntArrayList> bySegment = new TreeMap<>();
    for (int row : rows.sorted().distinct().toArray()) {
      int segment = Batch.segmentOf(starts, row);
      bySegment.computeIfAbsent(segment, _ -> new IntArrayList()).add(row - starts[segment]);
    }
    return bySegment.entrySet().stream()
        .map(
            own -> new SegmentRows(batch.segments().get(own.getKey()), own.getValue().toIntArray()))
        .toList();
  }

  public RecordChunk read(FileSource files, Predicate<String> wanted) {
    return rows.length == segment.rows()
        ? segment.read(files, wanted)
        : segment.read(files, wanted, rows);
  }
}

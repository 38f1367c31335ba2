package org.evenmatch.dataset;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * What one {@code load} or {@code delete} stored. Its rows are its segments' rows, in order.
 *
 * @param source the source that all its ids belong to, if it has one
 * @param replaces whether it ends all earlier records of its source
 * @param index one entry for each row and deletion, sorted by id hash across the files
 * @param ids the range of those entries' ids, unless there are none
 * @param fieldBytes the uncompressed size of each field's columns
 * @param displaced the rows that a later row or deletion of this batch overrides
 */
public record Batch(
    @Nullable String source,
    boolean replaces,
    List<Segment> segments,
    List<IndexFile> index,
    @Nullable IdRange ids,
    long idBytes,
    Map<String, Long> fieldBytes,
    int rows,
    int deletions,
    int displaced) {
  /** The most rows and deletions in one batch. */
  public static final int MAX_ROWS = 1_000_000_000;

  public List<FileRef> files() {
    return Stream.concat(segments.stream().map(Segment::file), index.stream().map(IndexFile::file))
        .toList();
  }

  /** The same batch with some of its files replaced by copies. */
  public Batch withFiles(Function<FileRef, FileRef> copy) {
    return new Batch(
        source,
        replaces,
        segments.stream()
            .map(s -> new Segment(copy.apply(s.file()), s.rows(), s.headerBytes()))
            .toList(),
        index.stream()
            .map(f -> new IndexFile(copy.apply(f.file()), f.entries(), f.firstHash(), f.lastHash()))
            .toList(),
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced);
  }

  /** Whether it may add or end a record with an id in this range. */
  public boolean affects(IdRange range) {
    return overlaps(range)
        || (replaces && source != null && IdRange.ofSource(source).overlaps(range));
  }

  boolean overlaps(IdRange range) {
    return ids != null && ids.overlaps(range);
  }

  /** The first row of each segment. */
  int[] segmentStarts() {
    int[] starts = new int[segments.size()];
    for (int i = 1; i < starts.length; i++) {
      starts[i] = starts[i - 1] + segments.get(i - 1).rows();
    }
    return starts;
  }

  /** The segment that holds a row, given the {@link #segmentStarts}. */
  static int segmentOf(int[] starts, int row) {
    int found = Arrays.binarySearch(starts, row);
    return found >= 0 ? found : -found - 2;
  }
}

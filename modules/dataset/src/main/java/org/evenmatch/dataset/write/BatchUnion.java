package org.evenmatch.dataset.write;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Omissions;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IndexCursor;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/** Adds a few rows to a stored batch, by a patch to its index. */
public final class BatchUnion {
  private BatchUnion() {}

  /**
   * The first batch with the rows of the second, and the first's reader.
   *
   * @param more has only rows and omits none; each has an id of its own, which the first batch
   *     lacks
   */
  public static Batch of(Batch batch, Batch more, FileSource files, FileSink sink) {
    int[] starts = batch.segmentStarts();
    int firstRow =
        starts.length == 0 ? 0 : starts[starts.length - 1] + batch.segments().getLast().rows();
    // Positions have room for 73 million rows beyond the limit.
    int shift = Math.toIntExact(2L * (firstRow + more.rows())) - 2 * more.rows();
    // The patch may cancel an older entry of an added id, so the two are merged by position too.
    IndexCursor entries =
        new IndexCursor(
            new IndexCursor.Run(
                files,
                IndexFile.patchOf(batch.index()),
                HashRange.ALL,
                IndexFile.FULL_BYTES,
                IntUnaryOperator.identity()),
            new IndexCursor.Run(
                files,
                more.index(),
                HashRange.ALL,
                IndexFile.FULL_BYTES,
                position -> position + shift),
            0);
    IndexWriter patch = new IndexWriter(sink, more.rows());
    patch.addAll(entries);
    Map<String, Long> fieldBytes = new LinkedHashMap<>(more.fieldBytes());
    batch.fieldBytes().forEach((name, bytes) -> fieldBytes.merge(name, bytes, Long::sum));
    Omissions omissions = batch.omissions();
    return new Batch(
        batch.source(),
        batch.replaces(),
        Stream.concat(batch.segments().stream(), more.segments().stream()).toList(),
        IndexFile.patched(IndexFile.baseOf(batch.index()), patch.finish()),
        Objects.requireNonNull(batch.ids()).span(Objects.requireNonNull(more.ids())),
        batch.idBytes() + more.idBytes(),
        fieldBytes,
        batch.rows() + more.rows(),
        batch.deletions(),
        batch.displaced(),
        batch.marcReader(),
        omissions == null
            ? null
            : omissions.plus(
                Arrays.stream(more.segmentStarts()).mapToObj(start -> firstRow + start).toList()));
  }
}

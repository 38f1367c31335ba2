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

/** Adds rows to a stored batch, by a delta to its index. */
public final class BatchUnion {
  private BatchUnion() {}

  /**
   * The first batch with the rows of the second, and the first's reader.
   *
   * @param more omits no row; each entry has an id of its own, which the first batch lacks
   */
  public static Batch of(Batch batch, Batch more, FileSource files, FileSink sink) {
    int firstRow = batch.nextRow();
    // Positions have room for 73 million rows beyond the limit.
    int shift = Math.toIntExact(2L * (firstRow + more.rows())) - 2 * more.rows();
    // The delta may cancel an older entry of an added id, so the two are merged by position too.
    IndexCursor entries =
        new IndexCursor(
            new IndexCursor.Run(
                files,
                IndexFile.deltaOf(batch.index()),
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
    IndexWriter delta = new IndexWriter(sink, (long) more.rows() + more.deletions());
    delta.addAll(entries);
    Map<String, Long> fieldBytes = new LinkedHashMap<>(batch.fieldBytes());
    more.fieldBytes().forEach((name, bytes) -> fieldBytes.merge(name, bytes, Long::sum));
    Omissions omissions = batch.omissions();
    return new Batch(
        batch.source(),
        batch.replaces(),
        Stream.concat(batch.segments().stream(), more.segments().stream()).toList(),
        IndexFile.withDelta(IndexFile.baseOf(batch.index()), delta.finish()),
        batch.ids() == null ? more.ids() : batch.ids().span(Objects.requireNonNull(more.ids())),
        batch.idBytes() + more.idBytes(),
        fieldBytes,
        batch.rows() + more.rows(),
        batch.deletions() + more.deletions(),
        batch.displaced(),
        batch.marcReader(),
        omissions == null
            ? null
            : omissions.plus(
                Arrays.stream(more.segmentStarts()).mapToObj(start -> firstRow + start).toList()),
        batch.ends(),
        batch.dump(),
        batch.binaryIds());
  }
}

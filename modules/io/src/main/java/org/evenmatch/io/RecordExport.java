package org.evenmatch.io;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.export.LiveRecords;
import org.evenmatch.dataset.export.LiveRecordsFlow;
import org.evenmatch.dataset.export.LiveRecordsFlow.Survey;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.marc.MarcOriginal;
import org.evenmatch.format.output.FieldColumn;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Writes {@link LiveRecords} as a table of their fields, or as their MARC originals. */
public final class RecordExport implements PartedExport {
  private static final int SOURCES_NAMED = 100;
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileSource files;
  private final LiveRecords records;
  private final LiveRecords.Head head;
  private final OutputFormat format;

  /** The flow that lists the records for an export in this format. */
  public static Flow flow(
      Snapshot snapshot, @Nullable String source, boolean held, OutputFormat format) {
    Survey survey =
        format instanceof OutputFormat.Marc
            ? Survey.ORIGINALS
            : format == TableFormat.PARQUET ? Survey.LISTS : Survey.NOTHING;
    return new LiveRecordsFlow(snapshot, source, survey, held);
  }

  /** Takes what the {@link #flow} committed. Refuses an export that would lack records. */
  public RecordExport(FileSource files, LiveRecords records, OutputFormat format) {
    this.files = files;
    this.records = records;
    this.format = format;
    head = records.head(files);
    if (!head.known()) {
      throw Failure.notFound("the data set has no source " + head.source());
    }
    if (!head.lackingOriginals().isEmpty()) {
      throw noOriginals(head.lackingOriginals(), "choose a table format");
    }
  }

  /**
   * The refusal to write MARC. Among the sources, "" stands for records without one.
   *
   * @param forTables what helps with the records of tables, or null if those were no obstacle
   */
  public static Failure noOriginals(List<String> sources, @Nullable String forTables) {
    String names =
        sources.stream()
            .limit(SOURCES_NAMED)
            .map(name -> name.isEmpty() ? "(no source)" : name)
            .collect(Collectors.joining(", "));
    return Failure.badInput(
        "MARC is written from the records' originals, which these sources lack: "
            + names
            + (sources.size() > SOURCES_NAMED
                ? " and " + (sources.size() - SOURCES_NAMED) + " more"
                : "")
            + ". They have records that were loaded "
            + (forTables == null ? "" : "from tables, or ")
            + "before release 0.6.0. A reload from MARC files gives them originals"
            + (forTables == null ? "" : "; or " + forTables));
  }

  @Override
  public int parts() {
    return records.parts();
  }

  @Override
  public OutputFormat format() {
    return format;
  }

  @Override
  public void write(int first, int end, OutputStream out) throws IOException {
    switch (format) {
      case TableFormat table -> writeTable(table, first, end, out);
      case OutputFormat.Marc(MarcFormat form) -> writeMarc(form, first, end, out);
    }
  }

  private void writeTable(TableFormat table, int first, int end, OutputStream out) {
    List<FieldColumn> columns = FieldColumn.after(List.of("id"), head.fields(), head.lists());
    RowWriter rows = table.openWithFields(List.of("id"), columns, out);
    Set<String> fields = Set.copyOf(head.fields());
    for (int part = first; part < end; part++) {
      records.read(files, head, part, fields, chunk -> writeRows(chunk, rows));
    }
    rows.finish();
  }

  private void writeRows(RecordChunk chunk, RowWriter rows) {
    Column ids = chunk.ids();
    Column missing = Column.missing(chunk.rows());
    List<Column> columns =
        head.fields().stream().map(name -> chunk.fields().getOrDefault(name, missing)).toList();
    for (int row = 0; row < chunk.rows(); row++) {
      rows.text(ids.bytes(), ids.start(row), ids.length(row));
      for (Column column : columns) {
        rows.field(column, row);
      }
      rows.endRow();
    }
  }

  private void writeMarc(MarcFormat form, int first, int end, OutputStream out) throws IOException {
    OutputStream buffered = new BufferedOutputStream(out, BUFFER_BYTES);
    buffered.write(form.header());
    for (int part = first; part < end; part++) {
      records.read(
          files,
          head,
          part,
          Set.of(FieldNames.ORIGINAL),
          chunk -> writeOriginals(chunk, form, buffered));
    }
    buffered.write(form.footer());
    buffered.flush();
  }

  private static void writeOriginals(RecordChunk chunk, MarcFormat form, OutputStream out) {
    ByteWriter record = new ByteWriter();
    for (int row = 0; row < chunk.rows(); row++) {
      record.truncate(0);
      byte[] original = Objects.requireNonNull(chunk.originals().get(row));
      form.write(MarcOriginal.read(original), "record " + chunk.ids().text(row), record);
      try {
        out.write(record.array(), 0, record.size());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

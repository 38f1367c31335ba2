package org.evenmatch.catalogue.export;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.export.IndexedEntries;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.output.FieldColumn;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.ParallelRows;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.io.PartedExport;
import org.jspecify.annotations.Nullable;

/** Writes the records that a {@link MergeFlow} has stored. */
public final class MergedExport implements PartedExport {
  /** The flow's result. The file has {@link IndexedEntries}: the head, and then each part. */
  public record Stored(FileRef file, int parts) {}

  /** What holds for all parts. */
  record Head(
      List<String> fields, Set<String> lists, boolean deletions, @Nullable String refusal) {}

  record PartFiles(List<FileRef> files) {}

  private final FileSource files;
  private final Stored stored;
  private final OutputFormat format;
  private final Head head;

  /** Takes the format that the flow was given. Throws BAD_INPUT if the flow refused. */
  public MergedExport(FileSource files, Stored stored, OutputFormat format) {
    this.files = files;
    this.stored = stored;
    this.format = format;
    head = IndexedEntries.read(files, stored.file(), 0, Head.class);
    if (head.refusal() != null) {
      throw Failure.badInput(head.refusal());
    }
  }

  @Override
  public int parts() {
    return stored.parts();
  }

  @Override
  public OutputFormat format() {
    return format;
  }

  @Override
  public void write(int first, int end, OutputStream out) throws IOException {
    write(first, end, 1, out);
  }

  /** The same, with so many threads to format a table's rows. */
  public void write(int first, int end, int threads, OutputStream out) throws IOException {
    switch (format) {
      case TableFormat table -> {
        List<String> own = TableMerger.ownColumns(head.deletions());
        List<FieldColumn> columns = columnsAfterId(own);
        try (ParallelRows rows =
            new ParallelRows(
                table, threads, out, to -> table.openWithFields(own.subList(0, 1), columns, to))) {
          read(first, end, TableMerger.pageWriter(1 + columns.size(), rows));
          rows.finish();
        }
      }
      case OutputFormat.Marc(MarcFormat form) -> {
        out.write(form.header());
        read(first, end, out::write);
        out.write(form.footer());
        out.flush();
      }
    }
  }

  private List<FieldColumn> columnsAfterId(List<String> own) {
    List<FieldColumn> columns = new ArrayList<>();
    for (int at = 1; at < own.size(); at++) {
      columns.add(new FieldColumn(own.get(at), at == 1));
    }
    columns.addAll(FieldColumn.after(own, head.fields(), head.lists()));
    return columns;
  }

  private void read(int first, int end, MergedPages.Reader pages) throws IOException {
    for (int part = first; part < end; part++) {
      for (FileRef file :
          IndexedEntries.read(files, stored.file(), 1 + part, PartFiles.class).files()) {
        MergedPages.read(files.read(file), pages);
      }
    }
  }
}

package org.evenmatch.io;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.chunk.RecordIds;
import org.evenmatch.format.read.SmallTables;
import org.evenmatch.record.FieldNames;
import org.jspecify.annotations.Nullable;

/** Reads the table of {@code load --renamed}. */
public final class RenamingTables {
  private static final String OLD = "old_id";
  private static final String NEW = "new_id";

  private final String file;
  private final @Nullable String source;
  private final Renaming.Writer writer;
  private List<String> header = List.of();

  private RenamingTables(String file, @Nullable String source, FileSink sink) {
    this.file = file;
    this.source = source;
    writer = new Renaming.Writer(sink);
  }

  /** Stores the rows as they are, with the source's name before each id. */
  public static Renaming read(String file, InputStream in, @Nullable String source, FileSink sink)
      throws IOException {
    RenamingTables table = new RenamingTables(file, source, sink);
    SmallTables.read(file, in, table::add);
    if (table.header.isEmpty()) {
      throw Failure.badInput(
          file + " is empty; a table of renamed records has the columns old_id and new_id");
    }
    return table.writer.finish(source);
  }

  private void add(List<String> row, long line) {
    if (header.isEmpty()) {
      header = row.stream().map(FieldNames::canonical).toList();
      if (Collections.frequency(header, OLD) != 1 || Collections.frequency(header, NEW) != 1) {
        throw refusal(line, "the first row must be a header with the columns old_id and new_id");
      }
    } else if (row.size() != header.size()) {
      throw refusal(
          line, "the row has %d values but the header has %d".formatted(row.size(), header.size()));
    } else {
      writer.accept(id(row, OLD, line), id(row, NEW, line));
    }
  }

  private String id(List<String> row, String column, long line) {
    String text = row.get(header.indexOf(column));
    String id = RecordIds.stored(source, text);
    if (id == null || !text.equals(text.strip())) {
      throw refusal(
          line,
          "'%s' is no %s: it is empty, too long, has spaces around it, or a spreadsheet has changed it"
              .formatted(NameRules.shorten(text, 100), column));
    }
    return id;
  }

  private Failure refusal(long line, String cause) {
    return Failure.badInput(file + ", line " + line + ": " + cause);
  }
}

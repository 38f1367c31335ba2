package org.evenmatch.catalogue.publish;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.read.SmallTables;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;
import org.evenmatch.table.ByteSlice;

/**
 * Another system's table of records and their entity ids, stored in the order of its rows.
 *
 * @param files each a compressed CBOR byte string, with both ids of some rows after their lengths
 */
public record OldIds(List<FileRef> files, long rows) {
  private static final int FILE_BYTES = 8 << 20;

  /** Stores a table with the columns {@code id} and {@code entity_id}, in bounded memory. */
  public static OldIds read(String name, InputStream in, FileSink sink) throws IOException {
    return read(name, in, sink, FILE_BYTES);
  }

  public static OldIds read(String name, InputStream in, FileSink sink, int fileBytes)
      throws IOException {
    Reader reader = new Reader(name, sink, fileBytes);
    SmallTables.read(name, in, reader::add);
    if (reader.rows == 0) {
      throw Failure.badInput(name + " has no rows with the columns id and entity_id");
    }
    reader.flush();
    return new OldIds(List.copyOf(reader.files), reader.rows);
  }

  /** Gives each record's id in one of the files, with that of its entity. */
  static void forEach(FileSource files, FileRef file, BiConsumer<ByteSlice, ByteSlice> rows) {
    ByteReader in = new ByteReader(Wire.decode(files.read(file, 0, file.size()), byte[].class));
    while (in.hasMore()) {
      rows.accept(ByteSlice.read(in), ByteSlice.read(in));
    }
  }

  private static final class Reader {
    private final String name;
    private final FileSink sink;
    private final int fileBytes;
    private final List<FileRef> files = new ArrayList<>();
    private final ByteWriter open = new ByteWriter();
    private long rows;
    private int columns;
    private int idColumn;
    private int entityColumn;

    Reader(String name, FileSink sink, int fileBytes) {
      this.name = name;
      this.sink = sink;
      this.fileBytes = fileBytes;
    }

    void add(List<String> row, long line) {
      if (columns == 0) {
        readHeader(row, line);
        return;
      }
      if (row.size() != columns) {
        throw refusal(
            line, "the row has %d values but the header has %d".formatted(row.size(), columns));
      }
      write("id", row.get(idColumn), InputLimits.ID_BYTES, line);
      write("entity_id", row.get(entityColumn), LastingId.MOST_BYTES, line);
      rows++;
      if (open.size() >= fileBytes) {
        flush();
      }
    }

    private void readHeader(List<String> row, long line) {
      List<String> header = row.stream().map(FieldNames::canonical).toList();
      if (Collections.frequency(header, "id") != 1
          || Collections.frequency(header, "entity_id") != 1) {
        throw refusal(line, "the first row must be a header with the columns id and entity_id");
      }
      if (row.stream().anyMatch(column -> column.startsWith(" "))) {
        throw refusal(
            line, "remove the spaces after the separators, as they would be part of the ids");
      }
      columns = row.size();
      idColumn = header.indexOf("id");
      entityColumn = header.indexOf("entity_id");
    }

    private void write(String column, String text, int mostBytes, long line) {
      if (Text.isBlank(text)) {
        throw refusal(line, "the row has no " + column + "; leave out records that have no old id");
      }
      try {
        SmallTables.decoded(text);
      } catch (Failure failure) {
        throw refusal(line, String.valueOf(failure.getMessage()));
      }
      for (int at = 0; column.equals("entity_id") && at < text.length(); at++) {
        char next = text.charAt(at);
        if (next < ' ' ? "\t\n\r".indexOf(next) < 0 : next >= 0xFFFE) {
          throw refusal(
              line, "the " + column + " has a control character, which MARC and XML cannot hold");
        }
      }
      ByteSlice bytes = ByteSlice.of(text);
      if (bytes.length() > mostBytes) {
        throw refusal(line, "the %s is over the limit of %d bytes".formatted(column, mostBytes));
      }
      bytes.write(open);
    }

    void flush() {
      if (open.size() > 0) {
        byte[] content = Wire.compress(open.toArray());
        files.add(sink.save(content, content.length));
        open.truncate(0);
      }
    }

    private Failure refusal(long line, String cause) {
      return Failure.badInput(name + ", line " + line + ": " + cause);
    }
  }
}

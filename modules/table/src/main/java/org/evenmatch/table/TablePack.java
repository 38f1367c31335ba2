package org.evenmatch.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Saves several small tables in one file. A large piece gets a file of its own, since a shared file
 * stays for as long as any of its tables does.
 */
public final class TablePack {
  private static final int SHARED_PIECE_BYTES = 256 << 10;

  private final FileSource files;
  private final FileSink sink;
  private final long memory;
  private Shared open = new Shared();

  /** A file that is known once it is saved. */
  private static final class Shared {
    ByteWriter content = new ByteWriter();
    @Nullable FileRef file;
  }

  private record Placed(Shared shared, SortedTable.@Nullable Extent extent) {}

  public TablePack(TaskContext context) {
    this(context.files(), context.spreadingSink(), context.memory());
  }

  public TablePack(FileSource files, FileSink sink, long memory) {
    this.files = files;
    this.sink = sink;
    this.memory = memory;
  }

  /** Takes rows that come in order. Their table is known after {@link #save}. */
  public Supplier<SortedTable> add(TableLayout format, RowCursor rows) {
    return write(format, writer -> rows.forEach(writer::add));
  }

  /** The same for rows that are given to a writer. */
  public Supplier<SortedTable> write(TableLayout format, Consumer<SortedTableWriter> rows) {
    List<Placed> places = new ArrayList<>();
    FileSink placing =
        (content, length) -> {
          places.add(place(content, length));
          return new FileRef("", length, List.of());
        };
    SortedTableWriter writer = new SortedTableWriter(files, placing, memory, format);
    rows.accept(writer);
    List<SortedTable.Outline> outlines = writer.finish();
    return () -> {
      List<SortedTable.Piece> pieces = new ArrayList<>();
      for (Placed place : places) {
        FileRef file = Objects.requireNonNull(place.shared.file, "the pack is not saved");
        pieces.add(new SortedTable.Piece(file, outlines.get(pieces.size()), place.extent));
      }
      return new SortedTable(pieces, format);
    };
  }

  /** Adds sorted rows to a table, as one layer with those that {@link LayerMerge} finds due. */
  public Supplier<LayeredTable> update(LayeredTable table, List<KeyedRow> rows, long largeRows) {
    if (rows.isEmpty()) {
      return () -> table;
    }
    LayerMerge merge = LayerMerge.forUpdate(table, rows.size(), largeRows);
    Supplier<SortedTable> written =
        add(merge.format(), merge.read(files, HashSpan.ALL, RowCursor.of(rows)));
    return () -> merge.applyTo(table, written.get());
  }

  /** Saves what has been added. Without rows there is no file. */
  public void save() {
    if (open.content.size() > 0) {
      open.file = sink.save(open.content);
      open.content = new ByteWriter(0);
      open = new Shared();
    }
  }

  private Placed place(byte[] content, int length) {
    if (length > SHARED_PIECE_BYTES) {
      Shared own = new Shared();
      own.file = sink.save(content, length);
      return new Placed(own, null);
    }
    if (open.content.size() + length > SortedTableWriter.fileBytes(memory)) {
      save();
    }
    Placed placed = new Placed(open, new SortedTable.Extent(open.content.size(), length));
    open.content.write(content, 0, length);
    return placed;
  }
}

package org.evenmatch.catalogue.export;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.HeapTooSmall;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.ParallelRows;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.Placeholders;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Merges the fields of records: each field comes whole from the first member that has it. A
 * placeholder such as "n/a" stays only if no member has a real value. A page is one {@link Column}
 * that holds the cells of some rows, one row after another.
 *
 * <p>A row with too many members for memory is preceded by pages of a single cell: first its
 * entity's id, and then its members.
 */
final class TableMerger extends EntityMerger {
  private static final List<String> OWN_COLUMNS =
      List.of("entity_id", "members", "deleted", "successor");
  private static final int HEAP_BYTES_PER_MEMBER = 96;

  /** More ids are sorted on disk, except for Parquet, which needs a row whole. */
  private static final int SPILL_BYTES = 8 << 20;

  /** The most that the members' ids in one row of Parquet may take. */
  private static final int MOST_MEBIBYTES = 64;

  private final long heap = Runtime.getRuntime().maxMemory();
  private final byte[] @Nullable [] cells;

  /** The cells that are known to hold no placeholder. */
  private final BitSet settled = new BitSet();

  private final List<ByteSlice> ids = new ArrayList<>();
  private final ColumnBuilder page = new ColumnBuilder();
  private final boolean wholeRows;
  private final Placeholders placeholders;
  private long idBytes;
  private @Nullable RowSorter spilled;

  TableMerger(TaskContext context, MergePlan plan, Consumer<ByteWriter> pages) {
    super(context, plan, pages);
    wholeRows = OutputFormat.named(plan.format()) == TableFormat.PARQUET;
    placeholders = new Placeholders(plan.placeholders());
    cells = new byte[plan.fields().size()][];
  }

  /** The columns before those of the fields. */
  static List<String> ownColumns(boolean deletions) {
    return deletions ? OWN_COLUMNS : OWN_COLUMNS.subList(0, 2);
  }

  /** Writes the rows of pages, which have so many cells each. */
  static MergedPages.Reader pageWriter(int columns, ParallelRows rows) {
    return new MergedPages.Reader() {
      private boolean begun;

      @Override
      public void accept(byte[] page) throws IOException {
        Column cells = Column.readFrom(new ByteReader(page));
        if (cells.rows() == 1) {
          rows.addPiece(
              begun ? to -> to.partOfList(cells, 0) : to -> ByteSlice.of(cells, 0).passTo(to::text),
              false);
        } else if (begun) {
          rows.addPiece(to -> writeRows(cells, columns, true, to), true);
        } else {
          rows.add(ParallelRows.PAGE_ROWS, to -> writeRows(cells, columns, false, to));
        }
        begun = cells.rows() == 1;
      }
    };
  }

  private static void writeRows(Column cells, int columns, boolean begun, RowWriter rows) {
    for (int first = 0; first < cells.rows(); first += columns) {
      if (first > 0 || !begun) {
        ByteSlice.of(cells, cells.rowStarts()[first]).passTo(rows::text);
      }
      rows.list(cells, first + 1);
      for (int cell = first + 2; cell < first + columns; cell++) {
        rows.field(cells, cell);
      }
      rows.endRow();
    }
  }

  /** For each field that the row has, the field's number and its values. */
  @Override
  IntFunction<@Nullable ByteSlice> contents(RecordChunk chunk) {
    int[] present =
        IntStream.range(0, cells.length)
            .filter(field -> chunk.fields().containsKey(plan.fields().get(field)))
            .toArray();
    List<Column> columns =
        Arrays.stream(present).mapToObj(plan.fields()::get).map(chunk::field).toList();
    ByteWriter cell = new ByteWriter();
    return row -> {
      ByteWriter content = new ByteWriter();
      for (int at = 0; at < present.length; at++) {
        Column column = columns.get(at);
        cell.truncate(0);
        for (int value = column.rowStarts()[row]; value < column.rowStarts()[row + 1]; value++) {
          ByteSlice.of(column, value).write(cell);
        }
        if (cell.size() > 0) {
          content.writeVar(present[at]);
          content.writeSized(cell.array(), 0, cell.size());
        }
      }
      return ByteSlice.of(content);
    };
  }

  @Override
  long fullness(ByteSlice id, ByteSlice content, long changed) {
    int fields = 0;
    for (ByteReader in = content.reader(); in.hasMore(); ) {
      fields += isPlaceholder(in.readVarInt(), ByteSlice.read(in)) ? 0 : 1;
    }
    return fields;
  }

  private boolean isPlaceholder(int field, ByteSlice cell) {
    String name = plan.fields().get(field);
    if (!placeholders.concerns(name)) {
      return false;
    }
    List<String> values = new ArrayList<>();
    for (ByteReader in = cell.reader(); in.hasMore(); ) {
      values.add(ByteSlice.read(in).toString());
    }
    return placeholders.areAll(name, values);
  }

  @Override
  void add(ByteSlice id, ByteSlice content, long changed) {
    ids.add(id);
    idBytes += id.length();
    if (spilled != null || (!wholeRows && heapBytes() > SPILL_BYTES)) {
      spill();
    }
    for (ByteReader in = content.reader(); in.hasMore(); ) {
      int field = in.readVarInt();
      ByteSlice cell = ByteSlice.read(in);
      byte[] first = cells[field];
      if (first == null) {
        cells[field] = cell.toArray();
      } else if (!settled.get(field) && !isPlaceholder(field, ByteSlice.of(first))) {
        settled.set(field);
      } else if (!settled.get(field) && !isPlaceholder(field, cell)) {
        cells[field] = cell.toArray();
      }
    }
  }

  private void spill() {
    if (spilled == null) {
      spilled = new RowSorter(context);
    }
    for (ByteSlice id : ids) {
      spilled.add(new KeyedRow(ByteSlice.EMPTY, id));
    }
    ids.clear();
    idBytes = 0;
  }

  @Override
  @Nullable String tooLarge(ByteSlice entity) {
    if (idBytes > MOST_MEBIBYTES << 20) {
      return "the merged record of entity %s would take over %d MiB in Parquet; take another format"
          .formatted(entity, MOST_MEBIBYTES);
    }
    if (heapBytes() > heap / 2) {
      throw new HeapTooSmall(
          "the merged record of entity %s does not fit in half of a heap of %d MiB; give more memory, or take another format than Parquet"
              .formatted(entity, heap >> 20));
    }
    return null;
  }

  @Override
  long heapBytes() {
    return 5 * idBytes + (long) HEAP_BYTES_PER_MEMBER * ids.size();
  }

  @Override
  void write(String entity, long changed) {
    if (spilled != null) {
      try (RowSorter sorter = spilled) {
        spilled = null;
        beginRow(entity, sorter.sorted());
      }
    }
    writeRow(entity, null, null);
  }

  private void beginRow(String entity, RowCursor members) {
    endPage();
    writeCell(entity);
    endPage();
    for (KeyedRow member; (member = members.take()) != null; ) {
      member.value().write(page);
      if (page.byteSize() >= MergedPages.PAGE_BYTES || members.peek() == null) {
        page.endRow();
        endPage();
      }
    }
  }

  @Override
  void writeDeletion(String entity, long changed, @Nullable String successor) {
    writeRow(entity, "true", successor);
  }

  private void writeRow(String entity, @Nullable String deleted, @Nullable String successor) {
    writeCell(entity);
    Collections.sort(ids);
    ids.forEach(id -> id.write(page));
    page.endRow();
    ids.clear();
    idBytes = 0;
    if (plan.deletions()) {
      writeCell(deleted);
      writeCell(successor);
    }
    for (int field = 0; field < cells.length; field++) {
      writeField(field);
    }
    settled.clear();
    if (page.byteSize() + page.rows() >= MergedPages.PAGE_BYTES) {
      endPage();
    }
  }

  private void writeField(int field) {
    byte[] cell = cells[field];
    cells[field] = null;
    if (cell != null) {
      for (ByteReader in = new ByteReader(cell); in.hasMore(); ) {
        ByteSlice.read(in).write(page);
      }
      if (page.openValues() > 1) {
        lists.add(plan.fields().get(field));
      }
    }
    page.endRow();
  }

  private void writeCell(@Nullable String text) {
    if (text != null) {
      page.add(text);
    }
    page.endRow();
  }

  @Override
  void endPage() {
    if (page.rows() > 0) {
      Column column = page.build();
      ByteWriter bytes = new ByteWriter((int) column.writtenBytes());
      column.writeTo(bytes);
      addPage(bytes);
      page.clear();
    }
  }
}

package org.evenmatch.format.parquet;

import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.format.input.Blame;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Reads Parquet. Lists are lists, and a struct's members become "a.b". Row groups become {@link
 * PlainColumns} as long as they can. From there on, other threads unpack them into spools, a page
 * at a time, and the caller puts their rows together in order.
 */
final class ParquetReader {
  /** The caller cannot keep up with more. */
  private static final int MOST_THREADS = 3;

  private static final long MOST_PLAIN_BYTES = 48 << 20;

  private final ChunkBuilder records;
  private final ParquetMemory memory;

  /** The field of each leaf column in the file's order, but for a data frame's row labels. */
  private final List<Field> fields = new ArrayList<>();

  /** Each field's column in the file. */
  private final List<Integer> leaves = new ArrayList<>();

  /** Gives a field that has no column. */
  private PandasIndex.@Nullable NamedRange range;

  private long rowsRead;

  ParquetReader(ChunkBuilder records, long rowsBefore, MemoryBudget budget) {
    this.memory = new ParquetMemory(budget);
    this.records = records;
    rowsRead = rowsBefore;
  }

  /** As {@link ParquetFile#ParquetFile}. */
  ParquetFile open(ParquetBytes content, long lacking, byte[] footer, Path tempDir)
      throws IOException {
    long heap = memory.sharedBytes();
    return parse(() -> new ParquetFile(content, lacking, footer, new HardwoodPages(tempDir, heap)));
  }

  /** Reads the row groups from {@code first} up to {@code end}. */
  ReaderState read(ParquetFile file, int first, int end, Path tempDir) throws IOException {
    try {
      if (file.isOfIceberg()) {
        throw new BadRecord(
            "it belongs to an Iceberg table, whose files also hold deleted and old rows; export the table as plain Parquet");
      }
      findFields(file);
      file.frame().types().forEach(records::typeFolder);
      boolean rangeIsId = range != null && records.field(range.name()).equals(records.id());
      boolean needsId = !records.sink().numbersRows() && !records.mayLackIds();
      if (!fields.contains(records.id()) && !rangeIsId && needsId) {
        throw new BadRecord(
            "there is no column '"
                + records.id().name()
                + "'; name the id column with --id"
                + BadRecord.WITHOUT_IDS);
      }
      if (end == file.groups() && (first < end || end == 0) && parse(file::isJoined)) {
        throw new BadRecord("several Parquet files were joined; load them apart, or as a folder");
      }
      long each = parse(() -> file.memoryToUnpack(first, end));
      boolean inOrder = leaves.isEmpty() || leaves.getLast() == leaves.size() - 1;
      int next = range == null && inOrder ? readPlain(file, first, end, each) : first;
      int wanted = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
      int threads = memory.threads(each, Math.clamp(end - next, 1, wanted));
      if (next < end) {
        try (var _ = memory.take(threads * each)) {
          readGroups(file, next, end, threads, tempDir);
        }
      }
      return records.state(rowsRead, null, null).with(file.hexIds());
    } catch (BadRecord e) {
      throw records.unreadable("footer", e.reason());
    }
  }

  /** Returns the first row group that it has not read. */
  private int readPlain(ParquetFile file, int first, int end, long pageMemory) throws IOException {
    // A column takes up to twice its size while it grows.
    long most = Math.min(MOST_PLAIN_BYTES, (memory.sharedBytes() - pageMemory) / 2);
    int next = first;
    while (next < end) {
      int after = next;
      long bytes = 0;
      long rows = 0;
      for (; after < end && rows < 2L * RecordChunk.MAX_ROWS; rows += file.rows(after++)) {
        int group = after;
        long more = parse(() -> PlainColumns.statedBytes(file, group));
        if (bytes + more > most) {
          break;
        }
        bytes += more;
      }
      if (after == next) {
        break;
      }
      long budget = Math.min(most, 2 * bytes + RecordChunk.TARGET_BYTES);
      try (var _ = memory.take(pageMemory + budget)) {
        List<List<Column>> chunks =
            new PlainColumns(file, next, after, budget).read(fields.indexOf(records.id()));
        if (chunks == null || !records.addChunks(fields, chunks)) {
          break;
        }
      }
      rowsRead += rows;
      next = after;
    }
    return next;
  }

  private Callable<ColumnSpool> unpacker(ParquetFile file, int group, ColumnSpool spool) {
    return () -> {
      ColumnSpool.Writer out = spool.writer(file.rows(group));
      for (int column = 0; column < fields.size(); column++) {
        file.unpack(group, leaves.get(column), column == fields.indexOf(records.id()), out);
        out.endColumn();
      }
      return spool;
    };
  }

  private void readGroups(ParquetFile file, int first, int end, int threads, Path tempDir)
      throws IOException {

    List<ColumnSpool> spools = new ArrayList<>();
    Queue<Future<ColumnSpool>> unpacking = new ArrayDeque<>();
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      for (int group = first; group < Math.min(first + threads + 1, end); group++) {
        spools.add(new ColumnSpool(tempDir, fields, file.unpackedLimit()));
        unpacking.add(pool.submit(unpacker(file, group, spools.getLast())));
      }
      for (int next = first + spools.size(); !unpacking.isEmpty(); next++) {
        ColumnSpool spool = parse(unpacking.remove()::get);
        addRows(spool);
        if (next < end) {
          unpacking.add(pool.submit(unpacker(file, next, spool)));
        }
      }
    } finally {
      pool.shutdownNow();
      pool.close();
      for (ColumnSpool spool : spools) {
        spool.close();
      }
    }
  }

  private void addRows(ColumnSpool spool) throws IOException {
    for (ColumnSpool.Reader rows = spool.reader(); rows.hasMore(); ) {
      rowsRead++;
      try {
        if (range != null) {
          records.add(records.field(range.name()), range.at(rowsRead - 1));
        }
        rows.addNext(records);
        records.endRecord();
      } catch (BadRecord e) {
        records.reject("row " + rowsRead, records.ofStaged(e));
      }
    }
  }

  /** Runs a step of the library, whose failures on a damaged file are of many types. */
  private <T> T parse(Callable<T> step) throws IOException {
    try {
      return step.call();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (WorkingMemory.NoRoom e) {
      throw e;
    } catch (Exception e) {
      if (Thread.currentThread().isInterrupted()) {
        throw Failure.notNow("interrupted");
      }
      Throwable cause = e instanceof ExecutionException && e.getCause() != null ? e.getCause() : e;
      Blame.requireInput(cause);
      throw records.unreadable(
          fields.isEmpty() ? "footer" : "after row " + rowsRead,
          cause instanceof BadRecord || cause instanceof ColumnSpool.TooLarge
              ? String.valueOf(cause.getMessage())
              : "not a whole, readable Parquet file (" + detail(cause) + ")");
    }
  }

  /** The JVM's own checks speak of the library's code, and say nothing once that is compiled. */
  private static String detail(Throwable cause) {
    return switch (cause) {
      case NullPointerException _,
          ArrayIndexOutOfBoundsException _,
          ArithmeticException _,
          ClassCastException _ ->
          "its structure is damaged";
      default -> String.valueOf(cause.getMessage());
    };
  }

  private void findFields(ParquetFile file) {
    List<SchemaNode> all = file.schema().children();
    List<SchemaNode> data = all.stream().filter(column -> !isRowLabels(file, column)).toList();
    // Rows are counted in a column.
    for (SchemaNode column : data.isEmpty() ? all : data) {
      findFields(column, column.name(), 1);
    }
    PandasIndex.NamedRange named = file.frame().index().range();
    range = named == null || fields.contains(records.field(named.name())) ? null : named;
  }

  private boolean isRowLabels(ParquetFile file, SchemaNode column) {
    return file.frame().index().unnamed().contains(column.name())
        && !column.name().equals(records.id().name());
  }

  private void findFields(SchemaNode node, String name, int depth) {
    if (depth > InputLimits.NESTING) {
      throw new BadRecord(
          "a column is over the limit of " + InputLimits.NESTING + " levels of nesting");
    }
    switch (node) {
      case PrimitiveNode leaf -> {
        Field field = records.field(name);
        if (fields.contains(field)) {
          throw ChunkBuilder.sameName(field, name);
        }
        fields.add(field);
        leaves.add(leaf.columnIndex());
      }
      case GroupNode group when group.isVariant() ->
          throw new BadRecord(
              "the column '" + name + "' has the type VARIANT; cast it to text or leave it out");
      case GroupNode list when list.isList() -> findFields(list.getListElement(), name, depth + 1);
      case GroupNode map when map.isMap() -> findFields(map.children().getFirst(), name, depth + 1);
      case GroupNode struct ->
          struct
              .children()
              .forEach(member -> findFields(member, name + "." + member.name(), depth + 1));
    }
  }
}

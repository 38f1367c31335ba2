package org.evenmatch.format.parquet;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file that is written column by column and read row by row, so that memory holds one
 * small block of each column. A block is a run of marks, each followed by the bytes that it counts.
 */
final class ColumnSpool implements AutoCloseable {
  private static final int END_OF_ROW = 0;
  private static final int SPOILED = 1;

  /** The block's latest value again, which is all that a constant column holds. */
  private static final int REPEAT = 2;

  /** A value's mark is this plus its length. */
  private static final int VALUE = 3;

  /** The marks of a row group are free up to this, as Parquet stores repeats in no space at all. */
  private static final long FREE_MARK_BYTES = 1L << 30;

  /** What repeats may add to the average row. */
  private static final int REPEATED_BYTES_PER_ROW = 16 << 10;

  private static final int BYTES_OF_ALL_BLOCKS = 1 << 20;

  /** A row group is past its limit. */
  static final class TooLarge extends RuntimeException {
    TooLarge() {
      super(
          "a row group's text is over the limit of "
              + InputLimits.UNPACKED_RATIO
              + " times the file's size; write the file with smaller row groups");
    }
  }

  private record Block(long position, int length) {}

  private final TemporaryFile file;
  private final List<Field> fields;

  private final long limit;
  private final int blockBytes;
  private final List<List<Block>> columns = new ArrayList<>();
  private long rows;

  /**
   * Makes an empty spool.
   *
   * @param fields the field of each column
   * @param limit the most bytes that it takes, beside the marks of repeats
   */
  ColumnSpool(Path folder, List<Field> fields, long limit) {

    this.fields = fields;
    this.limit = limit;
    blockBytes = Math.clamp(BYTES_OF_ALL_BLOCKS / fields.size(), 1 << 10, 1 << 16);
    file = TemporaryFile.aboveReserve(folder);
  }

  /** Starts again, with columns of so many rows. */
  Writer writer(long rows) {
    this.rows = rows;
    columns.clear();
    file.clear();
    return new Writer();
  }

  Reader reader() {
    return new Reader();
  }

  @Override
  public void close() {
    file.close();
  }

  /** Takes every row of the first column, then of the second, and so on. */
  final class Writer implements ParquetCells {
    private final ByteWriter block = new ByteWriter(2 * blockBytes);

    private List<Block> blocks = new ArrayList<>();

    private long started;
    private long repeatedBytes;
    private int lastStart;
    private int lastLength = -1;

    @Override
    public void startRow() {
      if (started++ > 0) {
        mark(END_OF_ROW);
      }
    }

    @Override
    public void add(byte[] bytes, int start, int length) {
      if (length > InputLimits.RECORD_BYTES) {
        throw BadRecord.tooLarge();
      }
      if (length == lastLength
          && block.size() < blockBytes
          && Arrays.equals(
              bytes, start, start + length, block.array(), lastStart, lastStart + length)) {
        block.writeVar(REPEAT);
        repeatedBytes += length;
        return;
      }
      mark(VALUE + length);
      lastStart = block.size();
      lastLength = length;
      block.write(bytes, start, length);
    }

    /** Has the current row rejected when it is read. */
    @Override
    public void spoilRow(BadRecord cause) {
      byte[] reason = cause.reason().getBytes(StandardCharsets.UTF_8);
      mark(SPOILED);
      block.writeSized(reason, 0, reason.length);
    }

    void endColumn() {
      if (started != rows) {
        throw new IllegalStateException("a column has " + started + " rows instead of " + rows);
      }
      mark(END_OF_ROW);
      flush();
      columns.add(blocks);
      blocks = new ArrayList<>();
      started = 0;
    }

    private void mark(int mark) {
      if (block.size() >= blockBytes) {
        flush();
      }
      block.writeVar(mark);
    }

    private void flush() {
      long marks = Math.min(3 * Math.min(rows, FREE_MARK_BYTES) * fields.size(), FREE_MARK_BYTES);
      if (file.size() + block.size() > limit + marks
          || (repeatedBytes - limit) / REPEATED_BYTES_PER_ROW > rows) {
        throw new TooLarge();
      }
      lastLength = -1;
      blocks.add(new Block(file.append(block.array(), 0, block.size()), block.size()));
      block.truncate(0);
    }
  }

  /** Gives the rows in order. */
  final class Reader {
    private final Cursor[] cursors = new Cursor[fields.size()];
    private long left = rows;
    private @Nullable BadRecord fault;

    private Reader() {
      Arrays.setAll(cursors, i -> new Cursor(fields.get(i), columns.get(i).iterator()));
    }

    boolean hasMore() {
      return left > 0;
    }

    /** Stages a row's values. It passes the whole row even if one is bad. */
    void addNext(ChunkBuilder records) {
      left--;
      fault = null;
      for (Cursor cursor : cursors) {
        for (int mark = cursor.mark(); mark != END_OF_ROW; mark = cursor.mark()) {
          try {
            cursor.take(mark, records);
          } catch (BadRecord e) {
            fault = Objects.requireNonNullElse(fault, e);
          }
        }
      }
      if (fault != null) {
        throw fault;
      }
    }
  }

  private final class Cursor {
    private final Field field;
    private final Iterator<Block> blocks;
    private ByteReader in = new ByteReader(new byte[0]);
    private int start;
    private int length;

    Cursor(Field field, Iterator<Block> blocks) {
      this.field = field;
      this.blocks = blocks;
    }

    int mark() {
      if (!in.hasMore()) {
        in = read(blocks.next());
      }
      return in.readVarInt();
    }

    void take(int mark, ChunkBuilder records) {
      if (mark == SPOILED) {
        throw new BadRecord(new String(in.readSized(), StandardCharsets.UTF_8));
      }
      if (mark != REPEAT) {
        start = in.position();
        length = mark - VALUE;
        in.skip(length);
      }
      records.add(field, in.array(), start, length);
    }

    private ByteReader read(Block block) {
      byte[] bytes =
          block.length() <= in.array().length && in.array().length <= 2 * blockBytes
              ? in.array()
              : new byte[block.length()];
      file.read(block.position(), bytes, 0, block.length());
      return new ByteReader(bytes, 0, block.length());
    }
  }
}

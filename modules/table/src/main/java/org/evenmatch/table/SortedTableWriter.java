package org.evenmatch.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;

/** Saves rows that come in order as files of a {@link SortedTable}. */
public final class SortedTableWriter {
  private static final int FILE_BYTES = 8 << 20;

  private final FileSink sink;
  private final long fileBytes;
  private final TableLayout format;
  private final Function<ByteWriter, byte[]> packer;
  private final List<SortedTable.Piece> saved = new ArrayList<>();
  private final RowPageWriter page;
  private final ByteWriter file = new ByteWriter();
  private final ByteWriter index = new ByteWriter();

  /** The file's keys, if it gets a filter. */
  private final LongArrayList hashes = new LongArrayList();

  private long rows;

  /** Writes the {@link TableLayout#PLAIN plain} format. */
  public SortedTableWriter(TaskContext context) {
    this(context, TableLayout.PLAIN);
  }

  public SortedTableWriter(TaskContext context, TableLayout format) {
    this(context.files(), context.spreadingSink(), context.memory(), format);
  }

  /**
   * Holds about an eighth of the memory.
   *
   * @param files has the format's dictionary
   */
  public SortedTableWriter(FileSource files, FileSink sink, long memory, TableLayout format) {
    this.sink = sink;
    this.format = format;
    fileBytes = fileBytes(memory);
    page = new RowPageWriter(format);
    PageDictionary dictionary = format.dictionary();
    packer =
        !format.compresses()
            ? ByteWriter::toArray
            : dictionary == null ? Compression::compress : dictionary.packer(files);
  }

  static long fileBytes(long memory) {
    return Math.min(FILE_BYTES, memory / 8);
  }

  public void add(KeyedRow row) {
    page.add(row);
    added(row.hash());
  }

  /** Adds a number under a number or a {@link KeyedRow#shorten shortened} hash. */
  public void add(long key, long number) {
    page.add(key, ByteSlice.EMPTY, number, false);
    added(key);
  }

  /** Describes the files, in the order of saving. Without rows there are none. */
  public List<SortedTable.Outline> finish() {
    return table().pieces().stream().map(SortedTable.Piece::outline).toList();
  }

  /** Finishes, and gives all that was written. */
  public SortedTable table() {
    if (page.bytes().size() > 0) {
      endPage();
    }
    if (rows > 0) {
      endFile();
    }
    return new SortedTable(List.copyOf(saved), format);
  }

  private void added(long hash) {
    rows++;
    if (format.layer() && (hashes.isEmpty() || hashes.getLong(hashes.size() - 1) != hash)) {
      hashes.add(hash);
    }
    if (page.bytes().size() >= format.pageBytes()) {
      endPage();
      if (file.size() + index.size() + (long) hashes.size() * Long.BYTES >= fileBytes) {
        endFile();
      }
    }
  }

  private void endPage() {
    file.write(packer.apply(page.bytes()));
    index.writeLong(page.firstHash());
    index.writeLong(page.lastHash());
    index.writeInt(file.size());
    page.clear();
  }

  private void endFile() {
    HashSpan span = new HashSpan(ByteReader.longAt(index.array(), 0), page.lastHash());
    int indexOffset = file.size();
    file.write(index.array(), 0, index.size());
    Integer filterWords = format.layer() ? KeyFilterBits.write(hashes, file) : null;
    SortedTable.Outline outline = new SortedTable.Outline(span, rows, indexOffset, filterWords);
    saved.add(new SortedTable.Piece(sink.save(file), outline));
    file.truncate(0);
    index.truncate(0);
    hashes.clear();
    rows = 0;
  }
}

package org.evenmatch.catalogue.table;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileSink;
import org.evenmatch.task.TaskContext;

/** Saves rows that come in order as files of a {@link SortedTable}. */
public final class SortedTableWriter {
  /** Before compression. A look-up unpacks one page. */
  private static final int PAGE_BYTES = 16 << 10;

  private static final int FILE_BYTES = 8 << 20;

  private final FileSink sink;
  private final long fileBytes;
  private final List<SortedTable.Outline> saved = new ArrayList<>();
  private final ByteWriter page = new ByteWriter();
  private final ByteWriter file = new ByteWriter();
  private final ByteWriter index = new ByteWriter();
  private ByteSlice lastKey = ByteSlice.EMPTY;
  private long lastHash;
  private long rows;

  public SortedTableWriter(TaskContext context) {
    this(context.spreadingSink(), context.memory());
  }

  public SortedTableWriter(FileSink sink, long memory) {
    this.sink = sink;
    fileBytes = Math.min(FILE_BYTES, memory / 8);
  }

  public void add(KeyedRow row) {
    if (page.size() == 0) {
      index.writeLong(row.hash());
    }
    row.key().writeUnless(lastKey, page);
    row.value().write(page);
    lastKey = row.key();
    lastHash = row.hash();
    rows++;
    if (page.size() >= PAGE_BYTES) {
      endPage();
      if (file.size() >= fileBytes) {
        endFile();
      }
    }
  }

  /** Describes the files, in the order of saving. Without rows there are none. */
  public List<SortedTable.Outline> finish() {
    if (page.size() > 0) {
      endPage();
    }
    if (rows > 0) {
      endFile();
    }
    return saved;
  }

  private void endPage() {
    file.write(Compression.compress(page));
    index.writeLong(lastHash);
    index.writeInt(file.size());
    page.truncate(0);
    lastKey = ByteSlice.EMPTY;
  }

  private void endFile() {
    HashSpan hashes = new HashSpan(ByteReader.longAt(index.array(), 0), lastHash);
    saved.add(new SortedTable.Outline(hashes, rows, file.size()));
    file.write(index.array(), 0, index.size());
    sink.save(file);
    file.truncate(0);
    index.truncate(0);
    rows = 0;
  }
}

package org.evenmatch.format.parquet;

import static org.evenmatch.format.parquet.HardwoodInternals.forEachPage;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.apache.commons.io.function.Uncheck;

/**
 * Decodes a column chunk a page at a time, or a value at a time if its pages are too large. Each
 * method takes the file's bytes from the chunk's start.
 */
final class HardwoodPages implements AutoCloseable {
  /** What a decoded value takes beside its bytes: its levels and its length. */
  private static final int VALUE_BYTES = 32;

  /** Without threads of its own. */
  private final HardwoodContext context = HardwoodContext.create(0);

  private final Path tempDir;
  private final long heap;

  /** A chunk that would take more than this heap is streamed, if its kind allows that. */
  HardwoodPages(Path tempDir, long heap) {
    this.tempDir = tempDir;
    this.heap = heap;
  }

  HardwoodContext context() {
    return context;
  }

  /** About the heap that decoding takes, for the largest page and the dictionary. */
  long memory(ColumnSchema column, ColumnMetaData chunk, MemorySegment bytes) {
    return streams(column, chunk, bytes) ? heap : memoryWhole(chunk, bytes);
  }

  /** The bytes that a chunk's pages take, or 0 if they are not what the footer says. */
  static long length(ColumnMetaData chunk, MemorySegment bytes) {
    long[] length = {0};
    try {
      forEachPage(chunk, bytes, page -> length[0] += page.storedBytes());
      return length[0];
    } catch (RuntimeException _) {
      // Decoding them meets the same fault, and reports it.
      return 0;
    }
  }

  private boolean streams(ColumnSchema column, ColumnMetaData chunk, MemorySegment bytes) {
    boolean[] streams = {memoryWhole(chunk, bytes) > heap};
    if (streams[0]) {
      forEachPage(chunk, bytes, page -> streams[0] &= StreamedPages.canRead(column, page));
    }
    return streams[0];
  }

  private static long memoryWhole(ColumnMetaData chunk, MemorySegment bytes) {
    long[] dictionaryAndPage = new long[2];
    forEachPage(
        chunk,
        bytes,
        page -> {
          int kind = page.type() == PageType.DICTIONARY_PAGE ? 0 : 1;
          long taken = 2L * page.unpackedBytes() + (long) VALUE_BYTES * page.values();
          dictionaryAndPage[kind] = Math.max(dictionaryAndPage[kind], taken);
        });
    return dictionaryAndPage[0] * 3 / 2 + dictionaryAndPage[1];
  }

  void decode(ColumnSchema column, ColumnMetaData chunk, MemorySegment bytes, ParquetTexts texts)
      throws IOException {
    if (streams(column, chunk, bytes)) {
      try (StreamedPages pages = new StreamedPages(column, chunk.codec(), texts, heap, tempDir)) {
        forEachPage(chunk, bytes, page -> Uncheck.run(() -> pages.read(page)));
      }
    } else {
      HardwoodInternals.decode(context, column, chunk, bytes, texts);
    }
  }

  @Override
  public void close() {
    context.close();
  }
}

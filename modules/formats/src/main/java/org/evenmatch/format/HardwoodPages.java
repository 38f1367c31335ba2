package org.evenmatch.format;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.apache.commons.io.function.Uncheck;

/**
 * Decodes a column chunk a page at a time. This and the streaming decoders are the only users of
 * Hardwood's internal classes, which they need because the public readers decode several pages
 * ahead in every column, whatever their size. Each method takes the file's bytes from the chunk's
 * start.
 */
final class HardwoodPages implements AutoCloseable {
  /** What a decoded value takes beside its bytes: its levels, and an array of its own. */
  private static final int VALUE_BYTES = 32;

  private final HardwoodContextImpl context = HardwoodContextImpl.create(1);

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
      forEachPage(chunk, bytes, (_, stored) -> length[0] += stored.remaining());
      return length[0];
    } catch (RuntimeException _) {
      // Decoding them meets the same fault, and reports it.
      return 0;
    }
  }

  private boolean streams(ColumnSchema column, ColumnMetaData chunk, MemorySegment bytes) {
    boolean[] streams = {memoryWhole(chunk, bytes) > heap};
    if (streams[0]) {
      forEachPage(chunk, bytes, (header, _) -> streams[0] &= StreamedPages.canRead(column, header));
    }
    return streams[0];
  }

  private static long memoryWhole(ColumnMetaData chunk, MemorySegment bytes) {
    long[] dictionaryAndPage = new long[2];
    forEachPage(
        chunk,
        bytes,
        (header, _) -> {
          int kind = header.type() == PageType.DICTIONARY_PAGE ? 0 : 1;
          long taken = 2L * header.uncompressedPageSize() + VALUE_BYTES * values(header);
          dictionaryAndPage[kind] = Math.max(dictionaryAndPage[kind], taken);
        });
    return dictionaryAndPage[0] * 3 / 2 + dictionaryAndPage[1];
  }

  void decode(ColumnSchema column, ColumnMetaData chunk, MemorySegment bytes, ParquetTexts texts)
      throws IOException {
    if (streams(column, chunk, bytes)) {
      try (StreamedPages pages = new StreamedPages(column, chunk.codec(), texts, heap, tempDir)) {
        forEachPage(
            chunk,
            bytes,
            (header, stored) ->
                Uncheck.run(
                    () ->
                        pages.read(
                            header,
                            stored.position(stored.limit() - header.compressedPageSize()))));
      }
      return;
    }
    PageDecoder decoder = new PageDecoder(chunk, column, context.decompressorFactory(), false);
    Dictionary[] dictionary = new Dictionary[1];
    forEachPage(
        chunk,
        bytes,
        (header, stored) -> {
          if (header.type() == PageType.DICTIONARY_PAGE) {
            dictionary[0] = DictionaryParser.parse(stored, column, chunk, context);
          } else if (values(header) > 0) {
            Page page = decoder.decodePage(stored, dictionary[0]);
            texts.addPage(
                page.size(),
                page.repetitionLevels(),
                page.definitionLevels(),
                page.maxDefinitionLevel(),
                adder(page, texts));
          }
        });
  }

  @Override
  public void close() {
    context.close();
  }

  private static IntConsumer adder(Page page, ParquetTexts texts) {
    return switch (page) {
      case Page.BooleanPage values -> i -> texts.addBoolean(values.get(i));
      case Page.IntPage values -> i -> texts.addInt(values.get(i));
      case Page.LongPage values -> i -> texts.addLong(values.get(i));
      case Page.FloatPage values -> i -> texts.addFloating(values.get(i));
      case Page.DoublePage values -> i -> texts.addFloating(values.get(i));
      case Page.ByteArrayPage values ->
          i -> texts.addBinary(values.get(i), 0, values.get(i).length);
      case Page.DictionaryByteArrayPage values -> {
        byte[] bytes = values.dictionary().entryBytes();
        int[] starts = values.dictionary().entryOffsets();
        int[] entries = values.dictIndices();
        yield i ->
            texts.addBinary(bytes, starts[entries[i]], starts[entries[i] + 1] - starts[entries[i]]);
      }
    };
  }

  private static void forEachPage(
      ColumnMetaData chunk, MemorySegment bytes, BiConsumer<PageHeader, ByteBuffer> action) {
    MemorySegment rest = bytes;
    // Old writers understate a chunk's size, so its count of values marks its end.
    for (long left = chunk.numValues(); left > 0; ) {
      ByteBuffer page = rest.asSlice(0, Math.min(rest.byteSize(), 1 << 30)).asByteBuffer();
      ThriftCompactReader reader = new ThriftCompactReader(page, 0);
      PageHeader header = PageHeaderReader.read(reader);
      int length = reader.getBytesRead() + header.compressedPageSize();
      action.accept(header, page.slice(0, length));
      rest = rest.asSlice(length);
      left -= header.type() == PageType.DICTIONARY_PAGE ? 0 : values(header);
    }
  }

  private static long values(PageHeader header) {
    return switch (header.type()) {
      case DATA_PAGE -> header.dataPageHeader().numValues();
      case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
      case DICTIONARY_PAGE -> header.dictionaryPageHeader().numValues();
      case INDEX_PAGE, UNKNOWN -> 0;
    };
  }
}

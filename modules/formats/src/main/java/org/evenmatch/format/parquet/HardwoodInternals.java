package org.evenmatch.format.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.encoding.AlpDecoder;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.batch.BinaryBatchValues;
import dev.hardwood.internal.reader.batch.Dictionary;
import dev.hardwood.internal.reader.batch.PlainBytes;
import dev.hardwood.internal.reader.decode.BinaryPageValues;
import dev.hardwood.internal.reader.decode.DataPage;
import dev.hardwood.internal.reader.decode.DictionaryParser;
import dev.hardwood.internal.reader.decode.NumericPageValues;
import dev.hardwood.internal.reader.decode.PageDecoder;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * The only user of Hardwood's internal classes, which change from release to release. They are
 * needed because the public readers decode several pages ahead in every column, whatever their
 * size. Methods for a column chunk take the file's bytes from the chunk's start.
 */
final class HardwoodInternals {
  /** The numbers of two Thrift fields of a footer. */
  private static final int ROWS = 3;

  private static final int GROUPS = 4;

  /** Where ALP's header has its count of values. */
  private static final int ALP_COUNT = 3;

  private HardwoodInternals() {}

  static void forEachPage(ColumnMetaData chunk, MemorySegment bytes, Consumer<ParquetPage> action) {
    forEachStored(chunk, bytes, page -> action.accept(described(page)));
  }

  private static void forEachStored(
      ColumnMetaData chunk, MemorySegment bytes, Consumer<DataPage> action) {
    MemorySegment rest = bytes;
    // Old writers understate a chunk's size, so its count of values marks its end.
    for (long left = chunk.numValues(); left > 0; ) {
      ByteBuffer page = rest.asSlice(0, Math.min(rest.byteSize(), 1 << 30)).asByteBuffer();
      ThriftCompactReader reader = new ThriftCompactReader(page, 0);
      PageHeader header = PageHeaderReader.read(reader);
      int length = reader.getBytesRead() + header.compressedPageSize();
      action.accept(new DataPage(header, reader.getBytesRead(), page.slice(0, length)));
      rest = rest.asSlice(length);
      left -= DataPage.valuesOf(header);
    }
  }

  private static ParquetPage described(DataPage page) {
    PageHeader header = page.header();
    int values = DataPage.valuesOf(header);
    Encoding encoding = Encoding.PLAIN;
    ParquetPage.Levels levels = new ParquetPage.None();
    switch (header.type()) {
      case DATA_PAGE -> {
        DataPageHeader data = header.dataPageHeader();
        encoding = data.encoding();
        levels =
            new ParquetPage.Packed(data.repetitionLevelEncoding(), data.definitionLevelEncoding());
      }
      case DATA_PAGE_V2 -> {
        DataPageHeaderV2 data = header.dataPageHeaderV2();
        encoding = data.encoding();
        levels =
            new ParquetPage.Apart(
                data.repetitionLevelsByteLength(),
                data.definitionLevelsByteLength(),
                data.isCompressed());
      }
      case DICTIONARY_PAGE -> values = header.dictionaryPageHeader().numValues();
      default -> {}
    }
    return new ParquetPage(
        header.type(),
        values,
        encoding,
        levels,
        header.uncompressedPageSize(),
        header.crc(),
        page.body(),
        page.bytes().remaining());
  }

  /** Decodes each page whole, on the calling thread. */
  static void decode(
      HardwoodContext context,
      ColumnSchema column,
      ColumnMetaData chunk,
      MemorySegment bytes,
      ParquetTexts texts) {
    HardwoodContextImpl library = HardwoodContextImpl.of(context);
    boolean framed = chunk.codec() == CompressionCodec.LZ4;
    library.runInPlace(
        buffers -> {
          var decoder =
              new ChunkDecoder(library, buffers, column, framed ? unpacked(chunk) : chunk, texts);
          forEachStored(chunk, bytes, page -> decoder.read(framed ? unpacked(page) : page));
        });
  }

  private static ColumnMetaData unpacked(ColumnMetaData chunk) {
    return new ColumnMetaData(
        chunk.type(),
        chunk.encodings(),
        chunk.pathInSchema(),
        CompressionCodec.UNCOMPRESSED,
        chunk.numValues(),
        chunk.totalUncompressedSize(),
        chunk.totalUncompressedSize(),
        chunk.keyValueMetadata(),
        chunk.dataPageOffset(),
        chunk.dictionaryPageOffset(),
        chunk.statistics(),
        chunk.geospatialStatistics(),
        chunk.bloomFilterOffset(),
        chunk.bloomFilterLength(),
        chunk.encodingStats(),
        chunk.sizeStatistics());
  }

  private static DataPage unpacked(DataPage framed) {
    byte[] body = Uncheck.get(() -> HadoopLz4Stream.unpack(described(framed)));
    PageHeader stored = framed.header();
    PageHeader header =
        new PageHeader(
            stored.type(),
            body.length,
            body.length,
            stored.dataPageHeader(),
            stored.dataPageHeaderV2(),
            stored.dictionaryPageHeader(),
            null);
    return new DataPage(header, 0, ByteBuffer.wrap(body));
  }

  /** Where a footer's list of row groups starts if the file has no rows, or else -1. */
  static int startOfNoGroups(ByteBuffer footer) {
    ThriftCompactReader thrift = new ThriftCompactReader(footer);
    try {
      boolean empty = false;
      for (int field; (field = thrift.readFieldHeader()) != ThriftCompactReader.STOP_FIELD; ) {
        switch (ThriftCompactReader.fieldId(field)) {
          case ROWS -> empty = thrift.readI64() == 0;
          case GROUPS -> {
            return empty ? thrift.getBytesRead() : -1;
          }
          default -> thrift.skipField(ThriftCompactReader.fieldType(field));
        }
      }
      return -1;
    } catch (RuntimeException _) {
      // The decoder will name the damage.
      return -1;
    }
  }

  /** What adds the next of at most so many floats or doubles in the ALP encoding. */
  static Runnable alp(byte[] page, int length, int most, PhysicalType type, ParquetTexts texts) {
    int stated = ByteBuffer.wrap(page, 0, length).order(ByteOrder.LITTLE_ENDIAN).getInt(ALP_COUNT);
    AlpDecoder decoder = AlpDecoder.validated(page, 0, length, Math.clamp(stated, 0, most), type);
    float[] single = new float[1];
    double[] wide = new double[1];
    return () -> {
      if (type == PhysicalType.FLOAT) {
        decoder.readFloats(single, 0, 1);
        texts.addFloating(single[0]);
      } else {
        decoder.readDoubles(wide, 0, 1);
        texts.addFloating(wide[0]);
      }
    };
  }

  /** Numbers of so many bits in the hybrid of runs and bit packing. */
  static final class Runs {
    private final RleBitPackingHybridDecoder decoder;
    private final int[] one = new int[1];

    Runs(byte[] bytes, int start, int end, int bits) {
      decoder = new RleBitPackingHybridDecoder(bytes, start, end - start, bits);
    }

    int next() {
      decoder.readInts(one, 0, 1);
      return one[0];
    }

    void next(int[] numbers, int count) {
      decoder.readInts(numbers, 0, count);
    }
  }

  /** Numbers in the encoding DELTA_BINARY_PACKED. */
  static final class Deltas {
    private final DeltaBinaryPackedDecoder decoder;

    Deltas(byte[] bytes, int start, int end) {
      decoder = new DeltaBinaryPackedDecoder(bytes, start, end);
    }

    long nextLong() {
      return decoder.readLong();
    }

    int nextInt() {
      return (int) decoder.readLong();
    }

    /** The place after the bytes that it has taken. */
    int position() {
      return decoder.getPos();
    }
  }

  private static final class ChunkDecoder {
    private final HardwoodContextImpl library;
    private final DecodeBuffers buffers;
    private final ColumnSchema column;
    private final ColumnMetaData chunk;
    private final ParquetTexts texts;
    private final WorkingSet.Column memory;
    private final PageDecoder decoder;
    private final PageDecoder.LevelScratch scratch = new PageDecoder.LevelScratch();
    private @Nullable Dictionary dictionary;

    ChunkDecoder(
        HardwoodContextImpl library,
        DecodeBuffers buffers,
        ColumnSchema column,
        ColumnMetaData chunk,
        ParquetTexts texts) {
      this.library = library;
      this.buffers = buffers;
      this.column = column;
      this.chunk = chunk;
      this.texts = texts;
      memory = WorkingSet.standalone(column);
      decoder = new PageDecoder(chunk, column, library.decompressorFactory(), false, memory);
    }

    void read(DataPage stored) {
      if (stored.header().type() == PageType.DICTIONARY_PAGE) {
        dictionary =
            DictionaryParser.parsePage(
                stored.header(), stored.body(), column, chunk, library, memory, buffers);
      } else if (DataPage.valuesOf(stored.header()) > 0) {
        PageDecoder.DecodedPage page = decoder.decode(stored, dictionary, scratch, buffers, false);
        texts.addPage(
            page.size(),
            page.repetitionLevels(),
            page.definitionLevels(),
            column.maxDefinitionLevel(),
            page.binary() == null ? numbers(page.numeric()) : binaries(page.binary()));
      }
    }

    private IntConsumer numbers(NumericPageValues page) {
      Object values = memory.form().allocate(page.size());
      page.copy(0, values, 0, page.size());
      return switch (values) {
        case boolean[] booleans -> i -> texts.addBoolean(booleans[i]);
        case int[] ints -> i -> texts.addInt(ints[i]);
        case long[] longs -> i -> texts.addLong(longs[i]);
        case float[] floats -> i -> texts.addFloating(floats[i]);
        default -> i -> texts.addFloating(((double[]) values)[i]);
      };
    }

    private IntConsumer binaries(BinaryPageValues page) {
      Dictionary.ByteArrayDictionary entries = page.dictionary();
      if (entries == null) {
        return new PlainBinaries(page, texts);
      }
      int[] ids = new int[page.size()];
      page.copyIds(0, ids.length, ids, null, null, null, 0);
      return i -> {
        int start = entries.entryStart(ids[i]);
        texts.addBinary(entries.entryBuffer(ids[i]), start, entries.entryEnd(ids[i]) - start);
      };
    }
  }

  /** The library only copies values out of a page, so a few at a time stay in the cache. */
  private static final class PlainBinaries implements IntConsumer {
    private static final int BATCH = 256;

    private final BinaryPageValues page;
    private final ParquetTexts texts;
    private final int[] starts = new int[BATCH];
    private final int[] ends = new int[BATCH];
    private final int[] bufferIds = new int[BATCH];
    private byte[][] buffers = {};
    private int first;
    private int end;

    PlainBinaries(BinaryPageValues page, ParquetTexts texts) {
      this.page = page;
      this.texts = texts;
    }

    @Override
    public void accept(int index) {
      if (index >= end) {
        first = index;
        end = first + Math.min(BATCH, page.size() - first);
        BinaryBatchValues batch = new BinaryBatchValues(BATCH);
        PlainBytes bytes = new PlainBytes(batch, page.bytes(first, end));
        page.copyPlain(first, end - first, starts, ends, bufferIds, 0, bytes);
        buffers = batch.buffers();
      }
      int at = index - first;
      texts.addBinary(buffers[bufferIds[at]], starts[at], ends[at] - starts[at]);
    }
  }
}

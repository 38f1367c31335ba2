package org.evenmatch.format;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.aayushatharva.brotli4j.decoder.BrotliInputStream;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.base.ByteReader;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

/**
 * Decodes the pages of a column chunk a value at a time, for pages that are too large for the heap.
 * Only their levels, indices and lengths are held, still packed.
 */
final class StreamedPages implements Closeable {
  /** These have no decoder for streams. */
  private static final Set<CompressionCodec> BLOCK_CODECS =
      Set.of(CompressionCodec.LZ4, CompressionCodec.LZO);

  private static final Set<Encoding> ENCODINGS =
      Set.of(
          Encoding.PLAIN,
          Encoding.PLAIN_DICTIONARY,
          Encoding.RLE_DICTIONARY,
          Encoding.DELTA_LENGTH_BYTE_ARRAY);
  private static final int BATCH = 4096;
  private static final int SNAPPY_WINDOW = 1 << 20;

  private final ColumnSchema column;
  private final CompressionCodec codec;
  private final ParquetTexts texts;
  private final long heap;

  /** The bytes of a value, or -1 if each has its own length. */
  private final int width;

  private final SpooledDictionary dictionary;
  private long dictionaryBytes;
  private long pageBytes;
  private ByteBuffer value = ByteBuffer.allocate(0);

  /** Holds about so many bytes at most, and its dictionary in the folder. */
  StreamedPages(
      ColumnSchema column, CompressionCodec codec, ParquetTexts texts, long heap, Path tempDir) {
    this.column = column;
    this.codec = codec;
    this.texts = texts;
    this.heap = Math.max(heap, 1 << 20);
    width =
        switch (column.type()) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96 -> Long.BYTES + Integer.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> column.typeLength();
          case BYTE_ARRAY, BOOLEAN -> -1;
        };
    dictionary = new SpooledDictionary(tempDir);
  }

  static boolean canRead(ColumnSchema column, CompressionCodec codec, PageHeader header) {
    return column.type() != PhysicalType.BOOLEAN
        && !BLOCK_CODECS.contains(codec)
        && switch (header.type()) {
          case DATA_PAGE ->
              ENCODINGS.contains(header.dataPageHeader().encoding())
                  && (column.maxDefinitionLevel() == 0
                      || header.dataPageHeader().definitionLevelEncoding() == Encoding.RLE)
                  && (column.maxRepetitionLevel() == 0
                      || header.dataPageHeader().repetitionLevelEncoding() == Encoding.RLE);
          case DATA_PAGE_V2 -> ENCODINGS.contains(header.dataPageHeaderV2().encoding());
          default -> true;
        };
  }

  /** Takes the chunk's next page, without its header. */
  void read(PageHeader header, ByteBuffer stored) throws IOException {
    if (header.crc() != null) {
      CRC32 sum = new CRC32();
      sum.update(stored.duplicate());
      if ((int) sum.getValue() != header.crc()) {
        throw new IOException("wrong checksum of a page");
      }
    }
    DataInputStream raw =
        new DataInputStream(new BufferedInputStream(new ByteBufferBackedInputStream(stored)));
    int size = header.uncompressedPageSize();
    pageBytes = 0;
    switch (header.type()) {
      case DICTIONARY_PAGE -> {
        try (DataInputStream in = unpacked(codec, raw, size)) {
          int entries = header.dictionaryPageHeader().numValues();
          dictionaryBytes = (long) Integer.BYTES * entries;
          requireRoom(0);
          dictionary.fill(in, entries, width);
        }
      }
      case DATA_PAGE -> {
        DataPageHeader page = header.dataPageHeader();
        try (DataInputStream in = unpacked(codec, raw, size)) {
          byte[] repeats = held(in, column.maxRepetitionLevel() == 0 ? 0 : readLength(in));
          byte[] levels = held(in, column.maxDefinitionLevel() == 0 ? 0 : readLength(in));
          readValues(page.numValues(), repeats, levels, page.encoding(), in, size);
        }
      }
      case DATA_PAGE_V2 -> {
        DataPageHeaderV2 page = header.dataPageHeaderV2();
        byte[] repeats = held(raw, page.repetitionLevelsByteLength());
        byte[] levels = held(raw, page.definitionLevelsByteLength());
        int rest = size - repeats.length - levels.length;
        try (DataInputStream in =
            unpacked(
                page.isCompressed() && rest > 0 ? codec : CompressionCodec.UNCOMPRESSED,
                raw,
                rest)) {
          readValues(page.numValues(), repeats, levels, page.encoding(), in, rest);
        }
      }
      default -> {}
    }
  }

  private void readValues(
      int count,
      byte[] repeats,
      byte[] levels,
      Encoding encoding,
      DataInputStream in,
      int mostBytes)
      throws IOException {
    Levels repetition = new Levels(repeats, column.maxRepetitionLevel());
    Levels definition = new Levels(levels, column.maxDefinitionLevel());
    IORunnable next = values(count, encoding, in, mostBytes);
    for (int left = count; left > 0; left -= BATCH) {
      int size = Math.min(left, BATCH);
      texts.addPage(
          size,
          repetition.next(size),
          definition.next(size),
          column.maxDefinitionLevel(),
          _ -> Uncheck.run(next));
    }
    // The packing's own checksum comes last.
    in.transferTo(OutputStream.nullOutputStream());
  }

  /** What adds the page's next value. */
  private IORunnable values(int count, Encoding encoding, DataInputStream in, int mostBytes)
      throws IOException {
    if (encoding == Encoding.PLAIN) {
      return () -> add(in, width < 0 ? readLength(in) : width);
    }
    // Neither an index nor a length takes more, and the last block of them may be padded.
    int most = (int) Math.min(mostBytes, 5L * count + (1 << 16));
    requireRoom(most);
    byte[] head = new byte[most];
    int length = in.readNBytes(head, 0, most);
    if (length == 0) {
      return () -> {
        throw new IOException("a page lacks its values");
      };
    }
    if (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY) {
      return valuesAfterLengths(count, head, length, in);
    }
    RleBitPackingHybridDecoder indices =
        new RleBitPackingHybridDecoder(head, 1, length - 1, head[0]);
    int[] index = new int[1];
    return () -> {
      indices.readInts(index, 0, 1);
      ByteBuffer entry = dictionary.entry(index[0]);
      add(new DataInputStream(new ByteBufferBackedInputStream(entry)), entry.remaining());
    };
  }

  private IORunnable valuesAfterLengths(int count, byte[] head, int length, InputStream rest) {
    // Only a pass over the lengths finds their end. Their count is the third number of their
    // header.
    ByteReader header = new ByteReader(head);
    header.readVar();
    header.readVar();
    DeltaBinaryPackedDecoder pass = new DeltaBinaryPackedDecoder(head, 0, length);
    for (long left = Math.min(count, header.readVar()); left > 0; left--) {
      pass.readInt();
    }
    DataInputStream in =
        new DataInputStream(
            new SequenceInputStream(
                new ByteArrayInputStream(head, pass.getPos(), length - pass.getPos()),
                CloseShieldInputStream.wrap(rest)));
    DeltaBinaryPackedDecoder lengths = new DeltaBinaryPackedDecoder(head, 0, length);
    return () -> add(in, lengths.readInt());
  }

  private void add(DataInputStream in, int length) throws IOException {
    if (length > InputLimits.RECORD_BYTES) {
      in.skipNBytes(length);
      throw BadRecord.tooLarge();
    }
    if (length > value.capacity()) {
      value = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }
    in.readFully(value.array(), 0, length);
    switch (column.type()) {
      case INT32 -> texts.addInt(value.getInt(0));
      case INT64 -> texts.addLong(value.getLong(0));
      case FLOAT -> texts.addFloating(value.getFloat(0));
      case DOUBLE -> texts.addFloating(value.getDouble(0));
      default -> texts.addBinary(value.array(), 0, length);
    }
  }

  private byte[] held(DataInputStream in, int length) throws IOException {
    requireRoom(length);
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private void requireRoom(int bytes) {
    pageBytes += bytes;
    if (dictionaryBytes + pageBytes > heap) {
      throw new BadRecord(
          "a page has too many values for this node; give the nodes more memory, or write the file with smaller row groups");
    }
  }

  private static int readLength(DataInputStream in) throws IOException {
    return Integer.reverseBytes(in.readInt());
  }

  private static DataInputStream unpacked(CompressionCodec codec, InputStream raw, int size)
      throws IOException {
    InputStream in =
        switch (codec) {
          case SNAPPY -> new SnappyCompressorInputStream(raw, SNAPPY_WINDOW);
          case LZ4_RAW -> new BlockLZ4CompressorInputStream(raw);
          case GZIP -> Packing.GZIP.unpack(raw);
          case ZSTD -> Packing.ZSTANDARD.unpack(raw);
          case BROTLI -> {
            Brotli4jLoader.ensureAvailability();
            yield new BrotliInputStream(raw);
          }
          default -> raw;
        };
    return new DataInputStream(
        new BufferedInputStream(
            BoundedInputStream.builder().setInputStream(in).setMaxCount(size + 1L).get(), 1 << 16));
  }

  @Override
  public void close() throws IOException {
    dictionary.close();
  }

  /** The levels of a page, a batch at a time. */
  private static final class Levels {
    private final @Nullable RleBitPackingHybridDecoder decoder;
    private final int[] batch = new int[BATCH];

    Levels(byte[] packed, int most) {
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros(most);
      decoder = most == 0 ? null : new RleBitPackingHybridDecoder(packed, bits);
    }

    int @Nullable [] next(int size) {
      if (decoder == null) {
        return null;
      }
      decoder.readInts(batch, 0, size);
      return batch;
    }
  }
}

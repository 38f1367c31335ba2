package org.evenmatch.format.parquet;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.aayushatharva.brotli4j.decoder.BrotliInputStream;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.BoundedInputStream;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.input.Packing;
import org.evenmatch.format.parquet.HardwoodInternals.Runs;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the pages of a column chunk a value at a time, for pages that are too large for the heap.
 * Only their levels, indices, lengths and encoded numbers are held, still packed.
 */
final class StreamedPages implements Closeable {
  private static final int BATCH = 4096;
  private static final int SNAPPY_WINDOW = 1 << 20;

  private final ColumnSchema column;
  private final CompressionCodec codec;
  private final ParquetTexts texts;
  private final long heap;

  private final SpooledDictionary dictionary;
  private final StreamedValues values;
  private long dictionaryBytes;
  private long pageBytes;

  /** Holds about so many bytes at most, and its dictionary in the folder. */
  StreamedPages(
      ColumnSchema column, CompressionCodec codec, ParquetTexts texts, long heap, Path tempDir) {
    this.column = column;
    this.codec = codec;
    this.texts = texts;
    this.heap = Math.max(heap, 1 << 20);
    dictionary = new SpooledDictionary(tempDir);
    values = new StreamedValues(column, texts, dictionary, this::requireRoom);
  }

  /** False for the bit-packed levels of the format's first years. */
  static boolean canRead(ColumnSchema column, ParquetPage page) {
    return !(page.levels() instanceof ParquetPage.Packed levels)
        || ((column.maxDefinitionLevel() == 0 || levels.definition() == Encoding.RLE)
            && (column.maxRepetitionLevel() == 0 || levels.repetition() == Encoding.RLE));
  }

  /** Takes the chunk's next page. */
  void read(ParquetPage page) throws IOException {
    DataInputStream raw = page.open();
    int size = page.unpackedBytes();
    pageBytes = 0;
    if (page.type() == PageType.DICTIONARY_PAGE) {
      try (DataInputStream in = unpacked(codec, raw, size)) {
        dictionaryBytes = (long) Integer.BYTES * page.values();
        requireRoom(0);
        dictionary.fill(in, page.values(), values.width());
      }
    } else if (page.levels() instanceof ParquetPage.Packed) {
      try (DataInputStream in = unpacked(codec, raw, size)) {
        byte[] repeats =
            held(in, column.maxRepetitionLevel() == 0 ? 0 : StreamedValues.readLength(in));
        byte[] levels =
            held(in, column.maxDefinitionLevel() == 0 ? 0 : StreamedValues.readLength(in));
        readValues(page.values(), repeats, levels, page.encoding(), in, size);
      }
    } else if (page.levels() instanceof ParquetPage.Apart apart) {
      byte[] repeats = held(raw, apart.repetitionBytes());
      byte[] levels = held(raw, apart.definitionBytes());
      int rest = size - repeats.length - levels.length;
      try (DataInputStream in =
          unpacked(
              apart.valuesPacked() && rest > 0 ? codec : CompressionCodec.UNCOMPRESSED,
              raw,
              rest)) {
        readValues(page.values(), repeats, levels, page.encoding(), in, rest);
      }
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
    IORunnable next = values.of(count, encoding, in, mostBytes);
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

  private static DataInputStream unpacked(CompressionCodec codec, DataInputStream raw, int size)
      throws IOException {
    InputStream in =
        switch (codec) {
          case SNAPPY -> new SnappyCompressorInputStream(raw, SNAPPY_WINDOW);
          case LZ4_RAW -> new BlockLZ4CompressorInputStream(raw);
          case LZ4 -> HadoopLz4Stream.open(raw, size);
          case LZO -> throw new IOException("the LZO codec is not supported");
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
    private final @Nullable Runs decoder;
    private final int[] batch = new int[BATCH];

    Levels(byte[] packed, int most) {
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros(most);
      decoder = most == 0 ? null : new Runs(packed, 0, packed.length, bits);
    }

    int @Nullable [] next(int size) {
      if (decoder == null) {
        return null;
      }
      decoder.next(batch, size);
      return batch;
    }
  }
}

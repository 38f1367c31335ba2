package org.evenmatch.table;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Function;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A stored Zstandard dictionary, with which small pages compress as well as large ones.
 *
 * @param hash of its bytes, under which a process keeps it prepared
 */
public record PageDictionary(FileRef file, long hash) {
  private static final int BYTES = 64 << 10;

  /** Level 1 stores up to 6% more. See journal/cost-of-the-first-night.md. */
  private static final int LEVEL = 2;

  /** With less to learn from, a dictionary takes more bytes than it saves. */
  private static final int LEAST_SAMPLE_BYTES = 4 * BYTES;

  private static final int KEPT = 16;
  private static final Map<Long, Prepared> PREPARED =
      Collections.synchronizedMap(
          new LinkedHashMap<>(KEPT, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Long, Prepared> eldest) {
              return size() > KEPT;
            }
          });

  private static final int CONTEXTS = Runtime.getRuntime().availableProcessors();
  private static final Queue<ZstdCompressCtx> PACKERS = new ArrayBlockingQueue<>(CONTEXTS);
  private static final Queue<ZstdDecompressCtx> UNPACKERS = new ArrayBlockingQueue<>(CONTEXTS);

  /** The library frees both once nothing refers to them. */
  private record Prepared(ZstdDictCompress packing, ZstdDictDecompress unpacking) {}

  static @Nullable PageDictionary train(FileSink sink, List<byte[]> samples) {
    if (samples.stream().mapToLong(sample -> sample.length).sum() < LEAST_SAMPLE_BYTES) {
      return null;
    }
    byte[] room = new byte[BYTES];
    long size =
        samples.size() > 10 ? Zstd.trainFromBuffer(samples.toArray(byte[][]::new), room) : 0;
    if (size == 0 || Zstd.isError(size)) {
      return null;
    }
    byte[] words = Arrays.copyOf(room, (int) size);
    return new PageDictionary(sink.save(words, words.length), ByteSlice.of(words).hash());
  }

  /** Compresses pages. */
  Function<ByteWriter, byte[]> packer(FileSource files) {
    ZstdDictCompress words = prepared(files).packing();
    return page -> {
      ZstdCompressCtx kept = PACKERS.poll();
      ZstdCompressCtx context = kept != null ? kept : new ZstdCompressCtx();
      byte[] room = new byte[(int) Zstd.compressBound(page.size())];
      int size =
          context
              .setDictID(false)
              .loadDict(words)
              .compressByteArray(room, 0, room.length, page.array(), 0, page.size());
      if (!PACKERS.offer(context)) {
        context.close();
      }
      return Arrays.copyOf(room, size);
    };
  }

  byte[] unpack(FileSource files, byte[] frames, int offset, int length) {
    ZstdDictDecompress words = prepared(files).unpacking();
    ZstdDecompressCtx kept = UNPACKERS.poll();
    ZstdDecompressCtx context = kept != null ? kept : new ZstdDecompressCtx();
    byte[] page = new byte[Compression.contentSize(frames, offset, length)];
    context.loadDict(words).decompressByteArray(page, 0, page.length, frames, offset, length);
    if (!UNPACKERS.offer(context)) {
      context.close();
    }
    return page;
  }

  private Prepared prepared(FileSource files) {
    Prepared prepared = PREPARED.get(hash);
    if (prepared == null) {
      byte[] words = files.read(file);
      prepared = new Prepared(new ZstdDictCompress(words, LEVEL), new ZstdDictDecompress(words));
      PREPARED.put(hash, prepared);
    }
    return prepared;
  }
}

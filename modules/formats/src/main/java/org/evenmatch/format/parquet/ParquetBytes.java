package org.evenmatch.format.parquet;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The bytes of a Parquet file: in an array, or on the disk and mapped only while they are in use.
 */
sealed interface ParquetBytes extends Closeable {
  long size();

  /** A view that lasts as long as the arena. */
  MemorySegment view(long offset, long length, Arena arena) throws IOException;

  static ParquetBytes of(byte[] bytes) {
    return new InHeap(MemorySegment.ofArray(bytes));
  }

  static ParquetBytes of(Path file) throws IOException {
    long size = Files.size(file);
    return new OnDisk(FileChannel.open(file), size);
  }

  record InHeap(MemorySegment all) implements ParquetBytes {
    @Override
    public long size() {
      return all.byteSize();
    }

    @Override
    public MemorySegment view(long offset, long length, Arena arena) {
      return all.asSlice(offset, length);
    }

    @Override
    public void close() {}
  }

  record OnDisk(FileChannel channel, long size) implements ParquetBytes {
    @Override
    public MemorySegment view(long offset, long length, Arena arena) throws IOException {
      return channel.map(MapMode.READ_ONLY, offset, length, arena);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}

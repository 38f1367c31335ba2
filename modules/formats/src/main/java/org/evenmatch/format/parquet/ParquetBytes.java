package org.evenmatch.format.parquet;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.evenmatch.base.TemporaryFile;

/**
 * The bytes of a Parquet file: in an array, or on the disk and mapped only while they are in use.
 */
sealed interface ParquetBytes {
  /** What came from these views counts only once they have been closed without a failure. */
  interface Views extends AutoCloseable {
    MemorySegment of(long offset, long length);

    @Override
    default void close() {}
  }

  long size();

  /** Views that last as long as the arena. */
  Views views(Arena arena);

  static ParquetBytes of(byte[] bytes) {
    return new InHeap(MemorySegment.ofArray(bytes));
  }

  static ParquetBytes of(TemporaryFile file) {
    return new OnDisk(file);
  }

  record InHeap(MemorySegment all) implements ParquetBytes {
    @Override
    public long size() {
      return all.byteSize();
    }

    @Override
    public Views views(Arena arena) {
      return all::asSlice;
    }
  }

  record OnDisk(TemporaryFile file) implements ParquetBytes {
    @Override
    public long size() {
      return file.size();
    }

    @Override
    public Views views(Arena arena) {
      TemporaryFile.Mappings mappings = file.mappings(arena);
      return new Views() {
        @Override
        public MemorySegment of(long offset, long length) {
          return mappings.view(offset, length);
        }

        @Override
        public void close() {
          mappings.close();
        }
      };
    }
  }
}

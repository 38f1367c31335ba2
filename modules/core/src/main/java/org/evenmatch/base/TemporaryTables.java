package org.evenmatch.base;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Room for tables outside the heap, which last until it is closed. Beyond the first bytes they are
 * mappings of a {@link TemporaryFile}, so the system keeps as much in memory as it has room for.
 */
public final class TemporaryTables implements AutoCloseable {
  private static final int SLAB_BYTES = 64 << 20;

  private final Path folder;
  private final long memoryBytes;
  private final TemporaryFile file;
  private @Nullable Arena arena;
  private MemorySegment slab = MemorySegment.NULL;
  private long size;

  /** So many first bytes need no file. */
  public TemporaryTables(Path folder, long memoryBytes) {
    this.folder = folder;
    this.memoryBytes = memoryBytes;
    file = TemporaryFile.aboveReserve(folder);
  }

  /** A table of at least so many bytes, all zero. */
  @SuppressWarnings("MustBeClosedChecker") // This object closes it.
  public synchronized CheckedTable allocate(long bytes) {
    arena = arena == null ? Arena.ofShared() : arena;
    long lines = Math.ceilDiv(bytes, CheckedTable.LINE_BYTES);
    long length = lines * CheckedTable.LINE_BYTES;
    if (slab.byteSize() < length) {
      // A process may have only some 65,000 mappings.
      long more = Math.max(length, Math.min(size / 8, SLAB_BYTES) & -CheckedTable.LINE_BYTES);
      size += more;
      slab = size <= memoryBytes ? arena.allocate(more, Long.BYTES) : file.mapZeros(more, arena);
    }
    MemorySegment words = slab.asSlice(0, length);
    slab = slab.asSlice(length);
    return new CheckedTable(words, arena.allocate(lines * Integer.BYTES, Integer.BYTES), folder);
  }

  @Override
  public synchronized void close() {
    try (file;
        var _ = arena) {
      arena = null;
    }
  }
}

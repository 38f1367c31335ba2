package org.evenmatch.dataset.index;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.base.TemporaryTables;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/** Room for one batch's sorted runs and tables: in memory while small, then in temporary files. */
public final class RunSpool implements FileSink, FileSource, AutoCloseable {
  private static final int MEMORY_BYTES = 1 << 20;

  private final long memoryBytes;
  private final Map<String, byte[]> inMemory = new ConcurrentHashMap<>();
  private final AtomicLong size = new AtomicLong();
  private final TemporaryFile runs;
  private final TemporaryTables tables;

  public RunSpool(Path folder) {
    this(folder, MEMORY_BYTES);
  }

  private RunSpool(Path folder, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    runs = TemporaryFile.aboveReserve(folder);
    tables = new TemporaryTables(folder, memoryBytes);
  }

  /** A spool that never uses a file. */
  public static RunSpool inMemory() {
    return new RunSpool(Path.of(""), Long.MAX_VALUE);
  }

  /** A run's name is its position, and the file's positions follow those of the memory. */
  @Override
  public FileRef save(byte[] content, int length) {
    long start = size.getAndAdd(length);
    if (start + length >= memoryBytes) {
      start = memoryBytes + runs.append(content, 0, length);
    } else if (length > 0) {
      inMemory.put(Long.toString(start), Arrays.copyOf(content, length));
    }
    return new FileRef(Long.toString(start), length, List.of());
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    if (length == 0) {
      return new byte[0];
    }
    byte[] held = inMemory.get(file.name());
    return held == null
        ? runs.read(Long.parseLong(file.name()) - memoryBytes + offset, length)
        : Arrays.copyOfRange(held, offset, offset + length);
  }

  /** A table of zeros outside the heap, which lasts until the spool is closed. */
  public CheckedTable allocate(long bytes) {
    return tables.allocate(bytes);
  }

  @Override
  public void close() {
    try (tables) {
      runs.close();
    }
  }
}

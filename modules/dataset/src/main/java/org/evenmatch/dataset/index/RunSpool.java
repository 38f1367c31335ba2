package org.evenmatch.dataset.index;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.NamelessFile;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Room for one batch's sorted runs and tables: in memory while small, then in one temporary file.
 */
public final class RunSpool implements FileSink, FileSource, AutoCloseable {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int SLAB_BYTES = 64 << 20;

  private final Path folder;
  private final long memoryBytes;
  private final Map<String, byte[]> inMemory = new ConcurrentHashMap<>();
  private @Nullable FileChannel channel;
  private @Nullable Arena arena;
  private MemorySegment slab = MemorySegment.NULL;
  private long size;

  public RunSpool(Path folder) {
    this(folder, MEMORY_BYTES);
  }

  private RunSpool(Path folder, long memoryBytes) {
    this.folder = folder;
    this.memoryBytes = memoryBytes;
  }

  /** A spool that never uses a file. */
  public static RunSpool inMemory() {
    return new RunSpool(Path.of(""), Long.MAX_VALUE);
  }

  @Override
  public FileRef save(byte[] content, int length) {
    long start = reserve(length);
    FileRef file = new FileRef(Long.toString(start), length, List.of());
    if (start + length <= memoryBytes) {
      inMemory.put(file.name(), Arrays.copyOf(content, length));
    } else {
      write(content, length, start);
    }
    return file;
  }

  private void write(byte[] content, int length, long start) {
    try {
      DiskSpace.of(folder).require(length);
      ByteBuffer bytes = ByteBuffer.wrap(content, 0, length);
      while (bytes.hasRemaining()) {
        channel().write(bytes, start + bytes.position());
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    byte[] held = inMemory.get(file.name());
    if (held != null) {
      return Arrays.copyOfRange(held, offset, offset + length);
    }
    try {
      long start = Long.parseLong(file.name()) + offset;
      ByteBuffer bytes = ByteBuffer.allocate(length);
      while (bytes.hasRemaining()) {
        if (channel().read(bytes, start + bytes.position()) < 0) {
          throw new IOException("it ends early");
        }
      }
      return bytes.array();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /**
   * Zeroed memory outside the heap, which lasts until the spool is closed. Beyond the first bytes
   * it is a mapping of the file, so the system keeps as much of it in memory as it has room for.
   */
  @SuppressWarnings("MustBeClosedChecker") // The spool closes it.
  public synchronized MemorySegment allocate(long bytes) {
    arena = arena == null ? Arena.ofShared() : arena;
    if (slab.byteSize() < bytes) {
      // A process may have only some 65,000 mappings.
      long length = Math.max(bytes, Math.min(size / 8, SLAB_BYTES));
      long start = reserve(length);
      slab = start + length <= memoryBytes ? arena.allocate(length) : map(start, length, arena);
    }
    MemorySegment taken = slab.asSlice(0, bytes);
    slab = slab.asSlice(bytes);
    return taken;
  }

  /** Writes the zeros first, as a mapping has no good way to report a full disk. */
  private MemorySegment map(long start, long length, Arena owner) {
    byte[] zeros = new byte[(int) Math.min(length, MEMORY_BYTES)];
    for (long at = 0; at < length; at += zeros.length) {
      write(zeros, (int) Math.min(zeros.length, length - at), start + at);
    }
    try {
      return channel().map(FileChannel.MapMode.READ_WRITE, start, length, owner);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void close() {
    try (var _ = arena) {
      arena = null;
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private synchronized long reserve(long length) {
    size += length;
    return size - length;
  }

  private synchronized FileChannel channel() throws IOException {
    if (channel == null) {
      channel = NamelessFile.in(folder);
    }
    return channel;
  }

  private Failure failure(IOException cause) {
    return new Failure(
        Failure.Kind.NOT_NOW,
        "cannot use a temporary file in " + folder + ": " + cause.getMessage(),
        cause);
  }
}

package org.evenmatch.dataset;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Scratch files for one batch's sorted runs: in memory while small, then in one temporary file. */
final class RunSpool implements FileSink, FileSource, AutoCloseable {
  private static final int MEMORY_BYTES = 1 << 20;

  private final Path folder;
  private final long memoryBytes;
  private final Map<String, byte[]> inMemory = new ConcurrentHashMap<>();
  private @Nullable FileChannel channel;
  private long size;

  RunSpool(Path folder) {
    this(folder, MEMORY_BYTES);
  }

  private RunSpool(Path folder, long memoryBytes) {
    this.folder = folder;
    this.memoryBytes = memoryBytes;
  }

  /** A spool that never uses a file. */
  static RunSpool inMemory() {
    return new RunSpool(Path.of(""), Long.MAX_VALUE);
  }

  @Override
  public FileRef save(byte[] content, int length) {
    long start = reserve(length);
    FileRef file = new FileRef(Long.toString(start), length, List.of());
    if (start + length <= memoryBytes) {
      inMemory.put(file.name(), Arrays.copyOf(content, length));
      return file;
    }
    try {
      DiskSpace.of(folder).require(length);
      ByteBuffer bytes = ByteBuffer.wrap(content, 0, length);
      while (bytes.hasRemaining()) {
        channel().write(bytes, start + bytes.position());
      }
      return file;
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

  @Override
  public synchronized void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private synchronized long reserve(int length) {
    size += length;
    return size - length;
  }

  private synchronized FileChannel channel() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile(folder, "index", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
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

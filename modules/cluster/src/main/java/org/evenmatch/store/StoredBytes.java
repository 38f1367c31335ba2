package org.evenmatch.store;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.membership.PendingRead;

/** An open file, for the thread that opened it. */
class StoredBytes implements Closeable {
  /** A way to open a file. */
  interface Opener {
    StoredBytes open(Path file) throws IOException;
  }

  final FileChannel channel;
  private final Path file;

  private StoredBytes(Path file, OpenOption... options) throws IOException {
    this.file = file;
    try (var _ = PendingRead.begin(file)) {
      channel = FileChannel.open(file, options);
    }
  }

  static StoredBytes cached(Path file) throws IOException {
    return new StoredBytes(file);
  }

  /**
   * For the files of one folder. It reads the disk itself, as a good copy in the page cache would
   * hide a bad one there. Some file systems, such as those in memory, have no such reads.
   */
  static Opener uncached(int windowBytes) {
    // The JDK reads the table of mounts to tell this, which takes longer than a small file does.
    AtomicInteger block = new AtomicInteger();
    return file -> {
      try {
        if (block.get() == 0) {
          block.set(Math.toIntExact(Files.getFileStore(file).getBlockSize()));
        }
        return new Direct(file, block.get(), windowBytes);
      } catch (NoSuchFileException e) {
        throw e;
      } catch (IOException | UnsupportedOperationException e) {
        return cached(file);
      }
    };
  }

  /** By name, as the compiler warns of this class although the JDK exports it. */
  static OpenOption direct() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException(e);
    }
  }

  final long size() throws IOException {
    return channel.size();
  }

  /** Fills a buffer as far as the file goes, and flips it. */
  final ByteBuffer readAt(long position, ByteBuffer buffer) throws IOException {
    try (var _ = PendingRead.begin(file)) {
      int count = 0;
      while (buffer.hasRemaining() && count >= 0) {
        count = read(buffer, position + buffer.position());
      }
    }
    return buffer.flip();
  }

  int read(ByteBuffer buffer, long position) throws IOException {
    return channel.read(buffer, position);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Direct reads take only whole blocks, into aligned memory. */
  private static final class Direct extends StoredBytes {
    private final Arena arena = Arena.ofConfined();
    private final int block;
    private final int windowBytes;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long start;

    Direct(Path file, int block, int windowBytes) throws IOException {
      super(file, StandardOpenOption.READ, direct());
      this.windowBytes = windowBytes;
      this.block = block;
    }

    @Override
    int read(ByteBuffer buffer, long position) throws IOException {
      if (window.capacity() == 0) {
        long blocks = Math.ceilDiv(Math.clamp(size(), 1, windowBytes), block);
        window = arena.allocate(blocks * block, block).asByteBuffer().limit(0);
      }
      if (position < start || position >= start + window.limit()) {
        start = position - position % block;
        channel.read(window.clear(), start);
        window.flip();
      }
      int from = (int) (position - start);
      int count = Math.min(buffer.remaining(), window.limit() - from);
      if (count <= 0) {
        return -1;
      }
      buffer.put(window.slice(from, count));
      return count;
    }

    @Override
    public void close() throws IOException {
      try (arena) {
        super.close();
      }
    }
  }
}

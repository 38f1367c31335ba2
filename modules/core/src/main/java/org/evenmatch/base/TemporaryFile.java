package org.evenmatch.base;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are appended and read back, in a private file that goes when it is closed or the
 * process is killed. Each block's checksum stays on the heap, and every read checks it. Any thread
 * may append or read.
 *
 * <p>Its failures are never an {@link IOException}, which a parser would blame on its input.
 */
public final class TemporaryFile implements AutoCloseable {
  private static final int BLOCK_BYTES = 8 << 10;

  /** The JDK copies each call's bytes through as much native memory, and keeps that. */
  private static final int CALL_BYTES = 256 << 10;

  private static final int BUFFER_BYTES = 64 << 10;

  /** A call failed, or gave other bytes than were written. */
  public static final class Fault extends Failure {
    Fault(Path folder, IOException cause) {
      super(
          DiskSpace.ranOut(cause) ? Kind.DISK_FULL : Kind.NOT_NOW,
          "cannot use a temporary file in %s: %s"
              .formatted(folder, Objects.requireNonNullElse(cause.getMessage(), cause.toString())),
          cause);
    }

    static Fault ofMismatch(Path folder) {
      return new Fault(folder, new IOException("the disk gave other bytes than were written"));
    }
  }

  /** What has been appended. The sums are those of the whole blocks, and of the rest. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Content(long size, byte[] head, int[] sums, int sumOfRest) {}

  private static final ThreadLocal<AtomicLong> ON_DISK = ThreadLocal.withInitial(AtomicLong::new);

  private final AtomicLong ofMaker = ON_DISK.get();
  private long counted;
  private final Path folder;
  private final int heapBytes;
  private final boolean sparesReserve;
  private final CRC32C rest = new CRC32C();
  private volatile Content content = new Content(0, new byte[0], new int[0], 0);
  private volatile @Nullable FileChannel channel;
  private boolean closed;

  private TemporaryFile(Path folder, int heapBytes, boolean sparesReserve) {
    this.folder = folder;
    this.heapBytes = heapBytes;
    this.sparesReserve = sparesReserve;
  }

  /** One that leaves the disk's {@linkplain DiskSpace reserve} free. */
  public static TemporaryFile aboveReserve(Path folder) {
    return new TemporaryFile(folder, 0, true);
  }

  /** One that may fill the disk. So many first bytes stay on the heap. */
  public static TemporaryFile in(Path folder, int heapBytes) {
    return new TemporaryFile(folder, heapBytes, false);
  }

  /** The same in {@code java.io.tmpdir}. */
  public static TemporaryFile ofClient(int heapBytes) {
    return in(Path.of(System.getProperty("java.io.tmpdir")), heapBytes);
  }

  /** The bytes on disk of the open files that this thread has made. */
  public static long bytesOfThisThread() {
    return ON_DISK.get().get();
  }

  public long size() {
    return content.size;
  }

  /** Returns the position of the bytes. */
  public synchronized long append(byte[] bytes, int from, int length) {
    Objects.checkFromIndexSize(from, length, bytes.length);
    long start = size();
    int held = Math.clamp(heapBytes - start, 0, length);
    if (held > 0) {
      byte[] head = content.head;
      if (start + held > head.length) {
        head = Arrays.copyOf(head, Math.clamp(2L * head.length, (int) start + held, heapBytes));
      }
      System.arraycopy(bytes, from, head, (int) start, held);
      content = new Content(start + held, head, content.sums, 0);
    }
    if (held < length) {
      write(bytes, from + held, from + length);
    }
    return start;
  }

  private void write(byte[] bytes, int from, int to) {
    long start = size() - heapBytes;
    try {
      FileChannel file = channel();
      if (sparesReserve) {
        DiskSpace.of(folder).require(to - from);
      }
      for (int at = from; at < to; ) {
        ByteBuffer part = ByteBuffer.wrap(bytes, at, Math.min(to - at, CALL_BYTES));
        at += file.write(part, start + (at - from));
      }
    } catch (IOException e) {
      throw new Fault(folder, e);
    }
    long grown = Math.max(0, start + (to - from) - counted);
    counted += grown;
    ofMaker.addAndGet(grown);
    int[] sums = content.sums;
    int blocks = Math.toIntExact((start + (to - from)) / BLOCK_BYTES);
    if (blocks > sums.length) {
      sums = Arrays.copyOf(sums, Math.max(blocks, sums.length + sums.length / 2));
    }
    for (int at = from; at < to; ) {
      long position = start + (at - from);
      int room = BLOCK_BYTES - (int) (position % BLOCK_BYTES);
      int count = Math.min(to - at, room);
      rest.update(bytes, at, count);
      at += count;
      if (count == room) {
        sums[(int) (position / BLOCK_BYTES)] = (int) rest.getValue();
        rest.reset();
      }
    }
    content = new Content(size() + (to - from), content.head, sums, (int) rest.getValue());
  }

  /** Appends the rest of a stream. An {@link IOException} is that stream's. */
  public void appendAll(InputStream in) throws IOException {
    byte[] buffer = new byte[CALL_BYTES];
    for (int length; (length = in.readNBytes(buffer, 0, buffer.length)) > 0; ) {
      append(buffer, 0, length);
    }
  }

  /** A stream that appends, without a buffer. Closing it does nothing. */
  public OutputStream output() {
    return new OutputStream() {
      @Override
      public void write(int value) {
        append(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int from, int length) {
        append(bytes, from, length);
      }
    };
  }

  /** Starts again from no bytes. Nobody may be reading. */
  public synchronized void clear() {
    rest.reset();
    content = new Content(0, content.head, content.sums, 0);
  }

  public byte[] read(long position, int length) {
    Objects.checkFromIndexSize(position, length, size());
    byte[] bytes = new byte[length];
    read(position, bytes, 0, length);
    return bytes;
  }

  public void read(long position, byte[] into, int from, int length) {
    Content known = content;
    Objects.checkFromIndexSize(position, length, known.size);
    int done = Math.clamp(heapBytes - position, 0, length);
    if (done > 0) {
      System.arraycopy(known.head, (int) position, into, from, done);
    }
    while (done < length) {
      long at = position + done - heapBytes;
      int skipped = (int) (at % BLOCK_BYTES);
      int count = Math.min(length - done, CALL_BYTES) / BLOCK_BYTES * BLOCK_BYTES;
      if (skipped == 0 && count > 0) {
        readBlocks(known, at, into, from + done, count);
      } else {
        long start = at - skipped;
        byte[] block = new byte[(int) Math.min(BLOCK_BYTES, known.size - heapBytes - start)];
        readBlocks(known, start, block, 0, block.length);
        count = Math.min(length - done, block.length - skipped);
        System.arraycopy(block, skipped, into, from + done, count);
      }
      done += count;
    }
  }

  private void readBlocks(Content known, long start, byte[] into, int from, int length) {
    try {
      for (ByteBuffer left = ByteBuffer.wrap(into, from, length); left.hasRemaining(); ) {
        if (channel().read(left, start + (left.position() - from)) < 0) {
          throw new EOFException("it ends early");
        }
      }
    } catch (IOException e) {
      throw new Fault(folder, e);
    }
    CRC32C sum = new CRC32C();
    for (int at = 0; at < length; at += BLOCK_BYTES) {
      int count = Math.min(BLOCK_BYTES, length - at);
      sum.reset();
      sum.update(into, from + at, count);
      int expected =
          count < BLOCK_BYTES ? known.sumOfRest : known.sums[(int) ((start + at) / BLOCK_BYTES)];
      if ((int) sum.getValue() != expected) {
        throw Fault.ofMismatch(folder);
      }
    }
  }

  /** All bytes so far. */
  public InputStream open() {
    return open(0, size());
  }

  /** Some bytes, with a buffer. Closing the stream leaves the file open. */
  public InputStream open(long start, long length) {
    return new BufferedInputStream(
        new Range(start, start + length), Math.clamp(length, 1, BUFFER_BYTES));
  }

  /** Views that last as long as the arena. The file must have no bytes on the heap. */
  public Mappings mappings(Arena arena) {
    return new Mappings(arena);
  }

  /**
   * Appends zeros, and maps them for a {@link CheckedTable}, which has checksums of its own. They
   * are written first, as a mapping has no good way to report a full disk.
   */
  synchronized MemorySegment mapZeros(long length, Arena arena) {
    long start = size();
    byte[] zeros = new byte[(int) Math.min(length, CALL_BYTES)];
    for (long at = 0; at < length; at += zeros.length) {
      append(zeros, 0, (int) Math.min(zeros.length, length - at));
    }
    return map(MapMode.READ_WRITE, start, length, arena);
  }

  private MemorySegment map(MapMode mode, long start, long length, Arena arena) {
    try {
      return channel().map(mode, start, length, arena);
    } catch (IOException e) {
      throw new Fault(folder, e);
    }
  }

  private FileChannel channel() throws IOException {
    FileChannel open = channel;
    return open == null ? create() : open;
  }

  private synchronized FileChannel create() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile(SyncedFiles.restoreFolder(folder), "evenmatch-", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return channel;
  }

  @Override
  public synchronized void close() {
    closed = true;
    ofMaker.addAndGet(-counted);
    counted = 0;
    try (var _ = channel) {
      channel = null;
    } catch (IOException _) {
      // Whatever was read has been checked, and nothing more will be.
    }
  }

  /**
   * Views of the file. The system may read a mapped page again at any time, so each view is checked
   * when it is made and once more on closing. Nothing that came from one may count before that.
   */
  public final class Mappings implements AutoCloseable {
    private final Arena arena;
    private final List<Runnable> checks = new ArrayList<>();

    private Mappings(Arena arena) {
      this.arena = arena;
    }

    public synchronized MemorySegment view(long start, long length) {
      Objects.checkFromIndexSize(start, length, heapBytes == 0 ? size() : 0);
      check(start, start + length);
      checks.add(() -> check(start, start + length));
      return map(MapMode.READ_ONLY, start, length, arena);
    }

    /** By calls, which share their pages with the mapping and can report an error. */
    private void check(long start, long end) {
      long first = start - start % BLOCK_BYTES;
      byte[] buffer = new byte[(int) Math.min(end - first, BUFFER_BYTES)];
      for (long at = first; at < end; at += buffer.length) {
        read(at, buffer, 0, (int) Math.min(buffer.length, end - at));
      }
    }

    @Override
    public synchronized void close() {
      checks.forEach(Runnable::run);
    }
  }

  private final class Range extends InputStream {
    private final long end;
    private long at;

    Range(long start, long end) {
      this.end = end;
      at = start;
    }

    @Override
    public int read() {
      return at == end ? -1 : Byte.toUnsignedInt(TemporaryFile.this.read(at++, 1)[0]);
    }

    @Override
    public int read(byte[] into, int from, int most) {
      if (at == end) {
        return -1;
      }
      int count = (int) Math.min(most, end - at);
      // The next read would fetch a block that is cut here again.
      int cut = at + count == end ? 0 : Math.floorMod(at + count - heapBytes, BLOCK_BYTES);
      count -= cut < count ? cut : 0;
      TemporaryFile.this.read(at, into, from, count);
      at += count;
      return count;
    }

    @Override
    public int available() {
      return Math.clamp(end - at, 0, Integer.MAX_VALUE);
    }
  }
}

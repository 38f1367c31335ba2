package org.evenmatch.serve;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.base.NamelessFile;
import org.jspecify.annotations.Nullable;

/** Bytes that are written once, and then read by any thread. All but the first lie in a file. */
final class Spool implements AutoCloseable {
  private static final int HEAP_BYTES = 256 << 10;

  /** What all files may take together. Slow callers keep theirs for long. */
  private static final long MOST_FILE_BYTES = 4L << 30;

  private static final AtomicLong FILE_BYTES = new AtomicLong();

  private byte[] head = {};
  private @Nullable FileChannel rest;
  private long size;

  long size() {
    return size;
  }

  void write(byte[] bytes, int length) {
    if (rest == null && size + length <= HEAP_BYTES) {
      head = Arrays.copyOf(head, (int) size + length);
      System.arraycopy(bytes, 0, head, (int) size, length);
      size += length;
    } else {
      size += length;
      if (FILE_BYTES.addAndGet(length) > MOST_FILE_BYTES) {
        throw Failure.notNow("the records that wait for their callers fill 4 GiB");
      }
      try {
        if (rest == null) {
          rest = NamelessFile.in(Path.of(System.getProperty("java.io.tmpdir")));
        }
        for (ByteBuffer left = ByteBuffer.wrap(bytes, 0, length); left.hasRemaining(); ) {
          var _ = rest.write(left);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  InputStream read(long start, long end) {
    return new InputStream() {
      private long at = start;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int most) throws IOException {
        if (at == end) {
          return -1;
        }
        int count = (int) Math.min(most, end - at);
        if (at < head.length) {
          count = Math.min(count, head.length - (int) at);
          System.arraycopy(head, (int) at, into, offset, count);
        } else {
          count =
              Objects.requireNonNull(rest)
                  .read(ByteBuffer.wrap(into, offset, count), at - head.length);
        }
        at += count;
        return count;
      }
    };
  }

  @Override
  public void close() {
    FILE_BYTES.addAndGet(head.length - size);
    IOUtils.closeQuietly(rest);
  }
}

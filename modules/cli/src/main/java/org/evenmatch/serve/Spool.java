package org.evenmatch.serve;

import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;

/** Bytes that are written once, and then read by any thread. All but the first lie in a file. */
final class Spool implements AutoCloseable {
  private static final int HEAP_BYTES = 256 << 10;

  /** What all files may take together. Slow callers keep theirs for long. */
  private static final long MOST_FILE_BYTES = 4L << 30;

  private static final AtomicLong FILE_BYTES = new AtomicLong();

  private final TemporaryFile file = TemporaryFile.ofClient(HEAP_BYTES);
  private long counted;

  long size() {
    return file.size();
  }

  void write(byte[] bytes, int length) {
    long more = Math.max(0, size() + length - HEAP_BYTES) - counted;
    counted += more;
    if (more > 0 && FILE_BYTES.addAndGet(more) > MOST_FILE_BYTES) {
      throw Failure.notNow("the records that wait for their callers fill 4 GiB");
    }
    file.append(bytes, 0, length);
  }

  InputStream read(long start, long end) {
    return file.open(start, end - start);
  }

  @Override
  public void close() {
    FILE_BYTES.addAndGet(-counted);
    file.close();
  }
}

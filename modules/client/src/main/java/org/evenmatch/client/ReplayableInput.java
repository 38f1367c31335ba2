package org.evenmatch.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.jspecify.annotations.Nullable;

/**
 * Lets a pipe be read again by keeping what it has given in a nameless temporary file. If that
 * grows too large or finds no room, the first reading goes on and only a second one fails.
 */
final class ReplayableInput implements AutoCloseable {
  private static final long MOST_BYTES = 2L << 30;

  private final Supplier<InputStream> opener;
  private @Nullable InputStream pipe;
  private final TemporaryFile copy = TemporaryFile.ofClient(0);
  private volatile boolean whole = true;
  private volatile long taken;

  ReplayableInput(Supplier<InputStream> opener) {
    this.opener = opener;
  }

  /** Reads from the first byte. */
  InputStream replay() {
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
      }

      @Override
      public int read(byte[] bytes, int from, int length) throws IOException {
        // An earlier sender may hold the lock while it waits for the pipe.
        int count =
            position < taken
                ? readKept(position, bytes, from, length)
                : readAt(position, bytes, from, length);
        position += Math.max(0, count);
        return count;
      }
    };
  }

  private int readKept(long position, byte[] bytes, int from, int length) {
    if (!whole) {
      throw Failure.notNow("the upload broke off, and the pipe is too long to send again");
    }
    int count = (int) Math.min(length, taken - position);
    copy.read(position, bytes, from, count);
    return count;
  }

  private synchronized int readAt(long position, byte[] bytes, int from, int length)
      throws IOException {
    if (position < taken) {
      return readKept(position, bytes, from, length);
    }
    if (pipe == null) {
      pipe = opener.get();
    }
    int count = pipe.read(bytes, from, length);
    if (count > 0) {
      whole = whole && taken + count <= MOST_BYTES && keep(bytes, from, count);
      taken += count;
      if (!whole) {
        close();
      }
    }
    return count;
  }

  private boolean keep(byte[] bytes, int from, int length) {
    try {
      copy.append(bytes, from, length);
      return true;
    } catch (TemporaryFile.Fault _) {
      return false;
    }
  }

  /** Takes no lock, as a sender may still be blocked on the pipe. */
  @Override
  public void close() {
    copy.close();
  }
}

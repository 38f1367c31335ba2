package org.evenmatch.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * A lock for a handler that cannot take in or set aside its caller's bytes first. A caller that
 * falls silent keeps it only while nobody waits: a waiter interrupts the holder, which ends its
 * call.
 */
public final class TransferTurn {
  private static final Duration LOOK = Duration.ofMillis(500);

  /** Counted in looks, so that a pause of this process cuts nobody off. */
  private static final int SILENT_LOOKS = 10;

  private static final int PIECE_BYTES = 64 << 10;

  private final Semaphore free = new Semaphore(1, true);
  private @Nullable Thread transferring;
  private long transfers;

  /** The turn, until it is closed. Its holder meets the caller only through these streams. */
  public final class Held implements AutoCloseable {
    private Held() {}

    public InputStream from(InputStream caller) {
      return new BlockInputStream() {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          note(Thread.currentThread());
          try {
            return caller.read(bytes, offset, length);
          } finally {
            note(null);
          }
        }
      };
    }

    public OutputStream to(OutputStream caller) {
      return new BlockOutputStream() {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int done = 0; done < length; done += PIECE_BYTES) {
            note(Thread.currentThread());
            try {
              caller.write(bytes, offset + done, Math.min(PIECE_BYTES, length - done));
            } finally {
              note(null);
            }
          }
        }
      };
    }

    @Override
    public void close() {
      free.release();
    }
  }

  /** Throws NOT_NOW with the text {@code busy} if the turn does not come in time. */
  public Held take(Duration limit, String busy) {
    long seen = -1;
    int silent = 0;
    try {
      for (long left = limit.dividedBy(LOOK); left > 0; left--) {
        if (free.tryAcquire(LOOK.toNanos(), TimeUnit.NANOSECONDS)) {
          return new Held();
        }
        synchronized (this) {
          silent = transfers == seen ? silent + 1 : 0;
          seen = transfers;
          if (silent >= SILENT_LOOKS && transferring != null) {
            transferring.interrupt();
          }
        }
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    throw Failure.notNow(busy);
  }

  private synchronized void note(@Nullable Thread thread) {
    transferring = thread;
    transfers++;
  }
}

package org.evenmatch.rpc;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** Hands one thread's writes to another's reads, with no buffer between them. */
final class Pipe extends BlockInputStream {
  private final Duration idle;
  private ByteBuffer offered = ByteBuffer.allocate(0);
  private @Nullable Failure failure;
  private boolean ended;
  private boolean closed;

  Pipe(Duration idle) {
    this.idle = idle;
  }

  /** Runs the writer. The stream ends when it returns, and fails if it throws. */
  void fill(Consumer<OutputStream> writer) {
    Failure outcome = new Failure(Failure.Kind.INTERNAL, "a download broke off");
    try {
      OutputStream out = new BufferedOutputStream(new Inlet());
      writer.accept(out);
      out.flush();
      outcome = null;
    } catch (Failure e) {
      outcome = e;
    } catch (IOException e) {
      outcome = Failure.notNow("a download broke off: " + e);
    } finally {
      end(outcome);
    }
  }

  /** Waits for bytes, and returns false at the end. */
  synchronized boolean awaitBytes() {
    long deadline = System.nanoTime() + idle.toNanos();
    try {
      while (!offered.hasRemaining() && !ended) {
        long left = deadline - System.nanoTime();
        if (left <= 0) {
          close();
          throw Failure.notNow("a download from this node stalled");
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      close();
      throw Failure.interrupted(e);
    }
    if (failure != null) {
      throw new Failure(failure.kind(), failure.getMessage(), failure);
    }
    return offered.hasRemaining();
  }

  @Override
  public synchronized int read(byte[] bytes, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    if (!awaitBytes()) {
      return -1;
    }
    int count = Math.min(length, offered.remaining());
    offered.get(bytes, offset, count);
    if (!offered.hasRemaining()) {
      notifyAll();
    }
    return count;
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  private synchronized void end(@Nullable Failure outcome) {
    failure = outcome;
    ended = true;
    notifyAll();
  }

  private synchronized void offer(ByteBuffer bytes) throws IOException {
    offered = bytes;
    notifyAll();
    try {
      while (offered.hasRemaining() && !closed) {
        wait();
      }
    } catch (InterruptedException e) {
      // The writer may use its array again.
      offered = ByteBuffer.allocate(0);
      throw Failure.interrupted(e);
    }
    if (offered.hasRemaining()) {
      throw new IOException("the reader has left");
    }
  }

  private final class Inlet extends BlockOutputStream {
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      offer(ByteBuffer.wrap(bytes, offset, length));
    }
  }
}

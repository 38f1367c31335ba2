package org.evenmatch.node;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A stream whose writes never wait. A thread of its own passes them on, and while that is too far
 * behind, whole writes are dropped. A line then says how many.
 */
final class LossyOutput extends OutputStream {
  /** What the heap needs for a write beside its bytes. */
  private static final int OVERHEAD = 32;

  /** The most that one wait counts for, as a long collection pauses the writer too. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final OutputStream out;
  private final long capacity;
  private final Queue<byte[]> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long dropped;
  private long accepted;
  private long passed;

  /** Set from a {@link #drain} that ran out of time until the queue is empty again. */
  private boolean behind;

  LossyOutput(OutputStream out, long capacity) {
    this.out = out;
    this.capacity = capacity;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (queuedBytes >= capacity) {
      dropped++;
    } else {
      noteDropped();
      add(Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }

  /** Waits for what was written so far, unless the last such wait was in vain. */
  synchronized void drain(Duration limit) {
    long wanted = accepted;
    try {
      for (long left = limit.toNanos(); passed < wanted && !behind; ) {
        long start = System.nanoTime();
        TimeUnit.NANOSECONDS.timedWait(this, LOOK_NANOS);
        left -= Math.min(System.nanoTime() - start, LOOK_NANOS);
        behind = left <= 0 && passed < wanted;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Passes the writes on, until the thread is interrupted. */
  void passOn() {
    try {
      while (true) {
        byte[] next = first();
        try {
          out.write(next);
        } catch (IOException | OutOfMemoryError _) {
          // There is nowhere to report it, and a full disk may take the next line.
        }
        removeFirst();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] first() throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    return queue.element();
  }

  private synchronized void removeFirst() {
    queuedBytes -= queue.remove().length + OVERHEAD;
    passed++;
    if (queue.isEmpty()) {
      behind = false;
      noteDropped();
    }
    notifyAll();
  }

  private synchronized void noteDropped() {
    if (dropped > 0) {
      String line = dropped + " log messages were dropped, as nothing took them in time\n";
      dropped = 0;
      add(line.getBytes(StandardCharsets.UTF_8));
    }
  }

  private synchronized void add(byte[] bytes) {
    queue.add(bytes);
    queuedBytes += bytes.length + OVERHEAD;
    accepted++;
    notifyAll();
  }
}

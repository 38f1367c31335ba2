package org.evenmatch.api;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.zip.CRC32C;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.WorkingMemory;

/**
 * The body of a {@link Download}. It ignores flush and close: holding back the first bytes lets an
 * early failure still set the status, and only {@link #finish} ends the body.
 */
final class AnswerStream extends OutputStream {
  private final Content.Sink response;
  private final RunningRequest running;
  private final ByteBuffer buffer = ByteBuffer.allocate(64 << 10);
  private final CRC32C checksum = new CRC32C();
  private long sent;

  /** How long this turn has waited for the caller. */
  private long waited;

  private CompletableFuture<?> sending = CompletableFuture.completedFuture(null);
  private boolean mayGiveWay;
  private boolean givingWay;

  AnswerStream(Content.Sink response, RunningRequest running) {
    this.response = response;
    this.running = running;
  }

  /**
   * Writes a whole body that comes out the same each time. If the caller holds it up while another
   * request waits, the writer is stopped and its share given back. So is one that finds no oversize
   * memory. Once the caller has read on, it runs again without what was sent. The connection stays,
   * as a socket's buffers make a slow caller look like one that stands still.
   */
  void writeInTurns(Download.Writer whole) throws IOException {
    while (true) {
      mayGiveWay = true;
      try {
        running.reserving(
            () -> {
              ResumedStream.after(sent, checksum.getValue(), whole).writeTo(this);
              return true;
            });
      } catch (IOException | RuntimeException e) {
        givingWay |= lacksRoom(e) && !running.holdsBody() && running.endedBy() == null;
        if (!givingWay) {
          throw e;
        }
      }
      mayGiveWay = false;
      if (!givingWay) {
        return;
      }
      givingWay = false;
      running.giveShareBack();
      awaitCaller();
      waited = 0;
    }
  }

  private boolean lacksRoom(Exception e) {
    return e instanceof WorkingMemory.NoRoom refusal
        && refusal.kind() == Failure.Kind.NOT_NOW
        && (running.shareUse() == MemoryUse.EXPORT || running.shareUse() == MemoryUse.SEARCH);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (givingWay) {
        throw new IOException("the answer gives way to another request");
      } else if (buffer.hasRemaining()) {
        int count = Math.min(length - done, buffer.remaining());
        buffer.put(bytes, from + done, count);
        done += count;
      } else {
        send(false);
      }
    }
  }

  void finish() throws IOException {
    if (!running.holdsBody()) {
      running.giveShareBack();
    }
    send(false);
    send(true);
  }

  private void send(boolean last) throws IOException {
    // After a failed wait, Jetty may still be reading the buffer.
    if (!sending.isDone() || sending.isCompletedExceptionally()) {
      throw new IOException("the answer has broken off");
    }
    checksum.update(buffer.array(), 0, buffer.position());
    sent += buffer.position();
    ByteBuffer content = buffer.slice(0, buffer.position());
    sending = Callback.Completable.with(done -> response.write(last, content, done));
    awaitCaller();
  }

  private void awaitCaller() throws IOException {
    long start = System.nanoTime();
    while (!givingWay) {
      try {
        sending.get(RunningRequest.PERIOD.toNanos(), TimeUnit.NANOSECONDS);
        waited += System.nanoTime() - start;
        buffer.clear();
        return;
      } catch (TimeoutException _) {
        if (running.holdsOthersUp(start)) {
          if (!mayGiveWay || running.holdsBody()) {
            throw new IOException("the caller stood still while another request waited");
          }
          givingWay = true;
        } else if (mayGiveWay && !running.holdsBody()) {
          givingWay = running.slowsOthers(waited + System.nanoTime() - start);
        }
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}

package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.apache.commons.io.input.BrokenInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;

/** A request's body, each wait for which is a transfer of its {@link RunningRequest}. */
final class RequestBody extends InputStream {
  /**
   * So much of a body that is held in memory must come in one transfer. Of others, any byte does.
   */
  private static final int LEAST_PROGRESS = 16 << 10;

  private final RunningRequest running;
  private InputStream in;
  private boolean arriving;
  private long waited;
  private long received;

  RequestBody(InputStream in, RunningRequest running) {
    this.in = in;
    this.running = running;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] bytes, int from, int length) throws IOException {
    running.watchHeap();
    long since = System.nanoTime() - waited;
    running.beginTransfer(since);
    try {
      int count = in.read(bytes, from, length);
      arriving = count >= 0;
      received += Math.max(0, count);
      boolean trickles = running.holdsBody() && arriving && received < LEAST_PROGRESS;
      waited = trickles ? System.nanoTime() - since : 0;
      received %= LEAST_PROGRESS;
      return count;
    } finally {
      running.endTransfer();
    }
  }

  @Override
  public int available() throws IOException {
    return in.available();
  }

  /**
   * Puts the rest of a body that is being read on disk, so that its caller no longer sets the pace.
   * A failure comes with the next read, where no parser takes it for bad input.
   */
  void receiveRest(Path folder) {
    if (!arriving) {
      return;
    }
    TemporaryFile rest = TemporaryFile.aboveReserve(folder);
    running.atEnd(rest::close);
    try {
      rest.appendAll(this);
      in = rest.open();
    } catch (IOException | Failure e) {
      in = new BrokenInputStream(() -> new IOException(e));
    }
  }
}

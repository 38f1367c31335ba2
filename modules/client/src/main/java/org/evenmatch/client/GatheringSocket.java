package org.evenmatch.client;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import org.jspecify.annotations.Nullable;

/**
 * A socket that can ignore flushes. TLS flushes each record of 16 KiB, and a system call for each
 * costs more than its encryption.
 */
final class GatheringSocket extends Socket {
  private static final int BYTES = 128 << 10;

  private volatile boolean gathering;
  private @Nullable OutputStream out;

  GatheringSocket() {
    super(Proxy.NO_PROXY);
  }

  /** Once this is off again, the next flush sends all. */
  void gather(boolean on) {
    gathering = on;
  }

  @Override
  public synchronized OutputStream getOutputStream() throws IOException {
    if (out == null) {
      out =
          new BufferedOutputStream(super.getOutputStream(), BYTES) {
            @Override
            public synchronized void flush() throws IOException {
              try {
                if (!gathering) {
                  super.flush();
                }
              } catch (SocketException _) {
                // The next read fails too, after it has got what the node sent before it hung up.
                // Throwing here would make TLS drop that, such as the alert for a refused client.
              }
            }
          };
    }
    return out;
  }
}

package org.evenmatch.rpc;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Request;

/**
 * A moment before a client sent its next request on a connection. A client sends a request only
 * once it has the node's part of the TLS handshake, or the answer to its last request. So it still
 * waited after this moment, however long the request is then held up.
 */
public record LastExchange(long nanos, Instant time) {
  private static final int LAST_CHUNKS = 4;

  /** An answer, and the bytes that its connection had received by then. */
  private record Answer(LastExchange sent, long received) {}

  static final Connection.Listener AT_OPENING =
      new Connection.Listener() {
        @Override
        public void onOpened(Connection connection) {
          ((ConnectionMetaData) connection).setAttribute(LastExchange.class.getName(), now());
        }
      };

  public static LastExchange now() {
    return new LastExchange(System.nanoTime(), Instant.now());
  }

  /** The one before this request. A pipelined request came before the last answer was sent. */
  public static LastExchange of(Request request) {
    ConnectionMetaData connection = request.getConnectionMetaData();
    if (connection.removeAttribute(Answer.class.getName()) instanceof Answer answer
        && network(request).getConnection().getBytesIn() > answer.received()) {
      connection.setAttribute(LastExchange.class.getName(), answer.sent());
    }
    return (LastExchange) connection.getAttribute(LastExchange.class.getName());
  }

  /** Notes that an answer is about to be sent. It counts only if the client waits for it. */
  public static void renew(Request request) {
    SocketChannelEndPoint network = network(request);
    // The rest of a body could not be told from a further request.
    if (hasEnded(request) && !hasUnread(network)) {
      var answer = new Answer(now(), network.getConnection().getBytesIn());
      request.getConnectionMetaData().setAttribute(Answer.class.getName(), answer);
    }
  }

  private static SocketChannelEndPoint network(Request request) {
    EndPoint secure = request.getConnectionMetaData().getConnection().getEndPoint();
    return (SocketChannelEndPoint) ((EndPoint.Wrapper) secure).unwrap();
  }

  /** Passes over the end of a body, which its reader may have left. It does not wait. */
  private static boolean hasEnded(Request request) {
    for (int i = 0; i < LAST_CHUNKS; i++) {
      Content.Chunk chunk = request.read();
      if (chunk == null) {
        return false;
      }
      chunk.release();
      if (chunk.isLast()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasUnread(SocketChannelEndPoint network) {
    try {
      return network.getChannel().socket().getInputStream().available() > 0;
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * At least the nanoseconds since. The monotonic clock stands still while a machine is suspended,
   * and another machine's may run a little faster.
   */
  public long age() {
    long age = Math.max(System.nanoTime() - nanos, Duration.between(time, Instant.now()).toNanos());
    return age + age / 1000;
  }
}

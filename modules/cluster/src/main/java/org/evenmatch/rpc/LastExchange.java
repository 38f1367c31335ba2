package org.evenmatch.rpc;

import java.time.Duration;
import java.time.Instant;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Request;

/**
 * A moment before a client sent its next request on a connection. A client sends a request only
 * once it has the node's part of the TLS handshake, or the answer to its last request. So it still
 * waited after this moment, however long the request is then held up.
 */
public record LastExchange(long nanos, Instant time) {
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

  /** Returns the connection's, and moves it to now. Call it before the answer is sent. */
  public static LastExchange renew(Request request) {
    ConnectionMetaData connection = request.getConnectionMetaData();
    Object last = connection.getAttribute(LastExchange.class.getName());
    connection.setAttribute(LastExchange.class.getName(), now());
    return (LastExchange) last;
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

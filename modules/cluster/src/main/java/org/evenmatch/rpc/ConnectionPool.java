package org.evenmatch.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's connections to one other node. */
final class ConnectionPool {
  /** Under half of the time after which an unused connection is closed. */
  private static final Duration REFRESH = Duration.ofMinutes(4);

  /** So many free connections stay open for long. Each takes a descriptor on the peer too. */
  static final int KEPT = 8;

  /** The others last from one round to the next, but not long beyond a burst. */
  private static final Duration SPARE_IDLE = Duration.ofSeconds(10);

  private final List<SocketWatchdog.Socket> sockets = new ArrayList<>();
  private final ArrayDeque<TlsConnection> unused = new ArrayDeque<>();
  private SocketWatchdog.@Nullable Socket awake;
  private long refreshedAt = System.nanoTime();
  private final Duration spareIdle;

  ConnectionPool() {
    this(SPARE_IDLE);
  }

  ConnectionPool(Duration spareIdle) {
    this.spareIdle = spareIdle;
  }

  synchronized void add(SocketWatchdog.Socket socket) {
    open();
    sockets.add(socket);
  }

  /** The number of connections, in use or not. */
  synchronized int open() {
    sockets.removeIf(socket -> !socket.isOpen());
    return sockets.size();
  }

  /** The connection that was used last, if any is free. */
  synchronized @Nullable TlsConnection take() {
    TlsConnection kept = unused.poll();
    while (kept != null && !kept.socket().isOpen()) {
      kept = unused.poll();
    }
    return kept;
  }

  synchronized void giveBack(TlsConnection connection) {
    connection.socket().closeAfter(unused.size() < KEPT ? Protocol.CLIENT_IDLE : spareIdle);
    unused.push(connection);
  }

  /** Takes up to so many free connections, if it is time to use them so that they stay open. */
  synchronized List<TlsConnection> takeForRefresh(int most) {
    List<TlsConnection> taken = new ArrayList<>();
    if (System.nanoTime() - refreshedAt > REFRESH.toNanos()) {
      refreshedAt = System.nanoTime();
      for (TlsConnection next; taken.size() < most && (next = take()) != null; ) {
        taken.add(next);
      }
    }
    return taken;
  }

  /** Has one connection send keep-alives often enough to hold a tunnel open for all. */
  synchronized void keepAwake() throws IOException {
    if ((awake == null || !awake.isOpen()) && open() > 0) {
      awake = sockets.getFirst();
      awake.keepAlive(Protocol.TUNNEL_KEEP_ALIVE);
    }
  }

  synchronized void closeUnused() {
    unused.forEach(connection -> connection.socket().close());
    unused.clear();
  }
}

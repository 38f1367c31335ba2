package org.evenmatch.rpc;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import jdk.net.ExtendedSocketOptions;
import org.evenmatch.base.Supervisor;
import org.jspecify.annotations.Nullable;

/**
 * Gives blocking sockets time limits, by closing those that wait too long, or for an address that
 * their peer's name no longer has.
 */
final class SocketWatchdog implements AutoCloseable {
  private static final String NAME = "the timer of calls";
  private static final Duration TICK = Duration.ofMillis(100);

  /** Longer than a heartbeat of a small cluster is held, so that calm nodes look nothing up. */
  private static final Duration LOOK_UP_AFTER = Duration.ofMillis(1100);

  private static final int KEEP_ALIVE_RETRY_SECONDS = 5;
  private static final long NEVER = Long.MAX_VALUE;

  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final long origin = System.nanoTime();
  private final Resolver resolver;
  private final Set<InetSocketAddress> lookingUp = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  SocketWatchdog() {
    this(InetAddress::getAllByName);
  }

  SocketWatchdog(Resolver resolver) {
    this.resolver = resolver;
    Thread.ofPlatform().daemon().name("rpc-watchdog").start(Supervisor.lasting(NAME, this::patrol));
  }

  Socket watch(SocketChannel channel, Duration timeout) throws IOException {
    Socket socket = new Socket(channel, timeout);
    sockets.add(socket);
    if (closed) {
      socket.close();
    }
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    return socket;
  }

  /** The peers for which some outgoing connection has been waiting this long. */
  Set<String> peersAwaited(Duration time) {
    long before = now() - time.toNanos();
    Set<String> peers = new HashSet<>();
    for (Socket socket : sockets) {
      if (socket.waitingSince < before && !socket.peer.isEmpty()) {
        peers.add(socket.peer);
      }
    }
    return peers;
  }

  /** Closes all sockets. */
  @Override
  public void close() {
    closed = true;
    sockets.forEach(Socket::close);
  }

  private void patrol() {
    try (Supervisor.Watch watch = Supervisor.watch(NAME)) {
      while (!closed) {
        LockSupport.parkNanos(TICK.toNanos());
        closeLate();
        watch.progress();
      }
    }
  }

  private void closeLate() {
    long now = now();
    for (Socket socket : sockets) {
      if (socket.deadline < now) {
        socket.expired = true;
        socket.close();
      }
      InetSocketAddress target = socket.target;
      if (target != null
          && socket.waitingSince < now - LOOK_UP_AFTER.toNanos()
          && lookingUp.add(target)) {
        Thread.startVirtualThread(() -> closeIfMoved(target));
      }
    }
  }

  /**
   * A node that has a new address leaves the old one silent, which no time-out should be spent on.
   */
  private void closeIfMoved(InetSocketAddress target) {
    try {
      if (!List.of(resolver.addressesOf(target.getHostString())).contains(target.getAddress())) {
        sockets.stream().filter(socket -> target.equals(socket.target)).forEach(Socket::close);
      }
    } catch (UnknownHostException _) {
      // That says nothing against the address.
    } finally {
      LockSupport.parkNanos(LOOK_UP_AFTER.toNanos());
      lookingUp.remove(target);
    }
  }

  private long now() {
    return System.nanoTime() - origin;
  }

  interface Resolver {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  private interface Step {
    void run() throws IOException;
  }

  /** A socket on which every step must end within the current timeout. */
  final class Socket {
    private final SocketChannel channel;
    private final AtomicReference<Runnable> cleanup = new AtomicReference<>(() -> {});
    private Duration timeout;
    private volatile long deadline = NEVER;
    private volatile long waitingSince = NEVER;
    private volatile String peer = "";
    private volatile boolean expired;

    /** Where it leads, if that was found by name. */
    private volatile @Nullable InetSocketAddress target;

    private Socket(SocketChannel channel, Duration timeout) {
      this.channel = channel;
      this.timeout = timeout;
    }

    void leadsTo(String address) {
      peer = address;
    }

    void onClose(Runnable action) {
      cleanup.set(action);
    }

    void setTimeout(Duration time) {
      timeout = time;
      deadline = NEVER;
    }

    /** Has the socket closed unless it is used again within this time. */
    void closeAfter(Duration time) {
      deadline = now() + Math.min(time.toMillis(), Integer.MAX_VALUE) * 1_000_000;
    }

    void connect(InetSocketAddress address) throws IOException {
      target =
          address.getHostString().equals(address.getAddress().getHostAddress()) ? null : address;
      timed(() -> channel.connect(address));
    }

    /** Has the kernel send an empty packet whenever the connection has been quiet this long. */
    void keepAlive(Duration quiet) throws IOException {
      channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, (int) quiet.toSeconds());
      channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEP_ALIVE_RETRY_SECONDS);
    }

    /** Reads at least one byte. */
    void read(ByteBuffer buffer) throws IOException {
      timed(
          () -> {
            if (channel.read(buffer) < 0) {
              throw new EOFException("the connection was closed");
            }
          });
    }

    void write(ByteBuffer buffer) throws IOException {
      while (buffer.hasRemaining()) {
        timed(() -> channel.write(buffer));
      }
    }

    boolean isOpen() {
      return channel.isOpen();
    }

    /** Stops watching the socket and leaves it open. */
    SocketChannel detach() {
      sockets.remove(this);
      return channel;
    }

    /** Any thread may call this, any number of times. */
    void close() {
      try {
        detach().close();
      } catch (IOException e) {
        // The socket is released all the same.
      }
      cleanup.getAndSet(() -> {}).run();
    }

    private void timed(Step step) throws IOException {
      closeAfter(timeout);
      waitingSince = now();
      try {
        step.run();
      } catch (ClosedChannelException e) {
        throw expired ? new SocketTimeoutException("timed out") : e;
      } finally {
        waitingSince = NEVER;
        deadline = NEVER;
      }
    }
  }
}

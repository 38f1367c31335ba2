package org.evenmatch.rpc;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.io.ByteBufferInputStream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** Calls to other nodes. Each call has a connection to itself, so none waits behind another. */
final class RemoteCalls implements Calls {
  private static final Duration END_WAIT = Duration.ofMillis(100);
  private static final int END_BYTES = 16;
  private static final Duration GREETING = Duration.ofSeconds(10);
  private static final Duration HANGING = Duration.ofSeconds(1);

  private final String self;
  private final Supplier<String> identity;
  private final Supplier<SSLEngine> engines;
  private final SocketWatchdog watchdog;
  private final TrafficStats usage;
  private final Map<String, ConnectionPool> links = new ConcurrentHashMap<>();
  private final Set<String> troubled = ConcurrentHashMap.newKeySet();

  /** A caller that is no node has an empty address. */
  RemoteCalls(
      String self,
      Supplier<String> identity,
      Supplier<SSLEngine> engines,
      SocketWatchdog watchdog,
      TrafficStats usage) {
    this.self = self;
    this.identity = identity;
    this.engines = engines;
    this.watchdog = watchdog;
    this.usage = usage;
  }

  @Override
  public byte[] call(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    return new Call(address, operation, idle).send(request, body, true).readWhole();
  }

  @Override
  public InputStream open(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    return new Call(address, operation, idle).send(request, body, true);
  }

  /** The same calls, each on a new connection. */
  Calls once() {
    return new Calls() {
      @Override
      public byte[] call(
          String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
        return open(address, operation, request, body, idle).readWhole();
      }

      @Override
      public Call open(
          String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
        return new Call(address, operation, idle).send(request, body, false);
      }
    };
  }

  /** See {@link Rpc#keepOpen}. */
  boolean keepOpen(String address, int connections) {
    ConnectionPool pool = pool(address);
    if (connections == 0) {
      pool.closeUnused();
      return false;
    }
    try {
      for (TlsConnection kept : pool.takeForRefresh(connections)) {
        try {
          greet(address, kept, GREETING);
          pool.giveBack(kept);
        } catch (IOException e) {
          kept.socket().close();
        }
      }
      int missing = connections - pool.open();
      for (int i = 0; i < missing; i++) {
        pool.giveBack(connect(address, GREETING));
      }
      return missing > 0;
    } catch (IOException e) {
      troubled.add(address);
      throw new Failure(Failure.Kind.NOT_NOW, "cannot connect to " + address + ": " + e, e);
    }
  }

  void keepAwake(String address) {
    try {
      pool(address).keepAwake();
    } catch (IOException e) {
      troubled.add(address);
    }
  }

  Set<String> takeTroubled() {
    Set<String> taken = watchdog.peersAwaited(HANGING);
    taken.addAll(troubled);
    troubled.removeAll(taken);
    return taken;
  }

  private ConnectionPool pool(String address) {
    return links.computeIfAbsent(address, _ -> new ConnectionPool());
  }

  private void greet(String address, TlsConnection connection, Duration idle) throws IOException {
    connection.socket().setTimeout(idle);
    String current = identity.get();
    String greeting =
        current + "\n" + (address.indexOf(TrafficStats.ALIAS) < 0 ? self + "\n" + address : "");
    begin(connection.out(), Protocol.GREET, greeting.getBytes(StandardCharsets.UTF_8), 0);
    connection.out().flush();
    usage.count(address, 0);
    if (connection.in().readInt() != Protocol.END) {
      connection.socket().close();
      throw Failure.badInput(
          "the node at %s has a format version below 6, unlike this release; stop all nodes, and start all with this release"
              .formatted(address));
    }
    connection.identity = current;
  }

  private static void begin(DataOutputStream out, String operation, byte[] request, int upload)
      throws IOException {
    out.writeUTF(operation);
    out.writeInt(request.length);
    out.writeInt(upload);
    out.write(request);
  }

  private TlsConnection connect(String address, Duration idle) throws IOException {
    int colon = address.lastIndexOf(':');
    int alias = address.indexOf(TrafficStats.ALIAS);
    InetSocketAddress target =
        new InetSocketAddress(
            address.substring(0, colon),
            Integer.parseInt(address, colon + 1, alias < 0 ? address.length() : alias, 10));
    if (target.isUnresolved()) {
      throw new UnknownHostException("its host name is unknown");
    }
    SocketWatchdog.Socket socket =
        watchdog.watch(SocketChannel.open(), Collections.min(List.of(idle, Protocol.OPENING)));
    socket.leadsTo(address);
    try {
      socket.connect(target);
      socket.keepAlive(Protocol.KEEP_ALIVE);
      socket.write(ByteBuffer.wrap(new byte[] {Protocol.PREFACE}));
      TlsConnection connection = new TlsConnection(socket, engines.get());
      connection.handshake();
      greet(address, connection, idle);
      pool(address).add(socket);
      return connection;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** One call, which is also the stream of its answer. */
  private final class Call extends BlockInputStream {
    private final String address;
    private final String operation;
    private final Duration idle;
    private final ConnectionPool pool;
    private @Nullable TlsConnection connection;
    private int frameLeft;
    private boolean ended;

    Call(String address, String operation, Duration idle) {
      this.address = address;
      this.operation = operation;
      this.idle = idle;
      this.pool = pool(address);
    }

    /** Returns once the answer has begun. */
    Call send(byte[] request, ByteBuffer body, boolean repeatable) {
      Protocol.checkSizes(request.length, body.remaining());
      if (Thread.currentThread().isInterrupted()) {
        throw Failure.interrupted(new InterruptedException());
      }
      try {
        TlsConnection kept = repeatable ? pool.take() : null;
        if (kept == null || !sendOnKept(kept, request, body)) {
          sendOn(connect(address, idle), request, body);
        }
        return this;
      } catch (IOException e) {
        throw broke(e);
      }
    }

    /** Returns false if the connection had died while unused, as when its peer restarted. */
    private boolean sendOnKept(TlsConnection kept, byte[] request, ByteBuffer body)
        throws IOException {
      try {
        sendOn(kept, request, body);
        return true;
      } catch (IOException e) {
        kept.socket().close();
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        // The others are older still.
        pool.closeUnused();
        if (e instanceof SocketTimeoutException) {
          throw e;
        }
        return false;
      }
    }

    private void sendOn(TlsConnection chosen, byte[] request, ByteBuffer body) throws IOException {
      connection = chosen;
      if (!identity.get().equals(chosen.identity)) {
        greet(address, chosen, idle);
      }
      chosen.socket().setTimeout(idle);
      DataOutputStream out = chosen.out();
      begin(out, operation, request, body.remaining());
      if (body.hasArray()) {
        out.write(body.array(), body.arrayOffset() + body.position(), body.remaining());
      } else {
        new ByteBufferInputStream(body.duplicate()).transferTo(out);
      }
      out.flush();
      usage.count(address, (long) request.length + body.remaining());
      nextFrame(chosen);
    }

    byte[] readWhole() {
      try {
        TlsConnection current = current();
        byte[] whole = Protocol.readBytes(current.in(), frameLeft);
        nextFrame(current);
        if (!ended) {
          throw new IOException("it answered with a stream");
        }
        return whole;
      } catch (IOException e) {
        throw broke(e);
      }
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      try {
        if (length > 0 && frameLeft == 0 && !ended) {
          nextFrame(current());
        }
        if (length == 0 || ended) {
          return length == 0 ? 0 : -1;
        }
        int count = current().in().read(bytes, offset, Math.min(length, frameLeft));
        frameLeft -= count;
        return count;
      } catch (IOException e) {
        throw broke(e);
      }
    }

    @Override
    public void close() {
      TlsConnection current = connection;
      try {
        // A reader that knew the length has not seen the end. Reading it saves the connection.
        for (int left = END_BYTES; current != null && !ended && frameLeft <= left; ) {
          left -= frameLeft;
          current.socket().setTimeout(END_WAIT);
          current.in().skipNBytes(frameLeft);
          nextFrame(current);
        }
      } catch (IOException | Failure e) {
        // The reader has all that it wanted.
      } finally {
        drop();
      }
    }

    private void nextFrame(TlsConnection current) throws IOException {
      int header = current.in().readInt();
      if (header > 0) {
        frameLeft = header;
        return;
      }
      Failure failure = header == Protocol.END ? null : Protocol.readFailure(current.in());
      connection = null;
      pool.giveBack(current);
      if (failure != null) {
        throw failure;
      }
      ended = true;
    }

    private TlsConnection current() throws IOException {
      TlsConnection current = connection;
      if (current == null) {
        throw new IOException("the answer has failed or was closed");
      }
      return current;
    }

    private void drop() {
      TlsConnection current = connection;
      connection = null;
      if (current != null) {
        current.socket().close();
      }
    }

    private Failure broke(IOException problem) {
      drop();
      if (Thread.currentThread().isInterrupted()) {
        return Failure.interrupted(new InterruptedException());
      }
      troubled.add(address);
      Throwable cause = problem.getCause() instanceof CertificateException bad ? bad : problem;
      String why = Objects.requireNonNullElse(cause.getMessage(), "the connection was closed");
      return new Failure(
          Failure.Kind.NOT_NOW, address + " did not answer " + operation + ": " + why, problem);
    }
  }
}

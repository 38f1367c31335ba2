package org.evenmatch.rpc;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLEngine;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's one port and its calls to others, all over mutual TLS. The first byte of a connection
 * tells a call between nodes, in the lean {@link Protocol}, from HTTPS, which goes to Jetty.
 */
public final class TlsRpc extends AbstractRpc implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TlsRpc.class);

  /** Virtual threads are never preempted, so with few carriers busy handlers block heartbeats. */
  private static final int CARRIER_THREADS = 32;

  private static final int ACCEPT_QUEUE = 4096;
  private static final Duration ACCEPT_RETRY = Duration.ofMillis(100);

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("rpc").factory());
  private final Calls local = new LocalCalls(handlers, threads);
  private final Handshakes handshakes;
  private final Credentials credentials;
  private final TlsEngines tls;
  private final ServerSocketChannel listener;
  private final SocketWatchdog watchdog;
  private final RemoteCalls remote;
  private final String address;
  private final Thread acceptor;
  private volatile @Nullable WebServer web;
  private volatile Gate gate = Gate.OPEN;
  private volatile Duration stall = Protocol.STALL;

  /**
   * Starts to serve. Operations that are not registered yet answer NOT_NOW.
   *
   * @param port 0 for any free port
   * @param advertisedHost the name under which other nodes call this one
   */
  public TlsRpc(Credentials credentials, String listenHost, int port, String advertisedHost) {
    this(credentials, listenHost, port, advertisedHost, new Handshakes());
  }

  TlsRpc(
      Credentials credentials,
      String listenHost,
      int port,
      String advertisedHost,
      Handshakes handshakes) {
    this.handshakes = handshakes;
    this.credentials = credentials;
    VirtualThreadSchedulerMXBean carriers =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    carriers.setParallelism(Math.max(carriers.getParallelism(), CARRIER_THREADS));
    tls = new TlsEngines(credentials);
    listener = listen(listenHost, port);
    address = advertisedHost + ":" + listener.socket().getLocalPort();
    watchdog = new SocketWatchdog();
    remote = new RemoteCalls(address, () -> gate.identity(), tls::toNode, watchdog, usage);
    serve(Gateway.FORWARD, new Gateway(this)::forward);
    BundleServer bundles = new BundleServer(handlers, threads);
    serve(Bundle.DELIVER, bundles::deliver);
    serveAsync(Bundle.WATCH, bundles::watch);
    acceptor =
        Thread.ofPlatform()
            .daemon()
            .name("rpc-acceptor")
            .start(Supervisor.lasting("the acceptor of connections", this::acceptAll));
  }

  /** The role of whoever sent a request. The handshake has checked every role but a source's. */
  public static Role role(Request request) {
    return Role.claimedBy(certificate(request)).orElseThrow();
  }

  /** The certificate whose key the sender of a request holds. */
  public static X509Certificate certificate(Request request) {
    X509Certificate[] chain =
        request
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint()
            .getSslSessionData()
            .peerCertificates();
    return chain[0];
  }

  /** Where other nodes call this one. Calls to it skip the network. */
  public String address() {
    return address;
  }

  /** Another address of this node. Calls to it go through its port, but count in no figures. */
  public String alias(int number) {
    InetAddress host = listener.socket().getInetAddress();
    return (host.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : host).getHostAddress()
        + ":"
        + listener.socket().getLocalPort()
        + TrafficStats.ALIAS
        + number;
  }

  /** Puts a gate before all later calls, also on connections that are open. */
  public void guard(Gate next) {
    gate = next;
  }

  /** Replaces {@link Protocol#STALL} for later connections. */
  void limitStalls(Duration limit) {
    stall = limit;
  }

  /** Starts to serve HTTPS, in place of any earlier handler. The handler may block. */
  public void mount(Handler api) {
    WebServer former = web;
    web = new WebServer(new TrustedCallers(api, credentials), tls, threads);
    Optional.ofNullable(former).ifPresent(WebServer::close);
  }

  @Override
  public Set<String> takeTroubled() {
    return remote.takeTroubled();
  }

  @Override
  public void keepAwake(String address) {
    remote.keepAwake(address);
  }

  @Override
  public boolean keepOpen(String address, int connections) {
    return remote.keepOpen(address, connections);
  }

  /** Closes the port and all connections, and interrupts running handlers. */
  @Override
  public void close() {
    try {
      listener.close();
      // The port is free only once the thread that waits on it has left.
      acceptor.join();
    } catch (IOException e) {
      LOG.warn("The port did not close cleanly", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    watchdog.close();
    Optional.ofNullable(web).ifPresent(WebServer::close);
    threads.shutdownNow();
  }

  @Override
  Calls direct(String target) {
    if (!listener.isOpen()) {
      throw Failure.notNow("this node is stopping");
    }
    return target.equals(address) && gate.isAt(target) ? local : remote;
  }

  @Override
  Calls directOnce(String target) {
    return direct(target).equals(local) ? local : remote.once();
  }

  private void acceptAll() {
    while (listener.isOpen()) {
      try {
        SocketWatchdog.Socket socket = watchdog.watch(listener.accept(), Protocol.OPENING);
        CompletableFuture<Boolean> handshake = handshakes.begin();
        var _ =
            handshake.thenAccept(
                succeeded -> {
                  if (!succeeded) {
                    socket.close();
                  }
                });
        threads.execute(() -> converse(socket, handshake));
      } catch (IOException e) {
        if (listener.isOpen()) {
          LOG.warn("Cannot accept a connection: {}", e.toString());
          LockSupport.parkNanos(ACCEPT_RETRY.toNanos());
        }
      }
    }
  }

  private void converse(SocketWatchdog.Socket socket, CompletableFuture<Boolean> handshake) {
    boolean handedOver = false;
    try {
      ByteBuffer first = ByteBuffer.allocate(1);
      socket.read(first);
      WebServer https = web;
      if (first.get(0) == Protocol.PREFACE) {
        SSLEngine engine = tls.fromNode();
        TlsConnection connection = new TlsConnection(socket, engine);
        connection.accept();
        handshake.complete(true);
        new CallServer(
                connection,
                credentials.checkOfNode(engine.getSession()),
                () -> gate,
                handlers,
                usage,
                stall)
            .run();
      } else if (first.get(0) == WebServer.TLS_HANDSHAKE && https != null) {
        https.adopt(socket.detach(), handshake);
        handedOver = true;
      }
    } catch (IOException e) {
      LOG.debug("A connection ended: {}", e.toString());
    } finally {
      if (!handedOver) {
        handshake.complete(false);
        socket.close();
      }
    }
  }

  private static ServerSocketChannel listen(String host, int port) {
    try {
      ServerSocketChannel channel = ServerSocketChannel.open();
      try {
        channel.socket().bind(new InetSocketAddress(host, port), ACCEPT_QUEUE);
        return channel;
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    } catch (IOException e) {
      throw new Failure(
          Failure.Kind.NOT_NOW,
          "cannot listen on %s:%d: %s".formatted(host, port, e.getMessage()),
          e);
    }
  }
}

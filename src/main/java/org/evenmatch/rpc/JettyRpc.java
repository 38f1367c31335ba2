package org.evenmatch.rpc;

import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.transport.HttpClientTransportOverHTTP;
import org.eclipse.jetty.http.HttpCookieStore;
import org.eclipse.jetty.io.ClientConnector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/** A node's one port and its calls to others: HTTP/1.1 over mutual TLS, on virtual threads. */
public final class JettyRpc implements Rpc, AutoCloseable {
  /** Virtual threads are never preempted, so with few carriers busy handlers block heartbeats. */
  private static final int CARRIER_THREADS = 32;

  private static final int ACCEPT_QUEUE = 4096;
  private static final int CONNECTIONS_PER_PEER = 4096;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final Handlers handlers = new Handlers();
  private final AtomicLong sent = new AtomicLong();
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("rpc").factory());
  private final CallHandler callHandler = new CallHandler(handlers, sent);
  private final Calls local = new LocalCalls(handlers, threads);
  private final Calls remote;
  private final Server server;
  private final String address;

  /**
   * Starts to serve. Operations that are not registered yet answer NOT_NOW.
   *
   * @param port 0 for any free port
   * @param advertisedHost the name under which other nodes call this one
   */
  public JettyRpc(Credentials credentials, String listenHost, int port, String advertisedHost) {
    VirtualThreadSchedulerMXBean carriers =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    carriers.setParallelism(Math.max(carriers.getParallelism(), CARRIER_THREADS));
    TlsEngines tls = new TlsEngines(credentials);
    QueuedThreadPool pool = new QueuedThreadPool(64, 4);
    pool.setName("http");
    pool.setDaemon(true);
    pool.setStopTimeout(0);
    pool.setVirtualThreadsExecutor(threads);
    server = new Server(pool);
    server.setHandler(callHandler);
    ServerConnector connector = connector(server, tls);
    connector.setHost(listenHost);
    connector.setPort(port);
    server.addConnector(connector);
    HttpClient client = client(server, tls);
    server.addBean(client);
    remote = new RemoteCalls(client, sent);
    try {
      server.start();
    } catch (Exception e) {
      LifeCycle.stop(server);
      String why = Objects.requireNonNullElse(e.getCause(), e).toString();
      throw new Failure(
          Failure.Kind.NOT_NOW, "cannot listen on %s:%d: %s".formatted(listenHost, port, why), e);
    }
    address = advertisedHost + ":" + connector.getLocalPort();
  }

  /** The role of whoever sent a request. The handshake has already checked the certificate. */
  public static Role role(Request request) {
    X509Certificate[] chain =
        request
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint()
            .getSslSessionData()
            .peerCertificates();
    return Role.claimedBy(chain[0]).orElseThrow();
  }

  /** Where other nodes call this one. Calls to it skip the network. */
  public String address() {
    return address;
  }

  /** Serves every path outside {@code /node/}. The handler may block. */
  public void mount(Handler api) {
    callHandler.setHandler(api);
    LifeCycle.start(api);
  }

  @Override
  public <Q, A> A call(String address, Operation<Q, A> operation, Q request, Duration timeout) {
    return upload(address, operation, request, ByteBuffer.allocate(0), timeout);
  }

  @Override
  public <Q, A> A upload(
      String address, Operation<Q, A> operation, Q request, ByteBuffer body, Duration idle) {
    byte[] answer =
        route(address).call(address, operation.name(), Wire.encode(request), body.slice(), idle);
    return Wire.decode(answer, operation.answer());
  }

  @Override
  public <Q> InputStream download(
      String address, Operation<Q, Nothing> operation, Q request, Duration idle) {
    return route(address).download(address, operation.name(), Wire.encode(request), idle);
  }

  @Override
  public <Q, A> void serve(Operation<Q, A> operation, Function<Q, A> handler) {
    serveUpload(operation, (request, _) -> handler.apply(request));
  }

  @Override
  public <Q, A> void serveUpload(Operation<Q, A> operation, UploadHandler<Q, A> handler) {
    handlers.addUpload(operation, handler);
  }

  @Override
  public <Q> void serveDownload(Operation<Q, Nothing> operation, DownloadHandler<Q> handler) {
    handlers.addDownload(operation, handler);
  }

  @Override
  public long bytesSent() {
    return sent.get();
  }

  /** Closes the port and all connections, and interrupts running handlers. */
  @Override
  public void close() {
    LifeCycle.stop(server);
    threads.shutdownNow();
  }

  private Calls route(String target) {
    if (!server.isRunning()) {
      throw Failure.notNow("this node is stopping");
    }
    return target.equals(address) ? local : remote;
  }

  private static ServerConnector connector(Server server, TlsEngines tls) {
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setSendDateHeader(false);
    http.setHeaderCacheSize(0);
    http.setInputBufferSize(Protocol.BUFFER_BYTES);
    http.setOutputBufferSize(Protocol.BUFFER_BYTES);
    HttpConnectionFactory plain = new HttpConnectionFactory(http);
    SslConnectionFactory secure = new SslConnectionFactory(tls.forServer(), plain.getProtocol());
    secure.setEnsureSecureRequestCustomizer(false);
    secure.setDirectBuffersForEncryption(true);
    secure.setDirectBuffersForDecryption(true);
    ServerConnector connector = new ServerConnector(server, 0, selectors(), secure, plain);
    connector.setAcceptQueueSize(ACCEPT_QUEUE);
    connector.setIdleTimeout(Protocol.SERVER_IDLE.toMillis());
    return connector;
  }

  private static HttpClient client(Server server, TlsEngines tls) {
    ClientConnector connector = new ClientConnector();
    connector.setSslContextFactory(tls.forClient());
    connector.setSelectors(selectors());
    connector.setExecutor(server.getThreadPool());
    connector.setScheduler(server.getScheduler());
    connector.setByteBufferPool(server.getByteBufferPool());
    HttpClientTransportOverHTTP transport = new HttpClientTransportOverHTTP(connector);
    transport.setHeaderCacheSize(0);
    HttpClient client = new HttpClient(transport);
    client.setMaxConnectionsPerDestination(CONNECTIONS_PER_PEER);
    client.setMaxRequestsQueuedPerDestination(CONNECTIONS_PER_PEER);
    client.setConnectTimeout(CONNECT_TIMEOUT.toMillis());
    client.setIdleTimeout(Protocol.CLIENT_IDLE.toMillis());
    client.setResponseBufferSize(Protocol.BUFFER_BYTES);
    client.setFollowRedirects(false);
    client.setUserAgentField(null);
    client.setHttpCookieStore(new HttpCookieStore.Empty());
    return client;
  }

  private static int selectors() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  }
}

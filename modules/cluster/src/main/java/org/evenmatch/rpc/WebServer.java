package org.evenmatch.rpc;

import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.AbstractConnector;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/** Jetty, serving the HTTPS connections that arrive on the node's port. */
final class WebServer implements AutoCloseable {
  /** The first byte of every TLS connection. It was read to tell HTTPS from calls between nodes. */
  static final byte TLS_HANDSHAKE = 0x16;

  private static final int BUFFER_BYTES = 64 << 10;

  private record Adoption(CompletableFuture<Boolean> handshake, WebConnections.Place place) {}

  private final Server server;
  private final Connector connector;
  private final WebConnections connections;

  WebServer(Handler api, TlsEngines tls, Executor virtualThreads) {
    this(api, tls, virtualThreads, WebConnections.ofThisProcess());
  }

  WebServer(Handler api, TlsEngines tls, Executor virtualThreads, WebConnections connections) {
    this.connections = connections;
    QueuedThreadPool pool = new QueuedThreadPool(64, 4);
    pool.setName("http");
    pool.setDaemon(true);
    pool.setStopTimeout(0);
    pool.setVirtualThreadsExecutor(virtualThreads);
    server = new Server(pool);
    server.setHandler(
        new Handler.Wrapper(api) {
          @Override
          public boolean handle(Request request, Response response, Callback callback)
              throws Exception {
            // Jetty reports no handshake whose last bytes came without a request behind them.
            EndPoint secure = request.getConnectionMetaData().getConnection().getEndPoint();
            Adoption adoption =
                Objects.requireNonNull(((Replaying) ((EndPoint.Wrapper) secure).unwrap()).adoption);
            adoption.handshake.complete(true);
            adoption.place.requestBegan();
            Request.addCompletionListener(request, _ -> adoption.place.requestEnded());
            // A handler may think for long. Only a stalled read or write should time out.
            request.addIdleTimeoutListener(_ -> false);
            return super.handle(request, response, callback);
          }
        });
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setHeaderCacheSize(0);
    http.setInputBufferSize(BUFFER_BYTES);
    http.setOutputBufferSize(BUFFER_BYTES);
    HttpConnectionFactory plain = new HttpConnectionFactory(http);
    SslConnectionFactory secure = new SslConnectionFactory(tls.forWeb(), plain.getProtocol());
    secure.setEnsureSecureRequestCustomizer(false);
    secure.setDirectBuffersForEncryption(true);
    secure.setDirectBuffersForDecryption(true);
    connector = new Connector(server, secure, plain);
    server.addConnector(connector);
    LifeCycle.start(server);
  }

  /** Takes over a connection whose first byte has been read, or closes it if too many are busy. */
  void adopt(SocketChannel channel, CompletableFuture<Boolean> handshake) throws IOException {
    channel.configureBlocking(false);
    WebConnections.Place place = connections.admit().orElse(null);
    if (place == null) {
      handshake.complete(false);
      channel.close();
      return;
    }
    // A connection that is never opened tells nobody of its end, but its handshake times out.
    var _ =
        handshake.thenAccept(
            succeeded -> {
              if (!succeeded) {
                place.closed();
              }
            });
    connector.selector.accept(channel, new Adoption(handshake, place));
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  /** Tells how the handshake ends, and frees the connection if it is given up. */
  private static void observe(SslConnection connection, Adoption adoption) {
    CompletableFuture<Boolean> handshake = adoption.handshake;
    connection.addHandshakeListener(
        new SslHandshakeListener() {
          @Override
          public void handshakeSucceeded(Event event) {
            handshake.complete(true);
          }
        });
    connection.addEventListener(
        new Connection.Listener() {
          @Override
          public void onOpened(Connection opened) {
            adoption.place.opened(connection.getEndPoint()::close);
            var _ =
                handshake.thenAccept(
                    succeeded -> {
                      if (!succeeded) {
                        connection.getSslEndPoint().close();
                        ReferenceCountUtil.release(connection.getSSLEngine());
                      }
                    });
          }

          @Override
          public void onClosed(Connection closed) {
            adoption.place.closed();
            handshake.complete(false);
          }
        });
  }

  /** A connector with no port of its own. */
  private static final class Connector extends AbstractConnector {
    private final SelectorManager selector;

    Connector(Server server, ConnectionFactory... factories) {
      super(server, null, null, null, 0, factories);
      selector =
          new SelectorManager(getExecutor(), getScheduler(), 1) {
            @Override
            protected EndPoint newEndPoint(
                SelectableChannel channel, ManagedSelector managed, SelectionKey key) {
              EndPoint endPoint =
                  new Replaying((SocketChannel) channel, managed, key, getScheduler());
              endPoint.setIdleTimeout(Protocol.SERVER_IDLE.toMillis());
              return endPoint;
            }

            @Override
            public Connection newConnection(
                SelectableChannel channel, EndPoint endPoint, Object attachment) {
              Connection connection =
                  getDefaultConnectionFactory().newConnection(Connector.this, endPoint);
              ((Replaying) endPoint).adoption = (Adoption) attachment;
              observe((SslConnection) connection, (Adoption) attachment);
              return connection;
            }
          };
      addBean(selector, true);
    }

    @Override
    protected void accept(int acceptor) {
      throw new UnsupportedOperationException("connections are handed in");
    }

    @Override
    public Object getTransport() {
      return selector;
    }
  }

  /** Puts the first byte back, and knows its connection's handshake and place. */
  private static final class Replaying extends SocketChannelEndPoint {
    private volatile @Nullable Adoption adoption;
    private boolean replayed;

    Replaying(
        SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
      super(channel, selector, key, scheduler);
    }

    @Override
    public int fill(ByteBuffer buffer) throws IOException {
      if (replayed) {
        return super.fill(buffer);
      }
      replayed = true;
      BufferUtil.append(buffer, TLS_HANDSHAKE);
      return 1 + Math.max(0, super.fill(buffer));
    }
  }
}

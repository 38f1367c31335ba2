package org.evenmatch.api;

import java.time.Duration;
import java.util.Map;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster;

/** Plain HTTP for a supervisor that has no certificate. It tells nothing but the status. */
public final class ProbeServer implements AutoCloseable {
  private static final Duration IDLE = Duration.ofSeconds(10);

  /** Anyone may call, and must not use up the node's file descriptors. */
  private static final int MOST_CONNECTIONS = 256;

  private final Server server;

  public ProbeServer(String host, int port, Cluster cluster) {
    QueuedThreadPool pool = new QueuedThreadPool(4, 2);
    pool.setName("probes");
    pool.setDaemon(true);
    pool.setReservedThreads(0);
    pool.setStopTimeout(0);
    server = new Server(pool);
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    ServerConnector connector = new ServerConnector(server, 0, 1, new HttpConnectionFactory(http));
    connector.setHost(host);
    connector.setPort(port);
    connector.setIdleTimeout(IDLE.toMillis());
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MOST_CONNECTIONS, server));
    server.setHandler(new Probes(cluster));
    try {
      server.start();
    } catch (Exception e) {
      throw new Failure(
          Failure.Kind.NOT_NOW,
          "cannot listen on %s:%d: %s".formatted(host, port, e.getMessage()),
          e);
    }
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  private static final class Probes extends JsonHandler {
    private final Cluster cluster;

    Probes(Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
      boolean reads =
          HttpMethod.GET.is(request.getMethod()) || HttpMethod.HEAD.is(request.getMethod());
      Map.Entry<Integer, String> answer =
          switch (reads ? request.getHttpURI().getPath() : "") {
            case "/health" -> Map.entry(HttpStatus.OK_200, "alive");
            case "/ready" ->
                ClusterRoutes.isReady(cluster)
                    ? Map.entry(HttpStatus.OK_200, "ready")
                    : Map.entry(HttpStatus.SERVICE_UNAVAILABLE_503, "not ready");
            default -> Map.entry(HttpStatus.NOT_FOUND_404, "not found");
          };
      response.setStatus(answer.getKey());
      response.write(true, json(Map.of("status", answer.getValue()), response), callback);
      return true;
    }
  }
}

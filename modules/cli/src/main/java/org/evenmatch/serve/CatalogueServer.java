package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.HostPort;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of {@code /oai} and {@code /sru}. Its callers are not trusted. */
public final class CatalogueServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogueServer.class);

  private static final int MOST_CONNECTIONS = 1_024;
  private static final int MOST_REQUEST_BYTES = 32 << 10;
  private static final Duration IDLE = Duration.ofSeconds(30);

  /** So many requests may ask the cluster at once. A slow caller holds no such turn. */
  private static final int TURNS = 16;

  /**
   * How to serve.
   *
   * @param passwords null if anybody may read
   * @param url what callers put before {@code /oai}, or null for what each request says
   * @param contact an e-mail address
   */
  public record Settings(
      String dataset,
      String host,
      int port,
      @Nullable Passwords passwords,
      @Nullable URI url,
      String contact,
      int pageSize) {}

  private final Settings settings;
  private final OaiPmh oai;
  private final Map<String, XmlProtocol> protocols;
  private final Semaphore turns = new Semaphore(TURNS, true);
  private final Server server;
  private final ServerConnector connector;

  /** Fails at once unless the data set has a publication with MARC records. */
  public static CatalogueServer start(Client client, Settings settings) {
    EntityBatch.Source cluster =
        (call, early) -> client.call(call, response -> EntityBatch.read(response.body(), early));
    cluster
        .fetch(
            ApiCall.get("datasets", settings.dataset, "harvest")
                .with("limit", 10)
                .with("records", true))
        .close();
    return new CatalogueServer(cluster, settings);
  }

  CatalogueServer(EntityBatch.Source cluster, Settings settings) {
    this.settings = settings;
    oai = new OaiPmh(cluster, settings.dataset, settings.contact, settings.pageSize);
    protocols = Map.of("/oai", oai, "/sru", new Sru(cluster, settings.dataset));
    QueuedThreadPool pool = new QueuedThreadPool(MOST_CONNECTIONS + 16, 4);
    pool.setName("serve");
    pool.setDaemon(true);
    pool.setStopTimeout(0);
    server = new Server(pool);
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setRequestHeaderSize(MOST_REQUEST_BYTES);
    connector = new ServerConnector(server, 1, 1, new HttpConnectionFactory(http));
    connector.setHost(settings.host);
    connector.setPort(settings.port);
    connector.setIdleTimeout(IDLE.toMillis());
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MOST_CONNECTIONS, server));
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback)
              throws IOException {
            serve(request, response);
            callback.succeeded();
            return true;
          }
        });
    try {
      server.start();
    } catch (Exception e) {
      close();
      throw new Failure(
          Failure.Kind.NOT_NOW,
          "cannot listen on %s:%d: %s".formatted(settings.host, settings.port, e.getMessage()),
          e);
    }
  }

  /** Where it listens. */
  public URI address() {
    return HttpURI.build()
        .scheme("http")
        .host(HostPort.normalizeHost(settings.host))
        .port(connector.getLocalPort())
        .path("/")
        .toURI();
  }

  private void serve(Request request, Response response) throws IOException {
    String path = Request.getPathInContext(request).replaceFirst("/$", "");
    XmlProtocol protocol = protocols.get(path);
    Passwords passwords = settings.passwords;
    if (passwords != null && !passwords.admit(request.getHeaders().get(HttpHeader.AUTHORIZATION))) {
      response
          .getHeaders()
          .put(
              HttpHeader.WWW_AUTHENTICATE,
              "Basic realm=\"" + settings.dataset + "\", charset=\"UTF-8\"");
      refuse(401, "Give a user and a password.", response);
    } else if (protocol == null) {
      refuse(404, "OAI-PMH is at /oai, and SRU at /sru.", response);
    } else if (!Set.of("GET", "HEAD", "POST").contains(request.getMethod())) {
      response.getHeaders().put(HttpHeader.ALLOW, "GET, HEAD, POST");
      refuse(405, "Nothing can be changed here.", response);
    } else {
      byte[] body = Content.Source.asInputStream(request).readNBytes(MOST_REQUEST_BYTES + 1);
      if (body.length > MOST_REQUEST_BYTES) {
        refuse(413, "The request is too large.", response);
      } else {
        answer(protocol, path, body, request, response);
      }
    }
  }

  private void answer(
      XmlProtocol protocol, String path, byte[] body, Request request, Response response)
      throws IOException {
    boolean soap =
        protocol instanceof Sru
            && String.valueOf(request.getHeaders().get(HttpHeader.CONTENT_TYPE))
                .startsWith("text/xml")
            && body.length > 0;
    List<Runnable> atEnd = new ArrayList<>();
    try {
      XmlProtocol.Reply reply =
          inTurn(
              protocol,
              new XmlProtocol.Call(
                  base(request, path),
                  soap ? Soap.parameters(body) : parameters(request, body),
                  atEnd::add));
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, "text/xml; charset=UTF-8");
      // Closed only if whole, so that a caller can tell a response that broke off.
      OutputStream out = new BufferedOutputStream(Content.Sink.asOutputStream(response), 128 << 10);
      XmlOut xml = new XmlOut(out);
      (soap ? Soap.around(reply) : reply).write(xml);
      xml.finish();
      out.close();
    } catch (Failure failure) {
      LOG.warn("{}: {}", path, failure.getMessage());
      boolean passes =
          failure.kind() == Failure.Kind.NOT_NOW || failure.kind() == Failure.Kind.NOT_FOUND;
      if (passes) {
        response.getHeaders().put(HttpHeader.RETRY_AFTER, 5);
      }
      refuse(
          passes ? 503 : 500,
          "The catalogue cannot be read" + (passes ? " just now." : "."),
          response);
    } finally {
      atEnd.forEach(Runnable::run);
    }
  }

  private XmlProtocol.Reply inTurn(XmlProtocol protocol, XmlProtocol.Call call) {
    try {
      if (!turns.tryAcquire(IDLE.toMillis() / 2, TimeUnit.MILLISECONDS)) {
        throw Failure.notNow("too many requests are waiting");
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    try {
      return protocol.answer(call);
    } finally {
      turns.release();
    }
  }

  private URI base(Request request, String path) {
    if (settings.url != null) {
      return URI.create(settings.url.toString().replaceFirst("/$", "") + path);
    }
    try {
      return new URI(
          "http",
          null,
          Request.getServerName(request),
          Request.getServerPort(request),
          path,
          null,
          null);
    } catch (URISyntaxException _) {
      return address().resolve(path);
    }
  }

  private static @Nullable Map<String, List<String>> parameters(Request request, byte[] body) {
    String encoded =
        Objects.toString(request.getHttpURI().getQuery(), "") + "&" + new String(body, UTF_8);
    MultiMap<String> parameters = new MultiMap<>();
    try {
      UrlEncoded.decodeUtf8To(encoded, 0, encoded.length(), parameters::add);
    } catch (IllegalArgumentException | IllegalStateException _) {
      return null;
    }
    parameters.remove("");
    return parameters;
  }

  private static void refuse(int status, String message, Response response) throws IOException {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "text/plain; charset=UTF-8");
    Content.Sink.write(response, true, UTF_8.encode(message + "\n"));
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
    oai.close();
  }
}

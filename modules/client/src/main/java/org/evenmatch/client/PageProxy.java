package org.evenmatch.client;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;

/**
 * Shows a cluster's web page to a browser that has no certificate. It listens on loopback only,
 * passes on only reads and overrides, and only those whose path starts with a secret. A cookie
 * would not do: browsers send it to every other port on this machine too.
 */
public final class PageProxy implements AutoCloseable {
  private static final int MOST_BYTES = 64 << 20;

  private static final int MOST_BODY_BYTES = 4 << 20;
  private static final Pattern OVERRIDES = Pattern.compile("/v1/datasets/([^/]+)/overrides");
  private static final Pattern POSITION = Pattern.compile("position=([0-9]+)");
  private static final String JSON = "application/json";
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final Pattern BOOKMARK = Pattern.compile("/[0-9a-f]{32}/");
  private static final String FORWARD_PATH = "/forward.js";
  private static final String STALE =
      "<!doctype html><title>Evenmatch</title><script src=\"%s\"></script>".formatted(FORWARD_PATH)
          + "<p>Open the address that 'evenmatch ui' printed. Your bookmarks then work again.";

  /** It gives no secret away: only a browser that has opened the present address knows it. */
  private static final String FORWARD =
      """
      const present = localStorage.getItem("page");
      if (present && present !== location.pathname) location.replace(present + location.hash);
      """;

  private record Reply(int status, String contentType, byte[] body) {
    static Reply text(int status, String message) {
      return text(status, "plain", message);
    }

    static Reply text(int status, String kind, String text) {
      return new Reply(
          status, "text/" + kind + "; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
    }
  }

  private final Client client;
  private final HttpServer server;
  private final String prefix;

  public PageProxy(Client client, int port) throws IOException {
    byte[] secret = new byte[16];
    new SecureRandom().nextBytes(secret);
    this.client = client;
    prefix = "/" + HexFormat.of().formatHex(secret) + "/";
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::serve);
    server.start();
  }

  /**
   * The page's address. Whoever knows it, on this machine, can read and override as the client can.
   */
  public URI uri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + prefix);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = reply(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.contentType());
      headers.set("Content-Security-Policy", POLICY);
      headers.set("Referrer-Policy", "no-referrer");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(reply.status(), reply.body().length);
      exchange.getResponseBody().write(reply.body());
    }
  }

  private Reply reply(HttpExchange exchange) throws IOException {
    URI uri = exchange.getRequestURI();
    String path = Objects.requireNonNullElse(uri.getRawPath(), "");
    if (path.equals(FORWARD_PATH)) {
      return Reply.text(200, "javascript", FORWARD);
    }
    byte[] start = Arrays.copyOf(path.getBytes(StandardCharsets.UTF_8), prefix.length());
    if (!MessageDigest.isEqual(start, prefix.getBytes(StandardCharsets.UTF_8))) {
      return BOOKMARK.matcher(path).matches()
          ? Reply.text(403, "html", STALE)
          : Reply.text(403, "Use the address that 'evenmatch ui' printed.");
    }
    String target = path.substring(prefix.length() - 1);
    Matcher overrides = OVERRIDES.matcher(target);
    try {
      if (exchange.getRequestMethod().equals("GET")) {
        return client.call(ApiCall.forward(target, uri.getRawQuery()), PageProxy::read);
      }
      return exchange.getRequestMethod().equals("POST") && overrides.matches()
          ? override(overrides.group(1), exchange)
          : Reply.text(405, "The page changes nothing but overrides.");
    } catch (Failure failure) {
      int status =
          switch (failure.kind()) {
            case BAD_INPUT -> 400;
            case NOT_FOUND -> 404;
            default -> 502;
          };
      return Reply.text(status, failure.getMessage());
    }
  }

  /** A browser sends JSON for another site only after a preflight request, which is refused. */
  private Reply override(String dataset, HttpExchange exchange) throws IOException {
    Headers headers = exchange.getRequestHeaders();
    if (!JSON.equals(headers.getFirst("Content-Type"))) {
      return Reply.text(415, "An override is sent as " + JSON + ".");
    }
    byte[] body = exchange.getRequestBody().readNBytes(MOST_BODY_BYTES + 1);
    if (body.length > MOST_BODY_BYTES) {
      return Reply.text(413, "The override is too large.");
    }
    // Only the page knows whether it still waits, so only the page may take a newer position.
    Matcher position = POSITION.matcher(String.valueOf(exchange.getRequestURI().getRawQuery()));
    if (!position.matches()) {
      return Reply.text(400, "An override needs a position.");
    }
    ApiCall call =
        ApiCall.post("datasets", dataset, "overrides")
            .with("position", position.group(1))
            .withKey(headers.getFirst("Idempotency-Key"))
            .sending(JSON, body);
    return client.call(call, PageProxy::read);
  }

  private static Reply read(ApiResponse response) throws IOException {
    byte[] body = response.body().readNBytes(MOST_BYTES + 1);
    if (body.length > MOST_BYTES) {
      throw Failure.badInput("Too large for the page; use the command line.");
    }
    return new Reply(response.status(), response.contentType(), body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}

package org.evenmatch.faults;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;

/**
 * Asks one chosen node, without retries, which the command line cannot do: so a deposed leader or a
 * node with an old disk gets the chance to answer wrongly.
 */
final class Http {
  interface Body {
    void read(InputStream body) throws IOException;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Request(String method, String path, Map<String, String> headers, byte[] content) {}

  /** How long a client of the API goes on to other nodes. */
  static final Duration RETRIES = Duration.ofSeconds(30);

  final List<String> addresses;
  private final SSLSocketFactory sockets;

  Http(Path connectionFile) throws IOException, GeneralSecurityException {
    JsonNode file =
        History.JSON.valueToTree(
            new Load(LoadSettings.builder().build())
                .loadFromString(Files.readString(connectionFile)));
    addresses = file.get("addresses").valueStream().map(JsonNode::asString).toList();
    String pem = Files.readString(connectionFile.resolveSibling(file.get("key").asString()));
    var key =
        new PKCS8EncodedKeySpec(
            Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", "")));
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry(
        "authority",
        certificates(connectionFile.resolveSibling(file.get("authority").asString()))[0]);
    store.setKeyEntry(
        "client",
        KeyFactory.getInstance("EC").generatePrivate(key),
        new char[0],
        certificates(connectionFile.resolveSibling(file.get("certificate").asString())));
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, new char[0]);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    sockets = context.getSocketFactory();
  }

  /**
   * Fills in the operation, with the exit code that matches the status. A broken call is "not now".
   * An operation that is tried again keeps its start.
   */
  Op get(Op op, String address, String path, Duration silence, Body body) {
    return call(new Request("GET", path, Map.of(), null), op, address, silence, body);
  }

  /** As a client that uses each connection once, and so cannot take its end for an error. */
  Op getAndClose(Op op, String address, String path, Duration silence, Body body) {
    var request = new Request("GET", path, Map.of("Connection", "close"), null);
    return call(request, op, address, silence, body);
  }

  /** Sends the operation's key, and keeps the answer. */
  Op post(Op op, String address, String path, byte[] content) {
    return call(
        new Request(
            "POST",
            path,
            Map.of("Idempotency-Key", op.key, "Content-Type", "application/octet-stream"),
            content),
        op,
        address,
        Duration.ofSeconds(10),
        in -> op.answer = History.JSON.readTree(in.readAllBytes()).toString());
  }

  /** A POST that changes nothing, and answers with text. */
  Op ask(Op op, String address, String path, byte[] content) {
    return call(
        new Request("POST", path, Map.of("Content-Type", "application/octet-stream"), content),
        op,
        address,
        Duration.ofSeconds(10),
        in -> op.answer = new String(in.readAllBytes(), StandardCharsets.UTF_8));
  }

  Op delete(Op op, String path) {
    return call(
        new Request("DELETE", path, Map.of(), null),
        op,
        addresses.getFirst(),
        Duration.ofSeconds(30),
        InputStream::readAllBytes);
  }

  void drop(String dataset) {
    Position read = position(addresses.getFirst(), Duration.ofSeconds(30)).orElse(Position.NONE);
    delete(new Op(), "/v1/datasets/" + dataset + "/publications?" + read.parameter());
    delete(new Op(), "/v1/datasets/" + dataset + "?" + read.parameter());
  }

  /** The query parameter with a position, and the cluster that gave it out. */
  record Position(String parameter, String cluster) {
    static final Position NONE = new Position("", "");
  }

  /** The current position, if the node answers. */
  Optional<Position> position(String address, Duration silence) {
    Op op = new Op();
    Body read = in -> op.answer = History.JSON.readTree(in.readAllBytes()).get("position") + "";
    return get(op, address, "/v1/position", silence, read).ok()
        ? Optional.of(new Position("position=" + op.answer, op.cluster))
        : Optional.empty();
  }

  private Op call(Request request, Op op, String address, Duration silence, Body body) {
    op.request = "https://" + address + request.path();
    op.start = op.start == 0 ? History.now() : op.start;
    op.exit = 0;
    op.message = "";
    try {
      var connection = (HttpsURLConnection) URI.create(op.request).toURL().openConnection();
      connection.setRequestMethod(request.method());
      request.headers().forEach(connection::setRequestProperty);
      connection.setSSLSocketFactory(sockets);
      // All nodes share one certificate, so the cluster's own authority is the whole check.
      connection.setHostnameVerifier((_, session) -> session.isValid());
      connection.setConnectTimeout((int) silence.toMillis());
      connection.setReadTimeout((int) silence.toMillis());
      if (request.content() != null) {
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(request.content().length);
        connection.getOutputStream().write(request.content());
      }
      int status = connection.getResponseCode();
      op.cluster = String.valueOf(connection.getHeaderField("Evenmatch-Cluster"));
      try (InputStream in =
          status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
        if (status == 200) {
          body.read(in);
        } else {
          String error = in == null ? "" : new String(in.readAllBytes(), StandardCharsets.UTF_8);
          op.message = "%d %.400s".formatted(status, error.replaceAll("\\s+", " "));
          op.exit = exit(status, error);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      op.exit = 3;
      op.message = e.toString();
    }
    op.end = History.now();
    return op;
  }

  private static int exit(int status, String error) {
    if (status == 503 || error.contains("\"not_now\"")) {
      return 3;
    }
    return error.contains("\"job_ended\"") ? 4 : status == 400 || status == 404 ? 2 : 1;
  }

  boolean isReady(String address) {
    return get(new Op(), address, "/ready", Duration.ofSeconds(2), InputStream::readAllBytes).ok();
  }

  private static Certificate[] certificates(Path pem) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(pem)) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(in)
          .toArray(Certificate[]::new);
    }
  }
}

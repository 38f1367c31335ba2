package org.evenmatch.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;

/** The bucket {@code bucket} on loopback, which can misbehave as real stores do. */
public final class FakeBucket implements AutoCloseable {
  private static final String ROLE_KEYS =
      """
      <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
      <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
      <SessionToken>t</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration></Credentials>
      <AssumedRoleUser><Arn>arn:aws:sts::1:assumed-role/r/s</Arn></AssumedRoleUser>
      </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
      """;
  private static final int PAGE = 1_000;
  private static final String TOKEN = "a+b/c==";

  public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  /** Each request as its method and its target. */
  public final List<String> requests = new CopyOnWriteArrayList<>();

  /** Sees each request first, and gives the status with which it fails, or 0. */
  public volatile ToIntFunction<String> fault = _ -> 0;

  /** The keys that listings leave out. */
  public volatile Predicate<String> unlisted = _ -> false;

  /** The answer that ends a multipart upload, of which nothing is ever stored. */
  volatile String completion = "";

  /** The parts that were taken, in their order. */
  final List<byte[]> parts = new CopyOnWriteArrayList<>();

  /** The form of the last request for a role's keys, and the header of the last write. */
  volatile String tokenRequest = "";

  volatile String authorization = "";

  volatile boolean losesWrites;
  volatile boolean readsNoUploads;
  volatile boolean ignoresRange;
  volatile boolean ignoresIfMatch;
  volatile boolean gzips;

  /** Each download breaks off after so many bytes. */
  volatile int breaksAfter = Integer.MAX_VALUE;

  private final HttpServer server;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  public FakeBucket() throws IOException {
    this(HttpServer.create());
  }

  FakeBucket(HttpServer unbound) throws IOException {
    server = unbound;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          answer(exchange);
          exchange.close();
        });
    server.start();
  }

  public String url() {
    return (server instanceof HttpsServer ? "https" : "http")
        + "://127.0.0.1:"
        + server.getAddress().getPort();
  }

  public Map<String, String> environment() {
    return environment(url());
  }

  /**
   * The variables for a test server at this URL. The server also stands in for all metadata
   * services, in this process too, so that not even a broken guard lets a request leave the
   * machine.
   */
  public static Map<String, String> environment(String url) {
    System.setProperty("aws.ec2MetadataServiceEndpoint", url);
    System.setProperty("aws.containerServiceEndpoint", url);
    System.setProperty("aws.containerCredentialsFullUri", url);
    return Map.of(
        "AWS_EC2_METADATA_SERVICE_ENDPOINT",
        url,
        "AWS_CONTAINER_SERVICE_ENDPOINT",
        url,
        "AWS_CONTAINER_CREDENTIALS_FULL_URI",
        url,
        "AWS_ENDPOINT_URL_S3",
        url,
        "AWS_ENDPOINT_URL_STS",
        url,
        "AWS_ACCESS_KEY_ID",
        "test",
        "AWS_SECRET_ACCESS_KEY",
        "testsecret",
        "AWS_CONFIG_FILE",
        "/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE",
        "/dev/null");
  }

  public BucketStore store(String folder) {
    return new BucketStore(
        new BucketUrl("bucket", folder), environment(), Duration.ofSeconds(5), 8 << 20);
  }

  public void put(String key, String content) {
    objects.put(key, content.getBytes(UTF_8));
  }

  private void answer(HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    String key = exchange.getRequestURI().getPath().replaceFirst("^/bucket/?", "");
    if (readsNoUploads && method.equals("PUT")) {
      closed.join();
    }
    byte[] body = exchange.getRequestBody().readAllBytes();
    requests.add(method + " " + exchange.getRequestURI());
    int refusal = fault.applyAsInt(method + " " + exchange.getRequestURI());
    byte[] object = objects.get(key);
    boolean ofParts = exchange.getRequestURI().getRawQuery() != null;
    if (refusal != 0) {
      exchange.sendResponseHeaders(refusal, -1);
    } else if (key.equals("/")) {
      tokenRequest = URLDecoder.decode(new String(body, UTF_8), UTF_8);
      send(exchange, 200, ROLE_KEYS.getBytes(UTF_8));
    } else if (key.isEmpty()) {
      send(exchange, 200, list(exchange.getRequestURI().getRawQuery()).getBytes(UTF_8));
    } else if (method.equals("POST")) {
      String begun =
          "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>";
      send(exchange, 200, (body.length == 0 ? begun : completion).getBytes(UTF_8));
    } else if (method.equals("PUT")) {
      authorization = exchange.getRequestHeaders().getFirst("Authorization");
      if (ofParts) {
        parts.add(body);
      }
      if (!losesWrites && !ofParts) {
        objects.put(key, body);
      }
      exchange.getResponseHeaders().set("ETag", tag(body));
      exchange.sendResponseHeaders(200, -1);
    } else if (method.equals("DELETE")) {
      if (!ofParts) {
        objects.remove(key);
      }
      exchange.sendResponseHeaders(204, -1);
    } else if (object == null) {
      send(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
    } else {
      download(exchange, object);
    }
  }

  private void download(HttpExchange exchange, byte[] object) throws IOException {
    String pinned = exchange.getRequestHeaders().getFirst("If-Match");
    String range = ignoresRange ? null : exchange.getRequestHeaders().getFirst("Range");
    if (pinned != null && !ignoresIfMatch && !pinned.equals(tag(object))) {
      exchange.sendResponseHeaders(412, -1);
      return;
    }
    int from = range == null ? 0 : Integer.parseInt(range.replaceAll("\\D", ""));
    byte[] body = Arrays.copyOfRange(object, from, object.length);
    exchange.getResponseHeaders().set("ETag", tag(object));
    if (range != null) {
      exchange
          .getResponseHeaders()
          .set("Content-Range", "bytes %d-%d/%d".formatted(from, object.length - 1, object.length));
    }
    if (gzips && pinned != null) {
      ByteArrayOutputStream packed = new ByteArrayOutputStream();
      try (OutputStream out = new GZIPOutputStream(packed)) {
        out.write(body);
      }
      body = packed.toByteArray();
      exchange.getResponseHeaders().set("Content-Encoding", "gzip");
    }
    int status = range == null ? 200 : 206;
    if (pinned != null && body.length > breaksAfter) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body, 0, breaksAfter);
      exchange.getResponseBody().flush();
      throw new IOException("the connection breaks");
    }
    send(exchange, status, body);
  }

  private String list(String query) {
    Map<String, String> asked = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      String[] sides = (pair + "=").split("=", -1);
      asked.put(sides[0], URLDecoder.decode(sides[1], UTF_8));
    }
    if (asked.containsKey("uploads")) {
      return "<ListMultipartUploadsResult/>";
    }
    int skipped =
        Integer.parseInt(asked.getOrDefault("continuation-token", "0").replace(TOKEN, ""));
    var rest =
        objects.entrySet().stream()
            .filter(each -> each.getKey().startsWith(asked.getOrDefault("prefix", "")))
            .filter(each -> !unlisted.test(each.getKey()))
            .skip(skipped)
            .toList();
    return "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>%s</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>"
        .formatted(
            rest.size() > PAGE,
            TOKEN + (skipped + PAGE),
            rest.stream()
                .limit(PAGE)
                .map(
                    each ->
                        "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                            .formatted(
                                URLEncoder.encode(each.getKey(), UTF_8),
                                each.getValue().length,
                                tag(each.getValue())))
                .collect(Collectors.joining()));
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.getResponseHeaders().set("Content-Length", String.valueOf(body.length));
      exchange.sendResponseHeaders(status, -1);
    } else {
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Not an MD5. */
  private static String tag(byte[] content) {
    return "\"version-" + Arrays.hashCode(content) + "\"";
  }

  @Override
  public void close() {
    closed.complete(true);
    server.stop(0);
  }
}

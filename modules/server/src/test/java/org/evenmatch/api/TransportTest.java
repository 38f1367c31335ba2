package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.evenmatch.service.load.Datasets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The client against real servers whose routes misbehave on purpose. */
@Timeout(120)
class TransportTest extends RouteFixture {
  @Test
  void passesOverSilentDeadAndStartingNodes() throws IOException {
    ServerSocket silent = own(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    TlsRpc starting = server();
    String live = serve(Route.get("/v1/x", Rights.READERS, _ -> Map.of("a", 1)));
    for (int i = 0; i < 3; i++) {
      Client client =
          client("127.0.0.1:" + silent.getLocalPort(), deadAddress(), starting.address(), live);
      assertThat(client.json(ApiCall.get("x")).path("a").asInt()).isEqualTo(1);
    }
  }

  @Test
  void givesUpWhenNoNodeAnswers() {
    Client client = client(deadAddress()).withPatience(Duration.ofMillis(200));
    assertFails(() -> client.json(ApiCall.get("x")), Failure.Kind.NOT_NOW, "no node answers");
  }

  @Test
  void goesOnAtANodeThatItsOwnNamedAndRemembersIt() throws IOException {
    otherNodes = List.of(serve(Route.get("/v1/x", Rights.READERS, _ -> Map.of("a", 1))));
    String cutOff =
        serve(
            Route.get(
                "/v1/x",
                Rights.READERS,
                _ -> {
                  throw Failure.notNow("no leader");
                }));
    SSLContext tls = Credentials.load(credentials, Role.CLIENT).clientContext();
    Path learned = Files.writeString(folder.resolve("nodes"), "not an address\n");
    List<String> given = List.of(cutOff, deadAddress());
    for (int command = 0; command < 2; command++) {
      Client client = own(new Client(tls, given, learned, Duration.ofSeconds(30)));
      assertThat(client.json(ApiCall.get("x")).path("a").asInt()).isEqualTo(1);
      // Only the file can tell the second, whose given nodes are all dead.
      otherNodes = List.of();
      for (TlsRpc server : servers) {
        if (server.address().equals(cutOff)) {
          server.close();
        }
      }
    }
  }

  @Test
  void aNamedNodeWithASlowHandshakeGoesBeforeALearnedOne() throws IOException {
    String other = serve(Route.get("/v1/x", Rights.READERS, _ -> Map.of("a", 1)));
    int port =
        Integer.parseInt(
            serve(Route.get("/v1/x", Rights.READERS, _ -> Map.of("a", 2))).split(":", -1)[1]);
    ServerSocket slow = own(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    CompletableFuture<Void> _ =
        CompletableFuture.runAsync(
            () ->
                Uncheck.run(
                    () -> {
                      try (Socket near = slow.accept();
                          Socket far = new Socket(InetAddress.getLoopbackAddress(), port)) {
                        Threads.sleep(Duration.ofMillis(800));
                        Thread.startVirtualThread(
                            () ->
                                IOUtils.closeQuietly(
                                    () -> far.getInputStream().transferTo(near.getOutputStream())));
                        near.getInputStream().transferTo(far.getOutputStream());
                      }
                    }),
            Thread::startVirtualThread);
    SSLContext tls = Credentials.load(credentials, Role.CLIENT).clientContext();
    String given = "127.0.0.1:" + slow.getLocalPort();
    Path learned =
        Files.write(folder.resolve("nodes"), List.of("cluster c1", "from " + given, other));
    Client client = own(new Client(tls, List.of(given), learned, Duration.ofSeconds(30)));
    assertThat(client.json(ApiCall.get("x")).path("a").asInt()).isEqualTo(2);
  }

  @Test
  void patienceAlsoBoundsTheWaitForAHandshake() throws IOException {
    ServerSocket silent = own(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    Client client = client("127.0.0.1:" + silent.getLocalPort()).withPatience(Duration.ZERO);
    assertFails(
        () -> client.json(ApiCall.get("x")), Failure.Kind.NOT_NOW, "none was reached in time");
  }

  @Test
  void leavesANodeThatHangsWithoutALeader() {
    Route route =
        Route.get(
            "/v1/x",
            Rights.READERS,
            _ -> {
              if (first.getAndSet(false)) {
                ready.set(false);
                new Semaphore(0).acquireUninterruptibly();
              }
              return Map.of("a", 2);
            });
    assertThat(client(serve(route), serve(route)).json(ApiCall.get("x")).path("a").asInt())
        .isEqualTo(2);
  }

  @Test
  void sendsAPipeAgainUnderTheSameKey() throws IOException {
    byte[] piped = new byte[3_000_000];
    new Random(1).nextBytes(piped);
    Path empty = Files.createFile(folder.resolve("empty.csv"));
    Path odd = Files.writeString(folder.resolve("a b; 1.csv"), "id\r\n--\r\n\r");
    List<String> keys = new CopyOnWriteArrayList<>();
    Map<String, byte[]> received = new ConcurrentHashMap<>();
    Route route =
        Route.post(
            "/v1/x",
            Rights.OPERATORS,
            request -> {
              keys.add(request.idempotencyKey());
              Iterator<Datasets.File> files = request.files();
              if (first.getAndSet(false)) {
                files.next().bytes().skipNBytes(1_000_000);
                throw Failure.notNow("try again");
              }
              while (files.hasNext()) {
                Datasets.File file = files.next();
                received.put(file.name(), file.bytes().readAllBytes());
              }
              return Map.of();
            });
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(piped));
    try (UploadBody upload = new UploadBody(List.of(Path.of("-"), empty, odd))) {
      client(serve(route)).json(ApiCall.post("x").sending(upload));
    } finally {
      System.setIn(standardInput);
    }
    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
    assertThat(received)
        .hasSize(3)
        .containsEntry("stdin", piped)
        .containsEntry(empty.toString(), new byte[0])
        .containsEntry(odd.toString(), Files.readAllBytes(odd));
  }

  @Test
  void hearsARefusalDuringAnEndlessUpload() {
    Route route =
        Route.post(
            "/v1/x",
            Rights.OPERATORS,
            _ -> {
              throw Failure.badInput("line 2 is bad");
            });
    ApiCall call =
        ApiCall.post("x")
            .sending(
                body(
                    out -> {
                      while (true) {
                        out.write(new byte[65_536]);
                      }
                    }));
    assertFails(() -> client(serve(route)).json(call), Failure.Kind.BAD_INPUT, "line 2 is bad");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUploadThatFailsLocallyNeverLooksWhole(boolean byError) throws Exception {
    CompletableFuture<Boolean> whole = new CompletableFuture<>();
    Route route =
        Route.post(
            "/v1/x",
            Rights.OPERATORS,
            request -> {
              try {
                request.files().next().bytes().readAllBytes();
                whole.complete(true);
                return Map.of();
              } finally {
                whole.complete(false);
              }
            });
    ApiCall call =
        ApiCall.post("x")
            .sending(
                body(
                    out -> {
                      out.write(new byte[200_000]);
                      out.flush();
                      if (byError) {
                        throw new OutOfMemoryError("the disk failed");
                      }
                      throw Failure.damaged("the disk failed");
                    }));
    assertFails(
        () -> client(serve(route)).json(call),
        byError ? Failure.Kind.INTERNAL : Failure.Kind.DAMAGED,
        "the disk failed");
    assertThat(whole.get()).isFalse();
  }

  @Test
  void carriesMoreParametersThanAUrlHolds() {
    List<String> ids = IntStream.range(0, 100_000).mapToObj(i -> "é &+%=" + i).toList();
    List<String> seen = new CopyOnWriteArrayList<>();
    Route route =
        Route.get(
                "/v1/x",
                Rights.READERS,
                request -> {
                  seen.addAll(request.all("record"));
                  return Map.of();
                })
            .taking("record");
    client(Role.READ_ONLY, serve(route, route.asForm()))
        .download(ApiCall.get("x").with("record", ids).orAsForm(), List.of(), (_, _) -> {});
    assertThat(seen.equals(ids)).isTrue();
  }

  @Test
  void refusesWhatIsNotAllowed() {
    String address =
        serve(
            Route.post(
                "/v1/x", Rights.OPERATORS, request -> Map.of("length", request.text().length())));
    Client client = client(address);
    ApiCall post = ApiCall.post("x");
    assertFails(
        () -> client(Role.READ_ONLY, address).json(post), Failure.Kind.BAD_INPUT, "read-only");
    assertFails(() -> client.json(post.with("typo", 1)), Failure.Kind.BAD_INPUT, "'typo'");
    assertFails(() -> client.json(ApiCall.get("x")), Failure.Kind.BAD_INPUT, "does not take GET");
    assertFails(
        () -> client.json(post.sending("text/plain", new byte[ApiRequest.MAX_TEXT_BYTES + 1])),
        Failure.Kind.BAD_INPUT,
        "4 MiB");
    credentials = folder.resolve("another cluster");
    Issuer.create(credentials, Issuer.DEFAULT_HOSTS);
    assertFails(() -> client(address).json(post), Failure.Kind.BAD_INPUT, "credentials");
  }

  @Test
  void aSemicolonIsPartOfAName() {
    String address =
        serve(Route.get("/v1/{name}", Rights.READERS, request -> request.variable("name")));

    assertThat(client(address).json(ApiCall.forward("/v1/books;old", null)).asString())
        .isEqualTo("books;old");
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/%zz HTTP/1.1, 0, 400",
    "DELETE /v1/a%2Fb HTTP/1.1, 0, 400",
    "GET /ready HTTP/1.1, 9000, 431",
    "GET /ready HTTP/3.0, 0, 505"
  })
  void theWebServersOwnRefusalsAreJson(String line, int padding, int status) throws IOException {
    String answer =
        raw(serve(), line + "\r\nHost: a\r\nConnection: close\r\nX: " + "x".repeat(padding));

    assertThat(answer).startsWith("HTTP/1.1 " + status).contains("Content-Type: application/json");
    JsonNode problem = JsonMapper.shared().readTree(answer.split("\r\n\r\n", 2)[1]);
    assertThat(problem.path("kind").asString()).isEqualTo("bad_input");
    assertThat(problem.path("message").asString()).contains("refused: ").doesNotContain("null");
  }

  private static ApiCall.Body body(Download.Writer writer) {
    return new ApiCall.Body() {
      @Override
      public String contentType() {
        return "text/csv";
      }

      @Override
      public void writeTo(OutputStream out) throws IOException {
        writer.writeTo(out);
      }
    };
  }

  @Test
  void aLargeAnswerIsSentWhileItIsWritten() throws IOException {
    String address =
        serve(
            Route.get(
                "/v1/list",
                Rights.READERS,
                _ -> Map.of("list", Collections.nCopies(100_000, "a reject"))));

    String answer = raw(address, "GET /v1/list HTTP/1.1\r\nHost: localhost\r\nConnection: close");

    assertThat(answer.substring(0, answer.indexOf("\r\n\r\n"))).doesNotContain("Content-Length");
    assertThat(client(address).json(ApiCall.get("list")).path("list").size()).isEqualTo(100_000);
  }
}

package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.Failure;
import org.evenmatch.client.Call;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.client.Upload;
import org.evenmatch.format.RowWriter;
import org.evenmatch.format.TableFormat;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.evenmatch.service.Datasets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The client against real servers whose routes misbehave on purpose. */
@Timeout(120)
class TransportTest {
  @TempDir Path folder;
  private final List<AutoCloseable> open = new ArrayList<>();
  private final AtomicBoolean first = new AtomicBoolean(true);
  private final AtomicBoolean ready = new AtomicBoolean(true);
  private Path credentials;

  @BeforeEach
  void issueCredentials() {
    credentials = folder.resolve("credentials");
    Issuer.create(credentials, Issuer.DEFAULT_HOSTS);
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable closeable : open) {
      closeable.close();
    }
  }

  @Test
  void passesOverSilentDeadAndStartingNodes() throws IOException {
    ServerSocket silent = own(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    TlsRpc starting = server();
    String live = serve(Route.get("/v1/x", _ -> Map.of("a", 1)));
    for (int i = 0; i < 3; i++) {
      Client client =
          client("127.0.0.1:" + silent.getLocalPort(), deadAddress(), starting.address(), live);
      assertThat(client.json(Call.get("x")).path("a").asInt()).isEqualTo(1);
    }
  }

  @Test
  void givesUpWhenNoNodeAnswers() {
    Client client = client(deadAddress()).withPatience(Duration.ofMillis(200));
    assertFails(() -> client.json(Call.get("x")), Failure.Kind.NOT_NOW, "no node answers");
  }

  @Test
  void leavesANodeThatHangsWithoutALeader() {
    Route route =
        Route.get(
            "/v1/x",
            _ -> {
              if (first.getAndSet(false)) {
                ready.set(false);
                new Semaphore(0).acquireUninterruptibly();
              }
              return Map.of("a", 2);
            });
    assertThat(client(serve(route), serve(route)).json(Call.get("x")).path("a").asInt())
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
            exchange -> {
              keys.add(exchange.idempotencyKey());
              Iterator<Datasets.File> files = exchange.files();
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
    try (Upload upload = new Upload(List.of(Path.of("-"), empty, odd))) {
      client(serve(route)).json(Call.post("x").sending(upload));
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
            _ -> {
              throw Failure.badInput("line 2 is bad");
            });
    Call call =
        Call.post("x")
            .sending(
                body(
                    out -> {
                      while (true) {
                        out.write(new byte[65_536]);
                      }
                    }));
    assertFails(() -> client(serve(route)).json(call), Failure.Kind.BAD_INPUT, "line 2 is bad");
  }

  @Test
  void anUploadThatFailsLocallyNeverLooksWhole() throws Exception {
    CompletableFuture<Boolean> whole = new CompletableFuture<>();
    Route route =
        Route.post(
            "/v1/x",
            exchange -> {
              try {
                exchange.files().next().bytes().readAllBytes();
                whole.complete(true);
                return Map.of();
              } finally {
                whole.complete(false);
              }
            });
    Call call =
        Call.post("x")
            .sending(
                body(
                    out -> {
                      out.write(new byte[200_000]);
                      out.flush();
                      throw Failure.damaged("the disk failed");
                    }));
    assertFails(() -> client(serve(route)).json(call), Failure.Kind.DAMAGED, "the disk failed");
    assertThat(whole.get()).isFalse();
  }

  @Test
  void resumesBrokenPartsWithoutLosingOrDoublingRows() {
    Set<Integer> broken = ConcurrentHashMap.newKeySet();
    Route route =
        table(
            (part, rows) -> {
              for (int row = 0; row < 30_000; row++) {
                if (row == 20_000 && broken.add(part)) {
                  throw Failure.notNow("a node died");
                }
                rows.text("a\"\n" + part + "-" + row);
                rows.endRow();
              }
            });
    JsonNode layout = JsonMapper.shared().readTree("{\"threads\":3,\"parts\":[{},{},{}]}");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new Export(client(serve(route), serve(route)), Call.get("x"), TableFormat.CSV, layout)
        .writeTo(out);
    String csv = out.toString(StandardCharsets.UTF_8);
    assertThat(broken).hasSize(3);
    assertThat(csv).startsWith("id\n\"a");
    List<String> rows = List.of(csv.substring(3).split("(?<=[0-9]\"\n)"));
    assertThat(new HashSet<>(rows)).hasSize(90_000).hasSameSizeAs(rows);
    assertThat(rows).allMatch(row -> row.matches("\"a\"\"\n[0-2]-[0-9]+\"\n"));
  }

  @Test
  void resumesParquetToTheSameBytes() {
    AtomicInteger breaks = new AtomicInteger();
    Route route =
        table(
            (_, rows) -> {
              Random random = new Random(1);
              for (int row = 0; row < 900_000; row++) {
                rows.text(new UUID(random.nextLong(), random.nextLong()).toString());
                rows.endRow();
              }
              if (breaks.getAndIncrement() == 0) {
                throw Failure.notNow("a node died");
              }
            });
    Export export = new Export(client(serve(route)), Call.get("x"), TableFormat.PARQUET, null);
    ByteArrayOutputStream resumed = new ByteArrayOutputStream();
    ByteArrayOutputStream calm = new ByteArrayOutputStream();
    export.writeTo(resumed);
    export.writeTo(calm);
    assertThat(breaks).hasValue(3);
    assertThat(Arrays.mismatch(resumed.toByteArray(), calm.toByteArray())).isEqualTo(-1);
  }

  @Test
  void refusesToSpliceAnExportThatChanged() {
    Route route =
        table(
            (_, rows) -> {
              boolean breaks = first.getAndSet(false);
              manyRows(rows, breaks ? "a" : "b");
              if (breaks) {
                throw Failure.notNow("a node died");
              }
            });
    assertFails(() -> download(route), Failure.Kind.NOT_NOW, "cannot be resumed");
  }

  @Test
  void namesWhatIsMissingEvenAfterRowsWereSent() {
    Route route =
        table(
            (_, rows) -> {
              manyRows(rows, "a");
              throw Failure.damaged("every copy of file 7 is gone");
            });
    assertFails(() -> download(route), Failure.Kind.DAMAGED, "every copy of file 7 is gone");
  }

  @Test
  void carriesMoreParametersThanAUrlHolds() {
    List<String> ids = IntStream.range(0, 5_000).mapToObj(i -> "é &+%=" + i).toList();
    List<String> seen = new CopyOnWriteArrayList<>();
    Route route =
        Route.get(
                "/v1/x",
                exchange -> {
                  seen.addAll(exchange.all("record"));
                  return Map.of();
                })
            .taking("record");
    client(Role.READ_ONLY, serve(route, route.asForm()))
        .download(Call.get("x").with("record", ids), List.of(), (_, _) -> {});
    assertThat(seen).isEqualTo(ids);
  }

  @Test
  void refusesWhatIsNotAllowed() {
    String address =
        serve(Route.post("/v1/x", exchange -> Map.of("length", exchange.text().length())));
    Client client = client(address);
    Call post = Call.post("x");
    assertFails(
        () -> client(Role.READ_ONLY, address).json(post), Failure.Kind.BAD_INPUT, "read-only");
    assertFails(() -> client.json(post.with("typo", 1)), Failure.Kind.BAD_INPUT, "'typo'");
    assertFails(() -> client.json(Call.get("x")), Failure.Kind.BAD_INPUT, "does not take GET");
    assertFails(
        () -> client.json(post.sending("text/plain", new byte[Exchange.MAX_TEXT_BYTES + 1])),
        Failure.Kind.BAD_INPUT,
        "4 MiB");
    credentials = folder.resolve("another cluster");
    Issuer.create(credentials, Issuer.DEFAULT_HOSTS);
    assertFails(() -> client(address).json(post), Failure.Kind.BAD_INPUT, "credentials");
  }

  private void download(Route route) {
    new Export(client(serve(route)), Call.get("x"), TableFormat.CSV, null)
        .writeTo(OutputStream.nullOutputStream());
  }

  private static void manyRows(RowWriter rows, String prefix) {
    for (int row = 0; row < 200_000; row++) {
      rows.text(prefix + row);
      rows.endRow();
    }
  }

  private static Route table(BiConsumer<Integer, RowWriter> fill) {
    return Route.get(
            "/v1/x",
            exchange -> {
              TableFormat format = TableFormat.named(exchange.required("format"));
              Download.Writer writer =
                  out -> {
                    RowWriter rows = format.open(List.of("id"), null, out);
                    fill.accept(exchange.integer("part", 0, 0, 9), rows);
                    rows.finish();
                  };
              return new Download(
                  "text/csv", ResumedStream.from(exchange.optional("resume"), writer));
            })
        .taking("format", "part", "parts", "resume");
  }

  private static Call.Body body(Download.Writer writer) {
    return new Call.Body() {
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

  private static void assertFails(ThrowingCallable call, Failure.Kind kind, String message) {
    assertThatThrownBy(call)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(Failure.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }

  private String serve(Route... routes) {
    List<Route> all = new ArrayList<>(List.of(routes));
    all.add(
        Route.get(
            "/ready",
            _ -> {
              if (!ready.get()) {
                throw Failure.notNow("no leader");
              }
              return Map.of();
            }));
    TlsRpc rpc = server();
    ApiHandler handler = new ApiHandler(all, (_, _, _) -> {});
    open.add(handler::close);
    rpc.mount(handler);
    return rpc.address();
  }

  private TlsRpc server() {
    return own(new TlsRpc(Credentials.load(credentials, Role.NODE), "127.0.0.1", 0, "127.0.0.1"));
  }

  private String deadAddress() {
    TlsRpc stopped = server();
    stopped.close();
    return stopped.address();
  }

  private Client client(String... addresses) {
    return client(Role.CLIENT, addresses);
  }

  private Client client(Role role, String... addresses) {
    return own(
        new Client(
            Credentials.load(credentials, role).clientContext(),
            List.of(addresses),
            Duration.ofSeconds(30)));
  }

  private <T extends AutoCloseable> T own(T closeable) {
    open.add(closeable);
    return closeable;
  }
}

package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Exports that break off, against real servers. */
@Timeout(120)
class BrokenExportTest extends RouteFixture {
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
    new Export(client(serve(route), serve(route)), ApiCall.get("x"), TableFormat.CSV, layout)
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
    Export export = new Export(client(serve(route)), ApiCall.get("x"), TableFormat.PARQUET, null);
    ByteArrayOutputStream resumed = new ByteArrayOutputStream();
    ByteArrayOutputStream calm = new ByteArrayOutputStream();
    export.writeTo(resumed);
    export.writeTo(calm);
    assertThat(breaks).hasValue(3);
    assertThat(Arrays.mismatch(resumed.toByteArray(), calm.toByteArray())).isEqualTo(-1);
  }

  @Test
  void resumesWhenItsNodeFailedWhileTheOutputWasBlocked() {
    AtomicInteger attempts = new AtomicInteger();
    Route route =
        table(
            (_, rows) -> {
              manyRows(rows, "a");
              if (attempts.incrementAndGet() == 1) {
                throw Failure.notNow("a node died");
              }
            });
    Duration patience = Duration.ofSeconds(8);
    Client client = client(serve(route));
    ApiCall call = ApiCall.get("x").with("format", "csv");
    ByteArrayOutputStream resumed = new ByteArrayOutputStream();
    client
        .withPatience(patience)
        .download(
            call,
            List.of(),
            (bytes, length) -> {
              if (first.getAndSet(false)) {
                ready.set(false);
                Threads.sleep(patience.plusSeconds(1));
                ready.set(true);
              }
              resumed.write(bytes, 0, length);
            });
    ByteArrayOutputStream calm = new ByteArrayOutputStream();
    client.download(call, List.of(), Client.Sink.of(calm));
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

  @ParameterizedTest
  @ValueSource(strings = {"keep-alive", "close"})
  void aBrokenTableNeverReadsAsWhole(String connection) throws IOException {
    String address =
        serve(
            table(
                (_, rows) -> {
                  manyRows(rows, "a");
                  throw Failure.notNow("a node died");
                }));

    String answer =
        raw(address, "GET /v1/x?format=csv HTTP/1.1\r\nHost: a\r\nConnection: " + connection);

    assertThat(answer.substring(0, 500))
        .startsWith("HTTP/1.1 200")
        .contains("Transfer-Encoding: chunked");
    assertThat(answer.endsWith("\r\n0\r\n\r\n")).as("the last chunk is sent").isFalse();
  }

  @Test
  void refusesATableToAProtocolWithoutChunks() throws IOException {
    assertThat(raw(serve(table((_, _) -> {})), "GET /v1/x?format=csv HTTP/1.0"))
        .startsWith("HTTP/1.1 400")
        .contains("needs HTTP/1.1");
  }

  private void download(Route route) {
    new Export(client(serve(route)), ApiCall.get("x"), TableFormat.CSV, null)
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
            Rights.READERS,
            request -> {
              TableFormat format = TableFormat.named(request.required("format"));
              Download.Writer writer =
                  out -> {
                    RowWriter rows = format.open(List.of("id"), null, out);
                    fill.accept(request.integer("part", 0, 0, 9), rows);
                    rows.finish();
                  };
              return new Download(
                  "text/csv", ResumedStream.from(request.optional("resume"), writer));
            })
        .taking("format", "part", "parts", "resume");
  }
}

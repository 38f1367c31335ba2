package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MethodsTest extends RouteFixture {
  @Test
  void aLongSearchStaysAGet() {
    Route find =
        Route.get("/v1/find", Rights.READERS, request -> request.required("where").length());
    ByteArrayOutputStream answer = new ByteArrayOutputStream();

    client(serve(find.taking("where")))
        .download(
            ApiCall.get("find").with("where", "я".repeat(800)), List.of(), Client.Sink.of(answer));

    assertThat(answer.toString(StandardCharsets.UTF_8)).isEqualTo("800\n");
  }

  private final AtomicInteger calls = new AtomicInteger();
  private String address;

  @BeforeEach
  void start() {
    Download table = new Download("text/csv", out -> out.write(calls.incrementAndGet()));
    address =
        serve(
            Route.get("/v1/x", Rights.READERS, _ -> Map.of("a", 1)),
            Route.delete("/v1/x", Rights.OPERATORS, _ -> calls.incrementAndGet()),
            Route.post("/v1/change", Rights.OPERATORS, _ -> calls.incrementAndGet()),
            Route.get("/v1/table", Rights.READERS, _ -> table));
  }

  @Test
  void aRefusedMethodIsToldTheAllowedOnes() throws IOException {
    assertThat(ask("PUT /v1/x")).startsWith("HTTP/1.1 405").contains("Allow: DELETE, GET, HEAD\r");
    assertThat(ask("HEAD /v1/change")).startsWith("HTTP/1.1 405").contains("Allow: POST\r");
    assertThat(ask("PUT /v1/none")).startsWith("HTTP/1.1 404").doesNotContain("Allow");
    assertThat(calls).hasValue(0);
  }

  @Test
  void headAnswersAsGetWithoutABody() throws IOException {
    ready.set(false);
    Map<String, String> statuses = Map.of("/v1/x", "200", "/ready", "503", "/v1/table", "200");
    for (Map.Entry<String, String> each : statuses.entrySet()) {
      String answer = ask("HEAD " + each.getKey());
      assertThat(answer).startsWith("HTTP/1.1 " + each.getValue()).contains("Content-Type");
      assertThat(answer.split("\r\n\r\n", 2)[1]).isEmpty();
    }
    assertThat(ask("HEAD /v1/table")).doesNotContain("Content-Length");
    assertThat(calls).hasValue(0);
  }

  private String ask(String line) throws IOException {
    return raw(address, line + " HTTP/1.1\r\nHost: a\r\nConnection: close");
  }
}

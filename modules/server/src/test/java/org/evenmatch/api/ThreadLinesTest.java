package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that wait for a node's threads. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreadLinesTest extends RouteFixture {
  private final Semaphore begun = new Semaphore(0);
  private final CompletableFuture<Object> answer = new CompletableFuture<>();
  private final List<Socket> held = new ArrayList<>();

  @Test
  void dumpsLeaveThreadsFreeAndWaitOnWhileOtherRequestsAreRefused() throws Exception {
    Route.Endpoint slow =
        _ -> {
          begun.release();
          return answer.join();
        };
    String address =
        serve(
            Route.post("/v1/x", Rights.OPERATORS, slow).taking("replace"),
            Route.get("/v1/y", Rights.READERS, _ -> true));
    int half = memory.threads() / 2;
    hold(address, "x?replace=true", memory.threads() + 1);
    begun.acquire(half);
    assertThat(raw(address, "GET /v1/y HTTP/1.0")).endsWith("true\n");

    hold(address, "x", half);
    begun.acquire(half);
    assertThat(raw(address, "GET /v1/y HTTP/1.0")).startsWith("HTTP/1.1 503");

    answer.complete(true);
    for (Socket socket : held) {
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .endsWith("true\n");
    }
  }

  private void hold(String address, String target, int times) throws IOException {
    for (int i = 0; i < times; i++) {
      held.add(own(send(address, "POST /v1/" + target + " HTTP/1.0\r\nContent-Length: 0\r\n\r\n")));
    }
  }
}

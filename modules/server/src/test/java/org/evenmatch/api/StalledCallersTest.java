package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Callers who send a part of a body, to a server with two shares for loads. */
@Timeout(60)
class StalledCallersTest extends RouteFixture {
  private static final String HALF =
      "POST /v1/x HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 4\r\n\r\nab";

  private final Semaphore admitted = new Semaphore(0);
  private final Route load =
      Route.post(
          "/v1/x",
          Rights.OPERATORS,
          request -> {
            try (var _ = request.budget().reserve(MemoryUse.LOAD)) {
              admitted.release();
              return request.body().readAllBytes().length;
            }
          });

  @Test
  void anUploadMayPauseUntilAnotherWaitsForWhatItHolds() throws Exception {
    String address = serve(load);
    Socket paused = own(send(address, HALF));
    own(send(address, HALF));
    admitted.acquire(2);
    Thread.sleep(Duration.ofSeconds(6));
    paused.getOutputStream().write(new byte[2]);
    assertThat(answer(paused)).startsWith("HTTP/1.1 200");

    own(send(address, HALF));
    admitted.acquire();

    assertThat(answer(own(send(address, HALF + "cd")))).startsWith("HTTP/1.1 200");
  }

  @Test
  void slowButSteadyUploadsGoOnWhileAnotherWaits() throws Exception {
    String address = serve(load);
    List<Socket> callers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      callers.add(own(send(address, HALF.replace("Length: 4", "Length: 30"))));
    }

    for (int sent = 2; sent < 30; sent++) {
      Thread.sleep(250);
      for (Socket caller : callers) {
        caller.getOutputStream().write('x');
      }
    }

    for (Socket caller : callers) {
      assertThat(answer(caller)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void aRefusedUploadThatStandsStillIsCutOff() throws IOException {
    Route refusing =
        Route.post(
            "/v1/x",
            Rights.OPERATORS,
            _ -> {
              throw Failure.badInput("no");
            });
    String address = serve(refusing, Route.get("/v1/y", Rights.READERS, _ -> true));
    for (int i = 0; i < memory.threads(); i++) {
      assertThat(own(send(address, HALF)).getInputStream().read()).isEqualTo('H');
    }

    assertThat(answer(own(send(address, "GET /v1/y HTTP/1.0\r\n\r\n")))).endsWith("true\n");
  }

  @Test
  void aBodyIsCopiedWithoutAShare() throws Exception {
    Semaphore copies = new Semaphore(1);
    Route.Endpoint copy =
        request -> request.copyFiles(copies, 4, () -> Failure.badInput("long")).entries().size();
    Socket caller =
        own(send(serve(Route.post("/v1/x", Rights.READERS, copy).taking("file")), HALF));
    while (copies.availablePermits() > 0) {
      Thread.sleep(1);
    }

    assertThat(MemoryUse.values()).allMatch(use -> memory.budget().held(use) == 0);
    caller.getOutputStream().write(new byte[2]);
    assertThat(answer(caller)).startsWith("HTTP/1.1 200");
  }

  private static String answer(Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}

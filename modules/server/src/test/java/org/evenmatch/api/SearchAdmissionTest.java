package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SearchAdmissionTest extends RouteFixture {
  private static final int SHARES = 5;

  private final Semaphore endings = new Semaphore(0);
  private String address;

  @BeforeEach
  void start() {
    memory = memoryOf(512 << 20);
    Route.Endpoint export =
        request -> {
          request.takeShare(MemoryUse.EXPORT);
          Waits.acquire(endings, 1);
          return true;
        };
    Route.Endpoint search =
        request -> {
          request.takeSearchShare(request.flag("quick"));
          Waits.acquire(endings, request.flag("held") ? 1 : 0);
          return true;
        };
    address =
        serve(
            Route.get("/v1/export", Rights.READERS, export),
            Route.get("/v1/search", Rights.READERS, search).taking("quick", "held").asSearch());
  }

  @Test
  void aQuickSearchWaitsForNoExportAndNoLongSearch() throws Exception {
    List<Socket> held = ask("export", 2 * SHARES);
    await(() -> memory.budget().waiting(MemoryUse.EXPORT) == SHARES);
    held.addAll(ask("search?held=true", SHARES));
    await(() -> memory.longSearches().getQueueLength() == SHARES - SHARES / 2);

    assertThat(raw(address, "GET /v1/search?quick=true HTTP/1.0")).endsWith("true\n");

    assertAllAnswered(held);
  }

  @Test
  void searchesBeyondAFullLineAreRefusedAndThoseInItAnswered() throws Exception {
    List<Socket> held = ask("search?quick=true&held=true", SHARES);
    await(() -> endings.getQueueLength() == SHARES);
    held.addAll(ask("search?quick=true&held=true", memory.waitingSearches()));
    await(() -> memory.budget().waiting(MemoryUse.SEARCH) == memory.waitingSearches());

    assertThat(raw(address, "GET /v1/search?quick=true HTTP/1.0")).startsWith("HTTP/1.1 503");

    assertAllAnswered(held);
  }

  private List<Socket> ask(String target, int times) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    while (sockets.size() < times) {
      sockets.add(own(send(address, "GET /v1/" + target + " HTTP/1.0\r\n\r\n")));
    }
    return sockets;
  }

  private void assertAllAnswered(List<Socket> sockets) throws IOException {
    endings.release(sockets.size());
    for (Socket socket : sockets) {
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .endsWith("true\n");
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }
}

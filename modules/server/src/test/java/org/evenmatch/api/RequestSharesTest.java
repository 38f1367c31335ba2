package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.rpc.TlsRpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who takes one of a server's two shares for look-ups, and who must give it up. */
@Timeout(60)
class RequestSharesTest extends RouteFixture {
  private final Semaphore holding = new Semaphore(0);
  private final CompletableFuture<Object> end = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(strings = {"/v1/datasets", "/v1/datasets/d", "/v1/jobs/job-1/report"})
  void aListingWaitsForAShare(String path) throws Exception {
    Route holder = Route.get("/v1/x", Rights.READERS, request -> hold(request).join());
    String address =
        serve(
            Stream.of(
                    List.of(holder),
                    new DatasetRoutes(() -> "c1", null).routes(),
                    new JobRoutes(null, null).routes())
                .flatMap(List::stream)
                .toArray(Route[]::new));
    get(address, "/v1/x");
    get(address, "/v1/x");
    holding.acquire(2);

    CompletableFuture<Integer> answer = firstByte(get(address, path));
    while (!answer.isDone() && !memory.budget().isAwaited(MemoryUse.LOOK_UP)) {
      Thread.sleep(1);
    }
    boolean waited = !answer.isDone();
    end.complete(List.of());

    assertThat(waited).isTrue();
    assertThat(answer.get()).isEqualTo('H');
  }

  @Test
  void aJsonAnswerThatNobodyReadsGivesWayAndOneThatIsReadGoesOn() throws Exception {
    String text = "x".repeat(1000);
    Route endless =
        Route.get(
            "/v1/x",
            Rights.READERS,
            request -> {
              CompletableFuture<Object> over = hold(request);
              return Stream.generate(() -> text).takeWhile(_ -> !over.isDone()).iterator();
            });
    String address =
        serve(endless, Route.get("/v1/y", Rights.READERS, request -> hold(request).isDone()));
    Socket steady = get(address, "/v1/x");
    for (int i = 0; i < 100; i++) {
      readOn(steady);
    }
    get(address, "/v1/x");
    holding.acquire(2);

    CompletableFuture<Integer> third = firstByte(get(address, "/v1/y"));
    while (!third.isDone()) {
      readOn(steady);
    }
    end.complete(List.of());

    assertThat(third.get()).isEqualTo('H');
    assertThat(
            new String(steady.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                .contains("]"))
        .as("the array ends")
        .isTrue();
  }

  @Test
  void aWriteOfOneByteIsATransferToo() throws Exception {
    CompletableFuture<Failure> endedBy = new CompletableFuture<>();
    TlsRpc server = server();
    server.mount(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            RunningRequest running = new RunningRequest(request, memory);
            try (running) {
              running.takeShare(MemoryUse.LOOK_UP);
              own(memory.budget().reserve(MemoryUse.LOOK_UP));
              Thread.startVirtualThread(() -> memory.budget().reserve(MemoryUse.LOOK_UP).close());
              running.inTransfers(new Stalled()).write('x');
            } catch (IOException e) {
              endedBy.complete(running.endedBy());
              callback.failed(e);
            }
            return true;
          }
        });

    get(server.address(), "/v1/x");

    assertThat(endedBy.get()).hasMessageContaining("stood still");
  }

  /** A caller who takes nothing. */
  private static final class Stalled extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      try {
        new CountDownLatch(1).await();
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
    }
  }

  private CompletableFuture<Object> hold(ApiRequest request) {
    request.takeShare(MemoryUse.LOOK_UP);
    holding.release();
    return end;
  }

  private Socket get(String address, String path) throws IOException {
    return own(send(address, "GET " + path + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"));
  }

  private static CompletableFuture<Integer> firstByte(Socket socket) {
    return CompletableFuture.supplyAsync(
        () -> Uncheck.get(() -> socket.getInputStream().read()), Thread.ofPlatform()::start);
  }

  private static void readOn(Socket socket) throws IOException, InterruptedException {
    Thread.sleep(Duration.ofMillis(10));
    socket.getInputStream().skipNBytes(1 << 17);
  }
}

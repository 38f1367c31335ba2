package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.runtime.HeapReserve;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that announce their memory, in a heap of 128 MiB. */
@Timeout(60)
class OversizeAccountTest extends RouteFixture {
  private final Semaphore holding = new Semaphore(0);
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final Route needy =
      Route.post(
          "/v1/{mib}",
          Rights.OPERATORS,
          request -> {
            try (WorkingMemory work = new WorkingMemory("the work")) {
              work.need(Long.parseLong(request.variable("mib")) << 20);
              holding.release();
              return end.join();
            }
          });

  @Test
  void largeRequestsTakeTurnsAndSmallOnesPass() throws InterruptedException {
    Client client = client(serve(needy));
    List<CompletableFuture<Boolean>> answers =
        List.of(ask(client, "50"), ask(client, "50"), ask(client, "1"));
    holding.acquire(2);
    while (!memory.budget().isAwaited(MemoryUse.OVERSIZE) && holding.availablePermits() == 0) {
      Thread.sleep(1);
    }

    int third = holding.availablePermits();
    end.complete(true);

    assertThat(third).isZero();
    assertThat(answers).allMatch(CompletableFuture::join);
    assertThat(memory.budget().held(MemoryUse.OVERSIZE)).isZero();
  }

  @Test
  void anUploadTakesItsTurnOnlyOnceItHasArrived() throws Exception {
    Route upload =
        Route.post(
            "/v1/x/y",
            Rights.OPERATORS,
            request -> {
              int first = request.body().read();
              holding.release();
              new WorkingMemory("the work").need(50 << 20);
              return (char) first
                  + new String(request.body().readAllBytes(), StandardCharsets.UTF_8);
            });
    String address = serve(upload, needy);
    end.complete(true);
    Socket slow = own(send(address, "POST /v1/x/y HTTP/1.0\r\nContent-Length: 4\r\n\r\nab"));
    holding.acquire();

    assertThat(ask(client(address), "50").get()).isTrue();
    slow.getOutputStream().write("cd".getBytes(StandardCharsets.UTF_8));

    assertThat(new String(slow.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("abcd");
  }

  @Test
  void exportsThatWaitForTheirTurnLetOthersPassAndArriveWhole() throws Exception {
    Route table =
        Route.get(
            "/v1/{mib}",
            Rights.READERS,
            request -> {
              Download.Writer writer =
                  out -> {
                    request.takeShare(MemoryUse.EXPORT);
                    out.write(new byte[100_000]);
                    holding.release();
                    new WorkingMemory("the work")
                        .need(Long.parseLong(request.variable("mib")) << 20);
                    out.write(new byte[5]);
                  };
              return new Download("text/csv", ResumedStream.from(null, writer));
            });
    Client client = client(serve(table));
    Function<String, CompletableFuture<Integer>> read =
        mib ->
            CompletableFuture.supplyAsync(
                () -> client.call(ApiCall.get(mib), answer -> answer.body().readAllBytes().length),
                Thread.ofPlatform()::start);
    List<CompletableFuture<Integer>> large;
    try (var _ = memory.budget().reserve(MemoryUse.OVERSIZE)) {
      large = List.of(read.apply("50"), read.apply("50"));
      holding.acquire(2);

      assertThat(read.apply("1").get()).isEqualTo(100_005);
    }
    assertThat(large).map(CompletableFuture::join).containsOnly(100_005);
  }

  @Test
  void whatCanNeverFitIsRefusedWithTheLimit() {
    end.complete(true);
    Client client = client(serve(needy));

    assertFails(
        () -> client.json(ApiCall.post("65")),
        Failure.Kind.BAD_INPUT,
        "the work takes at least 65 MiB, over this node's limit of 64 MiB");
  }

  @Test
  void aReadHasAShareWithoutAskingForOne() {
    Client client =
        client(
            serve(
                Route.get("/v1/x", Rights.READERS, _ -> memory.budget().held(MemoryUse.LOOK_UP))));

    assertThat(client.json(ApiCall.get("x")).asLong()).isPositive();
  }

  @Test
  void aFullHeapEndsAnExport() throws Exception {
    Route export =
        Route.get(
            "/v1/x",
            Rights.READERS,
            request -> {
              request.takeShare(MemoryUse.EXPORT);
              holding.release();
              Waits.acquire(new Semaphore(0), 1);
              return true;
            });
    Socket caller = own(send(serve(export), "GET /v1/x HTTP/1.0\r\n\r\n"));
    caller.setSoTimeout(30_000);
    holding.acquire();

    // This is what the collector does in a full heap.
    Field bytes = HeapReserve.class.getDeclaredField("bytes");
    bytes.setAccessible(true);
    ((Reference<?>) bytes.get(HeapReserve.current())).enqueue();

    assertThat(new String(caller.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("503", "heap is full");
  }

  private static CompletableFuture<Boolean> ask(Client client, String mib) {
    return CompletableFuture.supplyAsync(
        () -> client.json(ApiCall.post(mib)).asBoolean(), Thread.ofPlatform()::start);
  }
}

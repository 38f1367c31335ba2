package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.assertj.core.api.Assertions;
import org.evenmatch.client.ApiCall;
import org.evenmatch.rpc.TlsRpc;
import org.junit.jupiter.api.Test;

/** A call at a node that says that it is not ready. */
class UnreadyNodeTest extends RouteFixture {
  @Test
  void aNodeThatIsStoppingSaysNotNow() throws IOException {
    TlsRpc rpc = server();
    ApiHandler handler =
        new ApiHandler(
            () -> cluster,
            List.of(),
            memory,
            (_, _, _) -> {},
            List::of,
            () -> Assertions.fail("no source calls here"));
    rpc.mount(handler);
    handler.close();

    assertThat(raw(rpc.address(), "GET /v1/x HTTP/1.1\r\nHost: a\r\nConnection: close"))
        .startsWith("HTTP/1.1 503")
        .contains("not_now");
  }

  @Test
  void aNewCallGoesElsewhereAtTheFirstRefusal() {
    Route route =
        Route.get(
            "/v1/x",
            _ -> {
              if (first.getAndSet(false)) {
                new Semaphore(0).acquireUninterruptibly();
              }
              return Map.of();
            });
    ready.set(false);
    client(serve(route), serve(route)).json(ApiCall.get("x"));
    assertThat(refusals).hasValue(1);
  }
}

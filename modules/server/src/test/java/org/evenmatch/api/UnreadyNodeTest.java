package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.Semaphore;
import org.evenmatch.client.ApiCall;
import org.junit.jupiter.api.Test;

/** A call at a node that says that it is not ready. */
class UnreadyNodeTest extends RouteFixture {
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

package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ErrorInRequestTest extends RouteFixture {
  @Test
  void anErrorIsAnsweredWithItsName() throws IOException {
    String address =
        serve(
            Route.get(
                "/v1/x",
                Rights.READERS,
                _ -> {
                  throw new NoClassDefFoundError("a codec");
                }));

    assertThat(raw(address, "GET /v1/x HTTP/1.1\r\nHost: a\r\nConnection: close"))
        .startsWith("HTTP/1.1 500")
        .contains("NoClassDefFoundError: a codec");
  }
}

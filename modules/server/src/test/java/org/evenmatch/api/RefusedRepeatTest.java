package org.evenmatch.api;

import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refusal that the key had no say in proves nothing about an earlier attempt. */
class RefusedRepeatTest extends RouteFixture {
  @ParameterizedTest
  @CsvSource({"403, NOT_NOW", "404, NOT_NOW", "400, BAD_INPUT"})
  void onlyTheKeysOwnRefusalSaysThatNothingWasChanged(int status, Failure.Kind expected) {
    loadClasses();
    AtomicInteger attempts = new AtomicInteger();
    Route route =
        Route.post(
                "/v1/x",
                Rights.OPERATORS,
                _ -> {
                  if (attempts.getAndIncrement() == 0) {
                    throw Failure.notNow("the leader is gone");
                  }
                  throw new HttpFailure(status, Failure.badInput("refused"));
                })
            .taking("position");
    Client client = client(serve(route));
    ApiCall change = ApiCall.post("x").with("position", 1);

    assertFails(() -> client.json(change), expected, "refused");
    assertFails(() -> client.json(change), Failure.Kind.BAD_INPUT, "refused");
  }
}

package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.evenmatch.base.Failure;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;

/** Clusters can share credentials, and a machine can move from one to another. */
class OtherClusterTest extends RouteFixture {
  private final AtomicInteger served = new AtomicInteger();
  private final Route route = Route.get("/v1/x", _ -> Map.of("calls", served.incrementAndGet()));

  @Test
  void whatWasLearnedThroughOtherAddressesIsNotUsed() {
    otherNodes = List.of(serve(route));
    ask("", serve(route));
    assertFails(() -> ask("", deadAddress()), Failure.Kind.NOT_NOW, "no node answers");
    assertThat(served).hasValue(1);
  }

  @Test
  void aLearnedMachineThatIsNowInAnotherClusterRefuses() {
    cluster = "c2";
    otherNodes = List.of(serve(route));
    cluster = "c1";
    String given =
        serve(
            Route.get(
                "/v1/x",
                _ -> {
                  throw Failure.notNow("no leader");
                }));
    for (int command = 0; command < 2; command++) {
      assertFails(() -> ask("", given), Failure.Kind.NOT_NOW, "");
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void aCopyOnALearnedAddressRefusesAndTeachesNothing() {
    move = () -> 7;
    String copy = serve(route);
    move = () -> 0;
    otherNodes = List.of(copy);
    String given = serve(route);
    ask("c1", given);
    servers.getLast().close();

    for (int command = 0; command < 2; command++) {
      assertFails(() -> ask("c1", given), Failure.Kind.NOT_NOW, "");
    }
    assertThat(served).hasValue(1);
    ask("c1", copy);
    assertThat(served).hasValue(2);
  }

  @Test
  void learnedNodesServeAfterAMoveThatAListedOneHasNamed() {
    AtomicInteger moves = new AtomicInteger();
    move = moves::get;
    otherNodes = List.of(serve(route));
    String given = serve(route);
    ask("c1", given);
    moves.set(7);
    ask("c1", given);
    servers.getLast().close();

    ask("c1", given);
    assertThat(served).hasValue(3);
  }

  @Test
  void onlyAListedNodeThatServesTakesTheMoveBack() {
    move = () -> 7;
    otherNodes = List.of(serve(route));
    AtomicInteger moves = new AtomicInteger(7);
    AtomicBoolean led = new AtomicBoolean(true);
    move = moves::get;
    String given =
        serve(
            Route.get(
                "/v1/x",
                _ -> {
                  if (!led.get()) {
                    throw Failure.notNow("no leader");
                  }
                  return Map.of();
                }));
    ask("c1", given);
    moves.set(0);
    led.set(false);
    ask("c1", given);
    assertThat(served).hasValue(1);

    led.set(true);
    ask("c1", given);
    servers.getLast().close();
    assertFails(() -> ask("c1", given), Failure.Kind.NOT_NOW, "");
    assertThat(served).hasValue(1);
  }

  @Test
  void aListedNodeWithoutALeaderStillTellsOfALaterMove() {
    assertFallbacksAfterRefusal(8, Failure.Kind.NOT_NOW, 0);
  }

  @Test
  @KnownIssue("a stale node's own refusal looks like that of a cluster without the move")
  void aStaleNodesRefusalTakesNoMoveBack() {
    assertFallbacksAfterRefusal(0, Failure.Kind.BAD_INPUT, 1);
  }

  private void assertFallbacksAfterRefusal(int named, Failure.Kind kind, int fallbacks) {
    move = () -> 7;
    otherNodes = List.of(serve(route));
    AtomicInteger moves = new AtomicInteger(7);
    move = moves::get;
    String given =
        serve(
            Route.get(
                "/v1/x",
                _ -> {
                  if (moves.get() == named) {
                    throw new Failure(kind, "refused");
                  }
                  return Map.of();
                }));
    ask("c1", given);
    moves.set(named);
    assertFails(() -> ask("c1", given), kind, "");

    servers.getLast().close();
    var _ = catchThrowable(() -> ask("c1", given));
    assertThat(served).hasValue(fallbacks);
  }

  @Test
  void aListedMachineOfAnotherClusterIsPassedOver() {
    cluster = "c2";
    String moved = serve(route);
    assertFails(() -> ask("c1", moved), Failure.Kind.NOT_NOW, "belongs to cluster c2, not to c1");
    assertThat(served).hasValue(0);
    ask("c2", moved);
    assertThat(served).hasValue(1);
  }

  private void ask(String meant, String address) {
    SSLContext tls = Credentials.load(credentials, Role.CLIENT).clientContext();
    Path learned = folder.resolve("nodes");
    own(new Client(tls, meant, List.of(address), learned, Duration.ofSeconds(4)))
        .json(ApiCall.get("x"));
  }

  @Test
  void noChangeGoesToANodeThatDoesNotNameItsCluster() {
    cluster = "";
    String old = serve(Route.get("/v1/position", _ -> Map.of("position", 1)));
    assertFails(
        () -> new ChangeSender(client(old)).apply(ApiCall.post("x")),
        Failure.Kind.BAD_INPUT,
        "release before 0.5.0");
  }
}

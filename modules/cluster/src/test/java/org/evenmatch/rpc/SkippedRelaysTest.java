package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class SkippedRelaysTest {
  private static final Operation<String, String> RELAYED =
      new Operation<>("same", String.class, String.class).viaRelays();
  private static final Operation<String, String> SHORT = RELAYED.viaShortcuts();

  private final LoopbackRpc.Network network = new LoopbackRpc.Network();
  private final LoopbackRpc caller = network.node("caller");
  private final LoopbackRpc relay = network.node("relay");

  @BeforeEach
  void connect() {
    network.node("holder").serve(RELAYED, text -> text);
    caller.setRoutes(address -> address.equals("holder") ? List.of("relay") : List.of());
  }

  @Test
  void aCallSkipsItsRelayOnceTheLinkHasWorked() {
    assertThat(isRelayed(SHORT)).isTrue();
    caller.takeShortcutsWhile(() -> true);
    assertThat(isRelayed(SHORT)).isTrue();
    while (isRelayed(SHORT)) {
      Threads.sleep(Duration.ofMillis(1));
    }

    assertThat(isRelayed(RELAYED)).isTrue();
    caller.takeShortcutsWhile(() -> false);
    assertThat(isRelayed(SHORT)).isTrue();
  }

  @Test
  void noCallWaitsForASilentLink() {
    network.silence("caller", "holder");
    caller.takeShortcutsWhile(() -> true);

    for (int call = 0; call < 50; call++) {
      assertThat(isRelayed(SHORT)).isTrue();
    }
  }

  private boolean isRelayed(Operation<String, String> operation) {
    long before = relay.bytesSent();
    assertThat(caller.call("holder", operation, "text", Duration.ofMinutes(1))).isEqualTo("text");
    return relay.bytesSent() > before;
  }
}

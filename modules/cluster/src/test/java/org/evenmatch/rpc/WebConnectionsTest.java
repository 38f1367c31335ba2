package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WebConnectionsTest {
  private long now;
  private final WebConnections connections = new WebConnections(() -> 3, () -> now);
  private final List<String> hungUp = new ArrayList<>();

  private WebConnections.Place open(String name) {
    WebConnections.Place place = connections.admit().orElseThrow();
    place.opened(() -> hungUp.add(name));
    now++;
    return place;
  }

  @Test
  void aNewConnectionReplacesTheLongestIdleOneAndNeverABusyOne() {
    WebConnections.Place busy = open("busy");
    busy.requestBegan();
    open("older");
    open("newer");
    assertThat(connections.admit()).as("while all have just come").isEmpty();

    now += WebConnections.LEAST_IDLE.toNanos();
    open("third").requestBegan();
    open("fourth").requestBegan();
    now += WebConnections.LEAST_IDLE.toNanos();

    assertThat(connections.admit()).as("while all are busy").isEmpty();
    busy.closed();
    assertThat(connections.admit()).isPresent();
    assertThat(hungUp).containsExactly("older", "newer");
  }
}

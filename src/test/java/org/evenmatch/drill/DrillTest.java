package org.evenmatch.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.rpc.LoopbackRpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillTest {
  @Test
  void scoresTilesAndLeavesNothingBehind(@TempDir Path scratch) {
    Exchange exchange =
        new Exchange("a", new LoopbackRpc.Network().node("a"), Optional::of, scratch, 2 << 20);

    assertThat(Drill.run("a", exchange, scratch, DrillRecords.make(2000, 1), () -> true))
        .isGreaterThan(2_000_000);
    assertThat(exchange.heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void givesWayToRealWorkAtAnyPoint(@TempDir Path scratch) {
    Exchange exchange =
        new Exchange("a", new LoopbackRpc.Network().node("a"), Optional::of, scratch, 2 << 20);
    for (int steps = 0; steps < 12; steps++) {
      AtomicInteger left = new AtomicInteger(steps);
      assertThatThrownBy(
              () ->
                  Drill.run(
                      "a",
                      exchange,
                      scratch,
                      DrillRecords.make(150, 0),
                      () -> left.getAndDecrement() > 0))
          .isInstanceOf(Failure.class)
          .hasMessageContaining("real work");
    }
    assertThat(exchange.heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }
}

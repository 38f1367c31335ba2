package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.rpc.LoopbackRpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillTest {
  @Test
  void scoresTilesAndLeavesNothingBehind(@TempDir Path scratch) {
    Exchange exchange =
        new Exchange("a", new LoopbackRpc.Network().node("a"), Optional::of, scratch, 2 << 20);

    assertThat(Drill.run(exchange)).isGreaterThan(2_000_000);
    assertThat(exchange.heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }
}

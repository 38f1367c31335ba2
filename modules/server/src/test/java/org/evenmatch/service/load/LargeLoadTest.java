package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;

/** Loads of enough pieces for other nodes to help. */
class LargeLoadTest extends DatasetsFixture {
  private static final int ROWS = 900_000;
  private static final int IDS = 50_021;

  private final StringBuilder rows = new StringBuilder();
  private final Map<String, String> expected = new HashMap<>();

  LargeLoadTest() {
    for (int row = 0; row < ROWS; row++) {
      rows.append(row % IDS).append(',').append(row).append('\n');
      expected.put("" + row % IDS, "" + row);
    }
  }

  @Test
  void laterRowsWinAlthoughAHelperFails() throws IOException {
    AtomicInteger failed = new AtomicInteger();
    Rpc broken = network.node("e:1");
    cluster.add("e", "e:1", broken);
    broken.serve(PieceService.OFFER, _ -> 3);
    broken.serveUpload(
        PieceService.READ,
        (_, _) -> {
          failed.incrementAndGet();
          throw Failure.notNow("this node is stopping");
        });
    BatchReceipt receipt = load(null, false, rows.toString());
    assertThat(receipt.displaced()).isEqualTo(ROWS - IDS);
    assertThat(current()).isEqualTo(expected);
    assertThat(failed.get()).isLessThanOrEqualTo(3);
  }

  @Test
  void aNodeHelpsWithNoLoadThatBeganBeforeItsOwnEnded() throws IOException {
    Rpc other = network.node("e:1");
    Duration timeout = Duration.ofMinutes(1);
    assertThat(other.call("b:1", PieceService.OFFER, Long.MAX_VALUE, timeout)).isPositive();
    load(null, false, "1,a\n");
    assertThat(other.call("b:1", PieceService.OFFER, Long.MAX_VALUE, timeout)).isZero();
    assertThat(other.call("b:1", PieceService.OFFER, 0L, timeout)).isPositive();
  }

  @Test
  void aLateFaultNamesItsLineAndLeavesNothing() {
    rows.insert(rows.indexOf(",800000\n"), ",more");
    assertThatThrownBy(() -> load(null, false, rows.toString()))
        .hasMessageContaining("line 800002: the row has 3 values");
    eventually(() -> collect() == 0);
  }
}

package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadPaceTest {
  private static final long SECOND = 1_000_000_000;

  private final LoadPace pace = new LoadPace(0);

  @Test
  void aCrowdedLeaderTakesAWholeOrdinaryDayAndABurstEachHour() {
    pace.setCrowded(true);
    SplittableRandom random = new SplittableRandom(1);
    long refused = 0;
    long now = 0;
    for (int hour = 1; hour <= 24; hour++) {
      for (int load = 0; load < 4000; load++) {
        refused += pace.admits(now) ? 0 : 1;
      }
      for (; now < hour * 3600L * SECOND; now += (long) (random.nextExponential() * SECOND / 50)) {
        refused += pace.admits(now) ? 0 : 1;
      }
    }
    assertThat(refused).isZero();
  }

  @Test
  void anExcessIsRefusedOnlyWhileTheLeaderIsCrowded() {
    assertThat(admitted(0)).isEqualTo(100_000);
    pace.setCrowded(true);
    assertThat(admitted(100)).isEqualTo(100 * LoadPace.LOADS_PER_SECOND);
    pace.setCrowded(false);
    assertThat(admitted(200)).isEqualTo(100_000);
  }

  /** Of 1,000 loads a second, for 100 seconds. */
  private long admitted(long fromSecond) {
    return LongStream.rangeClosed(1, 100_000)
        .filter(load -> pace.admits(fromSecond * SECOND + load * SECOND / 1000))
        .count();
  }
}

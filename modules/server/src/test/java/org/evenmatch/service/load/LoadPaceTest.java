package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.legacy.JoinMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  /** A 32nd of a leader of 512m with 4,000 sources, whose rounds have slowed to a minute. */
  @Test
  @KnownIssue(
      value = "with slow rounds, loads at the pace keep a small leader crowded",
      failsAt = "crowded")
  void aLeaderGetsRoomAgainAtThePace(@TempDir Path scratch) {
    CompactionFixture cluster = new CompactionFixture(scratch);
    new JoinMember(new Member("a", "a", "a:1", "", 1, (80 + 160 / 32) << 20))
        .apply(cluster.state());
    int stay = ArchiveFlow.Limits.DEFAULT.stay();
    int loads = 0;
    for (int round = 0; round < 2 * stay; round++) {
      for (int load = 0; load < 60 * LoadPace.LOADS_PER_SECOND / 32; load++) {
        String source = "s" + loads++ % (4000 / 32);
        cluster.load(source, false, List.of(new Row(source + ":" + loads, "v")));
      }
      // Only the publications that no fold can archive stay, and compaction keeps up.
      cluster.state().datasets().pin(CompactionFixture.DATASET, "edition-" + round);
      cluster.state().datasets().unpin("edition-" + (round - stay));
      cluster.compact(100);
    }

    assertThat(LoadPace.isCrowded(cluster.state())).as("crowded").isFalse();
  }

  /** Of 1,000 loads a second, for 100 seconds. */
  private long admitted(long fromSecond) {
    return LongStream.rangeClosed(1, 100_000)
        .filter(load -> pace.admits(fromSecond * SECOND + load * SECOND / 1000))
        .count();
  }
}

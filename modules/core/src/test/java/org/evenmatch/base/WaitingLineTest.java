package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WaitingLineTest {
  private final AtomicLong clock = new AtomicLong();

  @Test
  void aWaitEnds() {
    WaitingLine line = new WaitingLine(1, Duration.ofMillis(1), clock::get);
    assertThat(line.enter()).isTrue();
    assertThat(line.enter()).isFalse();

    clock.set(Duration.ofHours(1).toNanos());
    line.release();
    assertThat(line.enter()).isTrue();
  }

  @Test
  void aBurstPassesWholeAndOnlyThoseWhoFindTheLineLateAreRefused() throws Exception {
    WaitingLine line = new WaitingLine(0, Duration.ofHours(2), clock::get);
    List<Future<Boolean>> burst = new ArrayList<>();
    while (burst.size() < 1000) {
      FutureTask<Boolean> request = new FutureTask<>(line::enter);
      Thread.startVirtualThread(request);
      burst.add(request);
    }
    while (line.getQueueLength() < burst.size()) {
      Thread.sleep(1);
    }

    clock.set(Duration.ofMinutes(61).toNanos());
    assertThat(line.enter()).isFalse();

    line.release(burst.size() + 1);
    assertThat(burst).allMatch(Waits::result);
    assertThat(line.enter()).isTrue();
  }
}

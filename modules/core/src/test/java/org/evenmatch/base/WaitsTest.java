package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class WaitsTest {
  @Test
  void aCallThatHasBecomePointlessIsInterrupted() throws InterruptedException {
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch ended = new CountDownLatch(1);
    assertThatThrownBy(
            () ->
                Waits.unless(
                    () -> started.getCount() == 0,
                    "it has gone down",
                    () -> {
                      try {
                        started.countDown();
                        new CountDownLatch(1).await();
                        return "never";
                      } finally {
                        ended.countDown();
                      }
                    }))
        .hasMessage("it has gone down");
    ended.await();
  }

  @Test
  void otherCallsGiveTheirAnswerOrFailure() {
    assertThat(Waits.unless(() -> false, "", () -> 7)).isEqualTo(7);
    assertThatThrownBy(
            () ->
                Waits.unless(
                    () -> false,
                    "",
                    () -> {
                      throw Failure.badInput("its own");
                    }))
        .hasMessage("its own");
  }
}

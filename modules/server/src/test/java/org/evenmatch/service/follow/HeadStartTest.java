package org.evenmatch.service.follow;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeadStartTest {
  private final HeadStart.Delay calm = new HeadStart.Delay(ofSeconds(1));

  @Test
  void oneSlowPublicationDoesNotHoldTheNextJobBack() {
    assertThat(calm.after(ofSeconds(2), ofSeconds(6)).next()).isEqualTo(ofSeconds(1));
  }

  @Test
  void twoDo() {
    HeadStart.Delay delay = calm.after(ofSeconds(2), ofSeconds(6));

    assertThat(delay.after(ofSeconds(2), ofSeconds(5)).next()).isEqualTo(ofSeconds(3));
  }

  @Test
  void oneSlowJobHasTheNextStartAtOnce() {
    assertThat(calm.after(ofSeconds(6), ofSeconds(2)).next()).isLessThan(Duration.ZERO);
  }
}

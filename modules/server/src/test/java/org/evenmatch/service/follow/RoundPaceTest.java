package org.evenmatch.service.follow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job takes 20, its entities 10 and its publication 50. All that is under way began at 0. */
class RoundPaceTest {
  private final RoundPace pace = new RoundPace(0);

  @BeforeEach
  void playTwoRounds() {
    for (int round = 0; round < 2; round++) {
      pace.job.end(20);
      pace.entities.end(10);
      pace.publication.end(50);
    }
  }

  @Test
  void theNextEntitiesAreToEndWithTheLastPublication() {
    assertThat(pace.whilePublishing(5)).isEqualTo(15);
    assertThat(pace.whileGrouping(0)).isEqualTo(30);
  }

  @Test
  void slowEntitiesSetThePace() {
    pace.entities.end(100);
    pace.entities.end(100);

    assertThat(pace.whileGrouping(0)).isEqualTo(80);
  }

  @Test
  void oneSlowPublicationDoesNotHoldTheNextJobBackButTwoDo() {
    pace.publication.end(90);
    assertThat(pace.whilePublishing(0)).isEqualTo(20);

    pace.publication.end(80);
    assertThat(pace.whilePublishing(0)).isEqualTo(50);
  }

  @Test
  void aLateStepHoldsNoJobBack() {
    assertThat(pace.whilePublishing(500)).isNegative();
    assertThat(pace.whileGrouping(500)).isNegative();
  }
}

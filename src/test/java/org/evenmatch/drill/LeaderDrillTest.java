package org.evenmatch.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.match.Findings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderDrillTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitsAWholeNightWithAndWithoutChanges(int round) {
    Findings findings = LeaderDrill.run(round, () -> true).findings();

    assertThat(findings.records()).isEqualTo(180_000_000);
    assertThat(findings.splitBlocks()).isGreaterThan(50);
    assertThat(findings.plannedBalance()).isLessThan(1.1);
  }

  @Test
  void givesWayToRealWork() {
    AtomicInteger left = new AtomicInteger(2010);

    assertThatThrownBy(() -> LeaderDrill.run(0, () -> left.getAndDecrement() > 0))
        .hasMessageContaining("real work");
  }
}

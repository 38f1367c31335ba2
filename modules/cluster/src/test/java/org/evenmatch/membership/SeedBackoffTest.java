package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SeedBackoffTest {
  private static final List<String> SEEDS = List.of("a", "b", "c", "d", "e");
  private static final long SECOND = 1_000_000_000;

  private final Random random = new Random(1);

  @Test
  void youngNodeGoesThroughAllSeedsWithoutPausing() {
    SeedBackoff turns = new SeedBackoff(SEEDS, random, 0);

    assertThat(LongStream.range(0, 5).mapToObj(now -> turns.due(false, now).orElseThrow()))
        .containsExactlyInAnyOrderElementsOf(SEEDS);
  }

  @Test
  void silentSeedHoldsANodeUpOnlyBriefly() {
    SeedBackoff turns = new SeedBackoff(SEEDS, random, 0);
    String first = turns.due(false, 0).orElseThrow();

    assertThat(turns.due(true, SECOND)).isEmpty();
    assertThat(turns.due(true, 3 * SECOND).orElseThrow()).isNotEqualTo(first);
  }

  @Test
  void thousandNodesThatStartedTogetherSoonCallEachSeedRarelyAndEvenly() {
    Map<String, Integer> callsBySeedAndSecond = new HashMap<>();
    for (int node = 0; node < 1000; node++) {
      SeedBackoff turns = new SeedBackoff(SEEDS, random, 0);
      for (long now = 0; now < 60 * SECOND; now += SECOND / 5) {
        long second = now / SECOND;
        turns
            .due(false, now)
            .filter(_ -> second >= 30)
            .ifPresent(seed -> callsBySeedAndSecond.merge(seed + second, 1, Integer::sum));
      }
    }
    assertThat(callsBySeedAndSecond.values()).hasSize(5 * 30).allMatch(calls -> calls < 80);
  }

  @Test
  void eachOfManySeedsGetsItsTurnWithinARound() {
    List<String> many = IntStream.range(0, 16).mapToObj(i -> "seed" + i).toList();
    SeedBackoff turns = new SeedBackoff(many, random, -60 * SECOND);

    assertThat(
            LongStream.iterate(0, now -> now < SeedBackoff.ROUND.toNanos(), now -> now + SECOND / 5)
                .mapToObj(now -> turns.due(false, now))
                .flatMap(Optional::stream))
        .containsAll(many);
  }

  @Test
  void nodeWithoutOtherSeedsAsksNobody() {
    assertThat(new SeedBackoff(List.of(), random, 0).due(false, 0)).isEmpty();
  }
}

package org.evenmatch.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Which seed a node that has not joined asks for the leader, and when. It asks one at a time and
 * ever more rarely, as a thousand such nodes would keep the seeds from electing anyone.
 */
public final class SeedBackoff {
  /** Each seed gets its turn within this time. Only then is a running node sure to be known. */
  public static final Duration ROUND = Duration.ofSeconds(30);

  /** For so long, one call follows another at once. A small cluster has started by then. */
  private static final Duration EAGER = Duration.ofSeconds(10);

  private static final Duration FIRST_PAUSE = Duration.ofSeconds(3);
  private static final Duration LAST_PAUSE = Duration.ofSeconds(6);

  private final List<String> seeds;
  private final RandomGenerator random;
  private final long startedAt;
  private long nextAt;

  SeedBackoff(List<String> seeds, RandomGenerator random, long now) {
    this.seeds = new ArrayList<>(seeds);
    this.random = random;
    Collections.shuffle(this.seeds, random);
    startedAt = now;
    nextAt = now;
  }

  /**
   * The seed to ask now, if any.
   *
   * @param waiting whether an earlier call is still open
   */
  Optional<String> due(boolean waiting, long now) {
    long age = now - startedAt;
    boolean eager = !waiting && age < EAGER.toNanos();
    if (seeds.isEmpty() || (!eager && now - nextAt < 0)) {
      return Optional.empty();
    }
    long pause = Math.clamp(age / 4, FIRST_PAUSE.toNanos(), LAST_PAUSE.toNanos());
    pause = Math.min(pause, ROUND.toNanos() / seeds.size());
    nextAt = now + random.nextLong(pause / 2, pause);
    Collections.rotate(seeds, 1);
    return Optional.of(seeds.getFirst());
  }
}

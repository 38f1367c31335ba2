package org.evenmatch.simulation;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Plays a range of seeds: {@code Simulation FIRST COUNT}. */
public final class Simulation {
  private Simulation() {}

  public static void main(String[] args) {
    System.out.println(play(Long.parseLong(args[0]), Integer.parseInt(args[1])));
  }

  /** Returns how often each fault, recovery and ending came up. */
  static Map<String, Integer> play(long first, int seeds) {
    Map<String, Integer> counts = new ConcurrentHashMap<>();
    LongStream.range(first, first + seeds)
        .parallel()
        .forEach(
            seed -> {
              for (FaultProfile profile : FaultProfile.of(seed)) {
                play(seed, profile).forEach((what, n) -> counts.merge(what, n, Integer::sum));
              }
            });
    return new TreeMap<>(counts);
  }

  private static Map<String, Integer> play(long seed, FaultProfile profile) {
    World world = new World(seed, profile);
    try {
      world.play();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed %d, %s, at %.3f s: %s".formatted(seed, profile, world.now / 1e9, e), e);
    }
    return world.counts;
  }
}

package org.evenmatch.generate;

/** SplitMix64 random numbers, fixed here so that a seed gives the same night on every JDK. */
final class SplitMix64 {
  /** What is being decided. Each topic has its own independent streams. */
  enum Topic {
    VOCABULARY(1),
    ORDER(2),
    SOURCES(3),
    FAMILY(4),
    COPY(5),
    CHANGE(6),
    BLOCK(7),
    EDITION(8),
    STOCK(9),
    TYPING(10),
    SAMPLE(11),
    HISTORY(12),
    DETAILS(13);

    private final int code;

    Topic(int code) {
      this.code = code;
    }
  }

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private long state;

  SplitMix64(long seed, Topic topic, long index) {
    state = mix(mix(mix(seed) + topic.code * GOLDEN) + index * GOLDEN);
  }

  long next() {
    state += GOLDEN;
    return mix(state);
  }

  long below(long bound) {
    return Math.unsignedMultiplyHigh(next(), bound);
  }

  int below(int bound) {
    return (int) below((long) bound);
  }

  /** Both ends are included. */
  int between(int least, int most) {
    return least + below(most - least + 1);
  }

  boolean chance(double probability) {
    return fraction() < probability;
  }

  /** At least 0, and below 1. */
  double fraction() {
    return (next() >>> 11) * 0x1p-53;
  }

  String pick(String[] choices) {
    return choices[below(choices.length)];
  }

  static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}

package org.evenmatch.simulation;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A task of the simulated job. Its output is a hash of its name, its inputs, the file that it reads
 * and the run's salt, which a leader decides.
 */
record SimWork(String name, long salt, String file, boolean saves, long comparisons, long nanos) {
  byte[] encode() {
    return String.join(" ", name, "" + salt, file, "" + saves, "" + comparisons, "" + nanos)
        .getBytes(StandardCharsets.UTF_8);
  }

  static SimWork decode(byte[] bytes) {
    String[] parts = new String(bytes, StandardCharsets.UTF_8).split(" ", -1);
    return new SimWork(
        parts[0],
        Long.parseLong(parts[1]),
        parts[2],
        Boolean.parseBoolean(parts[3]),
        Long.parseLong(parts[4]),
        Long.parseLong(parts[5]));
  }

  static long output(String name, long salt, List<Long> inputs) {
    long hash = new SplittableRandom(name.hashCode() * 31L + salt).nextLong();
    for (long input : inputs) {
      hash = new SplittableRandom(hash * 31 + input).nextLong();
    }
    return hash;
  }
}

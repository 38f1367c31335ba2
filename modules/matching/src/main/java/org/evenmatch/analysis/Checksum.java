package org.evenmatch.analysis;

import java.util.stream.Stream;

/** A count of things and a sum of their hashes, by which one stage is checked against another. */
public record Checksum(long count, long digest) {
  public static final Checksum ZERO = new Checksum(0, 0);

  public static Checksum sum(Stream<Checksum> sums) {
    return sums.reduce(ZERO, Checksum::plus);
  }

  public Checksum plus(Checksum other) {
    return new Checksum(count + other.count, digest + other.digest);
  }

  /** A checksum in the making. */
  static final class Builder {
    private long count;
    private long digest;

    void add(long hash) {
      add(1, hash);
    }

    void add(long things, long hashes) {
      count += things;
      digest += hashes;
    }

    Checksum build() {
      return new Checksum(count, digest);
    }
  }
}

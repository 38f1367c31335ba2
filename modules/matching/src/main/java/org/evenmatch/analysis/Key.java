package org.evenmatch.analysis;

import com.dynatrace.hash4j.hashing.HashValue128;

/** A blocking key, as its 128-bit hash. */
public record Key(long high, long low) {
  static Key of(HashValue128 hash) {
    return new Key(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}

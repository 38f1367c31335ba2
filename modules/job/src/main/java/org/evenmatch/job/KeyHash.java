package org.evenmatch.job;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import org.evenmatch.dataset.index.StrongHash;

/** How a key's text becomes the 128 bits by which a job and its result know it. */
public enum KeyHash {
  /** That of every new job. */
  STRONG,

  /** That of older results, whose indexes are read by it. */
  XXH3;

  HashValue128 of(byte[] bytes, int offset, int length) {
    return this == STRONG
        ? StrongHash.of(bytes, offset, length)
        : Hashing.xxh3_128().hashBytesTo128Bits(bytes, offset, length);
  }
}

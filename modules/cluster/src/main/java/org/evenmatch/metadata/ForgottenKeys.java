package org.evenmatch.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.TreeMap;
import org.evenmatch.base.Failure;

/** A hash of every key whose answer is no longer kept, so that it is never applied again. */
final class ForgottenKeys {
  private static final int BUCKET_BITS = 10;
  private static final long[] NONE = {};

  @JsonProperty private final TreeMap<Integer, long[]> buckets = new TreeMap<>();

  void add(String key) {
    long hash = hash(key);
    long[] before = buckets.getOrDefault(bucket(hash), NONE);
    long[] after = Arrays.copyOf(before, before.length + 1);
    after[before.length] = hash;
    buckets.put(bucket(hash), after);
  }

  boolean contains(String key) {
    long hash = hash(key);
    return Arrays.stream(buckets.getOrDefault(bucket(hash), NONE)).anyMatch(kept -> kept == hash);
  }

  /** Throws BAD_INPUT for one of these keys. */
  void check(String key) {
    if (contains(key)) {
      throw Failure.badInput(
          "this Idempotency-Key was used so long ago that its answer is no longer kept;"
              + " it is not applied again, so take a new key for a new request");
    }
  }

  private static long hash(String key) {
    return Hashing.xxh3_64().hashBytesToLong(key.getBytes(StandardCharsets.UTF_8));
  }

  private static int bucket(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }
}

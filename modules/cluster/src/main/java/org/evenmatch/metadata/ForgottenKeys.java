package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.TreeMap;

/** A hash of every key whose answer is no longer kept, so that it is never applied again. */
public final class ForgottenKeys {
  private static final int BUCKET_BITS = 10;
  private static final long[] NONE = {};

  @JsonProperty private final TreeMap<Integer, long[]> buckets = new TreeMap<>();

  void add(long hash) {
    long[] before = buckets.getOrDefault(bucket(hash), NONE);
    long[] after = Arrays.copyOf(before, before.length + 1);
    after[before.length] = hash;
    buckets.put(bucket(hash), after);
  }

  boolean contains(long hash) {
    return Arrays.stream(buckets.getOrDefault(bucket(hash), NONE)).anyMatch(kept -> kept == hash);
  }

  private static int bucket(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }
}

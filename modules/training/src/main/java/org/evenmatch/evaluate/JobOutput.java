package org.evenmatch.evaluate;

import java.util.function.BiConsumer;

/** What a job found, wherever that is kept. */
public interface JobOutput {
  /** Takes a pair. */
  interface PairSink {
    void accept(String left, String right, double score);
  }

  /** Visits the pairs from this score on. With negative infinity, they are all that share a key. */
  void forEachPair(double minScore, PairSink pairs);

  /** Gives every record's id with that of its entity, which is named after one of its records. */
  void forEachEntity(double minScore, BiConsumer<String, String> records);
}

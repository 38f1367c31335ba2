package org.evenmatch.evaluate;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** A job's output that a test has written down. */
record ListedOutput(List<Pair> pairs, Map<String, String> entities) implements JobOutput {
  record Pair(String left, String right, double score) {}

  @Override
  public void forEachPair(double minScore, PairSink sink) {
    pairs.stream()
        .filter(pair -> pair.score >= minScore)
        .forEach(pair -> sink.accept(pair.left, pair.right, pair.score));
  }

  @Override
  public void forEachEntity(double minScore, BiConsumer<String, String> records) {
    entities.forEach(records);
  }
}

package org.evenmatch.result;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;

/** Counts pairs by outcome. */
public final class Histogram {
  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();
  private long pairs;

  public void add(long outcome, long count) {
    if (outcome != Scorer.SKIPPED && count > 0) {
      counts.addTo(outcome, count);
      pairs += count;
    }
  }

  public void add(CodePage page) {
    for (int i = 0; i < page.outcomes().length; i++) {
      add(page.outcomes()[i], page.counts()[i]);
    }
  }

  /** Adds the counts that {@link #encode} wrote. */
  public Histogram addEncoded(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    for (long outcome = 0; in.hasMore(); ) {
      outcome += in.readVar();
      add(outcome, in.readVar());
    }
    return this;
  }

  public long pairs() {
    return pairs;
  }

  long heapBytes() {
    return 64L * counts.size();
  }

  /** Pairs by score, lowest first. */
  public SortedMap<Double, Long> byScore(Outcomes outcomes) {
    SortedMap<Double, Long> scores = new TreeMap<>();
    // Adding 0.0 makes -0.0 and 0.0 one key.
    counts.forEach(
        (outcome, count) -> scores.merge(outcomes.score(outcome) + 0.0, count, Long::sum));
    return scores;
  }

  /** Rising outcomes as differences, each with its count. Equal histograms give equal bytes. */
  public byte[] encode() {
    long[] outcomes = counts.keySet().toLongArray();
    Arrays.sort(outcomes);
    ByteWriter out = new ByteWriter();
    long previous = 0;
    for (long outcome : outcomes) {
      out.writeVar(outcome - previous);
      out.writeVar(counts.get(outcome));
      previous = outcome;
    }
    return out.toArray();
  }
}

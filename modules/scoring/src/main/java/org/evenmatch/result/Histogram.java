package org.evenmatch.result;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;

/**
 * Counts pairs in a bounded number of entries: by outcome, or if those are too many by score, or if
 * those are too many in bins of scores. It always has the finest level that fits, so the order in
 * which pairs are added does not matter. Pairs of a factored page are known only by their scores.
 *
 * <p>A histogram by score is stored with two zero bytes, its level and a sum of hashes of the
 * outcomes in front. That sum takes a factored page's scores in place of outcomes, and is not
 * checked in a result with a mask.
 */
public final class Histogram {
  static final int MOST_ENTRIES = 1 << 16;

  private static final int BY_OUTCOME = 0;
  private static final int BY_SCORE = 1;

  /** The level after {@link #BY_SCORE} has bins of this width, and each later one doubles it. */
  private static final double NARROWEST_BIN = 1.0 / 64;

  private final Outcomes outcomes;

  /** By outcome, or by the bits of a score. */
  private Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

  private int level = BY_OUTCOME;
  private long pairs;

  /** A sum of hashes of the pairs' outcomes, which tells apart what a coarse level does not. */
  private long checksum;

  public Histogram(Outcomes outcomes) {
    this.outcomes = outcomes;
  }

  public void add(long outcome, long count) {
    if (outcome != Scorer.SKIPPED && count > 0) {
      if (level == BY_OUTCOME && Outcomes.isScoreCode(outcome)) {
        coarsen();
      }
      checksum += count * HashCommon.murmurHash3(outcome);
      count(level == BY_OUTCOME ? outcome : key(outcomes.score(outcome)), count);
    }
  }

  public void add(CodePage page) {
    add(page.outcomes(), page.counts());
  }

  void add(long[] some, int[] countOfEach) {
    for (int i = 0; i < some.length; i++) {
      add(some[i], countOfEach[i]);
    }
  }

  /**
   * Takes away pairs that were counted here, and fails if they were not. Neither histogram may have
   * bins, which would stay wider than the remaining pairs need.
   */
  public Histogram subtract(Histogram gone) {
    if (binWidth() > 0) {
      throw new IllegalStateException("a histogram with bins must be counted again");
    }
    Histogram taken = new Histogram(outcomes).addEncoded(gone.encode());
    for (Histogram each : List.of(this, taken)) {
      while (each.level < Math.max(level, taken.level)) {
        each.coarsen();
      }
    }
    taken.counts.forEach(
        (key, count) -> {
          long left = counts.addTo(key, -count) - count;
          if (left < 0 || binWidth() > 0) {
            throw new Failure(
                Failure.Kind.INTERNAL,
                "more pairs with score %s went than the result had".formatted(score(level, key)));
          }
          counts.remove(key, 0L);
        });
    pairs -= taken.pairs;
    checksum -= taken.checksum;
    return this;
  }

  /**
   * Whether both count the same pairs, as far as both know them. Unlike their bytes, this does not
   * depend on which pairs lay in factored pages.
   */
  public boolean agreesWith(Histogram other) {
    return (isByOutcome() && other.isByOutcome())
        ? counts.equals(other.counts)
        : binWidth() == other.binWidth() && byScore().equals(other.byScore());
  }

  /** Adds the counts that {@link #encode} wrote. Earlier releases wrote any number of outcomes. */
  public Histogram addEncoded(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    if (encoded.length > 1 && encoded[0] == 0 && encoded[1] == 0) {
      in.skip(2);
      for (int theirs = in.readVarInt(); level < theirs; ) {
        coarsen();
      }
      checksum += in.readLong();
      while (in.hasMore()) {
        count(key(Double.longBitsToDouble(in.readLong())), in.readVar());
      }
    }
    for (long outcome = 0; in.hasMore(); ) {
      outcome += in.readVar();
      add(outcome, in.readVar());
    }
    return this;
  }

  public long pairs() {
    return pairs;
  }

  /** Whether it still counts each outcome, and so holds for any weights. */
  boolean isByOutcome() {
    return level == BY_OUTCOME;
  }

  long weightsHash() {
    return outcomes.weightsHash();
  }

  long heapBytes() {
    return 64L * counts.size();
  }

  /** The width of the bins, or 0 if all scores are exact. */
  public double binWidth() {
    return level <= BY_SCORE ? 0 : Math.scalb(NARROWEST_BIN, level - BY_SCORE - 1);
  }

  /** Pairs by score, or by the lower edge of their bin, lowest first. */
  public SortedMap<Double, Long> byScore() {
    SortedMap<Double, Long> scores = new TreeMap<>();
    counts.forEach((key, count) -> scores.merge(score(level, key), count, Long::sum));
    return scores;
  }

  /**
   * Rising outcomes as differences, each with its count. A coarser level begins with a count of
   * zero instead. Equal histograms give equal bytes.
   */
  public byte[] encode() {
    long[] keys = counts.keySet().toLongArray();
    Arrays.sort(keys);
    ByteWriter out = new ByteWriter();
    if (level != BY_OUTCOME) {
      out.write(new byte[2]);
      out.writeVar(level);
      out.writeLong(checksum);
    }
    long previous = 0;
    for (long key : keys) {
      if (level == BY_OUTCOME) {
        out.writeVar(key - previous);
      } else {
        out.writeLong(key);
      }
      out.writeVar(counts.get(key));
      previous = key;
    }
    return out.toArray();
  }

  private void count(long key, long count) {
    counts.addTo(key, count);
    pairs += count;
    while (counts.size() > MOST_ENTRIES) {
      coarsen();
    }
  }

  private void coarsen() {
    Long2LongOpenHashMap finer = counts;
    int finerLevel = level++;
    counts = new Long2LongOpenHashMap(finer.size());
    finer.forEach((key, count) -> counts.addTo(key(score(finerLevel, key)), count));
  }

  private double score(int ofLevel, long key) {
    // Adding 0.0 makes -0.0 and 0.0 one key.
    return ofLevel == BY_OUTCOME ? outcomes.score(key) + 0.0 : Double.longBitsToDouble(key);
  }

  private long key(double score) {
    double width = binWidth();
    boolean isEdge = width == 0 || Math.ulp(score) >= width;
    return Double.doubleToLongBits((isEdge ? score : Math.floor(score / width) * width) + 0.0);
  }
}

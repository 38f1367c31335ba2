package org.evenmatch.train;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Predicate;
import org.evenmatch.base.Waits;

/**
 * Finds each pattern's probability of being a match, without labels, where a record has at most one
 * partner in each other source. It is expectation-maximization in which a record's pairs compete,
 * by belief propagation. A <i>slot</i> is a record's place for its partner from one source, and a
 * pair has an <i>end</i> in a slot of each of its records.
 */
final class OnePartnerFinder {
  private static final int ROUNDS = 30;
  private static final int PASSES = 6;
  private static final double PSEUDO_COUNT = 0.5;
  private static final double MOST_LOG_ODDS = 25;
  private static final double LEAST_FREE_SHARE = 0.01;

  private final Baseline baseline;
  private final ComparedPairs pairs;
  private final Predicate<LevelPattern> allowed;

  /** By end. Those of pair p are 2p and 2p + 1. */
  private final int[] slots;

  /** By end, the probability that no other pair takes the slot. */
  private final double[] vacant;

  private int slotCount;

  /** By pattern, the odds of a match between two vacant slots. */
  private final double[] odds;

  OnePartnerFinder(Baseline baseline, ComparedPairs pairs, Predicate<LevelPattern> allowed) {
    this.baseline = baseline;
    this.pairs = pairs;
    this.allowed = allowed;
    slots = new int[2 * pairs.size()];
    Long2IntMap numbers = new Long2IntOpenHashMap();
    for (int end = 0; end < slots.length; end++) {
      int source = pairs.sample.sources()[row(end ^ 1)];
      // A record may have any number of partners that have no source.
      slots[end] =
          source == TrainingSample.NO_SOURCE
              ? slotCount++
              : numbers.computeIfAbsent((long) row(end) << 32 | source, (long _) -> slotCount++);
    }
    vacant = new double[slots.length];
    Arrays.fill(vacant, 1);
    odds = pairs.patterns.stream().mapToDouble(p -> odds(p, baseline.evidence(p))).toArray();
  }

  private int row(int end) {
    return end % 2 == 0 ? pairs.left(end / 2) : pairs.right(end / 2);
  }

  private double odds(LevelPattern pattern, double logOdds) {
    return allowed.test(pattern) ? StrictMath.exp(Math.min(MOST_LOG_ODDS, logOdds)) : 0;
  }

  double[] probabilities() {
    for (int round = 1; ; round++) {
      Waits.checkInterrupt();
      for (int pass = 0; pass < PASSES; pass++) {
        compete();
      }
      double[] matches = pairs.mean(this::probability);
      if (round == ROUNDS) {
        return matches;
      }
      maximize(matches);
    }
  }

  /** What an end offers for its slot. */
  private double bid(int end) {
    return odds[pairs.pattern(end / 2)] * vacant[end ^ 1];
  }

  private double probability(int pair) {
    double own = bid(2 * pair) * vacant[2 * pair];
    return own / (1 + own);
  }

  private void compete() {
    double[] bids = new double[slotCount];
    for (int end = 0; end < slots.length; end++) {
      bids[slots[end]] += bid(end);
    }
    for (int end = 0; end < slots.length; end += 2) {
      double leftRivals = Math.max(0, bids[slots[end]] - bid(end));
      double rightRivals = Math.max(0, bids[slots[end + 1]] - bid(end + 1));
      // The geometric mean with the last value keeps the messages from swinging.
      vacant[end] = StrictMath.sqrt(vacant[end] / (1 + leftRivals));
      vacant[end + 1] = StrictMath.sqrt(vacant[end + 1] / (1 + rightRivals));
    }
  }

  /** Each rule has non-matches of its own, as they all agree on its key and what goes with it. */
  private void maximize(double[] matches) {
    double[][] m = baseline.table((_, _) -> PSEUDO_COUNT);
    double[][][] u = new double[baseline.rules()][][];
    Arrays.setAll(u, _ -> baseline.table((_, _) -> PSEUDO_COUNT));
    double[] others = new double[u.length];
    for (int p = 0; p < matches.length; p++) {
      LevelPattern pattern = pairs.patterns.get(p);
      double weight = allowed.test(pattern) ? pattern.weight() : 0;
      pattern.count(m, weight * matches[p]);
      pattern.count(u[pattern.rule()], weight * (1 - matches[p]));
      others[pattern.rule()] += weight * (1 - matches[p]);
    }
    Arrays.stream(m).forEach(Baseline::normalize);
    double[][][] weights = Arrays.stream(u).map(own -> weights(m, own)).toArray(double[][][]::new);
    double matching = (pairs.total(matches) + PSEUDO_COUNT) / freeShare();
    for (int p = 0; p < odds.length; p++) {
      LevelPattern pattern = pairs.patterns.get(p);
      double prior = StrictMath.log(matching / (others[pattern.rule()] + PSEUDO_COUNT));
      odds[p] = odds(pattern, prior + pattern.sum(weights[pattern.rule()]));
    }
  }

  /**
   * The logarithms of m / u. Non-matches are held to chance in the fields that they have lost, or
   * they would absorb the matches that have a typing error there.
   */
  private double[][] weights(double[][] m, double[][] counts) {
    double[][] u = new double[counts.length][];
    for (int c = 0; c < u.length; c++) {
      Baseline.normalize(counts[c]);
      u[c] = baseline.agreement(c, counts[c]) < Baseline.LOST ? baseline.chance[c] : counts[c];
    }
    return baseline.table((c, level) -> StrictMath.log(m[c][level] / u[c][level]));
  }

  /** The share of the allowed pairs whose slots no other pair takes. Only those can match. */
  private double freeShare() {
    double[] taken = new double[slotCount];
    for (int end = 0; end < slots.length; end++) {
      taken[slots[end]] += probability(end / 2);
    }
    double free = 0;
    int open = 0;
    for (int pair = 0; pair < pairs.size(); pair++) {
      if (odds[pairs.pattern(pair)] > 0) {
        double room = 1 + probability(pair);
        free +=
            Math.max(0, room - taken[slots[2 * pair]])
                * Math.max(0, room - taken[slots[2 * pair + 1]]);
        open++;
      }
    }
    return Math.max(LEAST_FREE_SHARE, free / Math.max(1, open));
  }
}

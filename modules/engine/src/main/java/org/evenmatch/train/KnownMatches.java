package org.evenmatch.train;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.evenmatch.entity.UnionFind;

/**
 * The matches found so far, which judge a doubtful class of pairs. Levels alone cannot tell
 * corrupted duplicates from relatives, but the records can. Two records are <i>rivals</i> if each
 * has known matches and they have none in common. Relatives are rivals as often as any two records
 * are, and two records of one thing rarely are.
 */
final class KnownMatches {
  /** The most rivals in a class of matches, as a share of those that chance would give. */
  private static final double MOST_RIVALS = 0.55;

  /** A class is tested as if it had up to so many more rivals, the larger it is. */
  private static final double MOST_DOUBT = 10;

  /** Look-alikes have many times the partners that matches have. */
  private static final double MOST_PARTNERS = 5;

  /** A source's share of matched records is drawn towards that of all by so many records. */
  private static final double SMOOTHING = 10;

  private final ComparedPairs pairs;
  private final double[] known;
  private final UnionFind groups = new UnionFind();

  /** For each record that has a match, how many records it stands for. */
  private final double[] matched;

  private final double matchedShare;

  /**
   * Connects the known matches.
   *
   * @param known each pattern's probability of being one
   * @param records how many records the sample stands for
   */
  KnownMatches(ComparedPairs pairs, double[] known, double records) {
    this.pairs = pairs;
    this.known = known;
    groups.growTo(pairs.sample.size());
    matched = new double[pairs.sample.size()];
    for (int pair : pairsAbove(known, 0.5)) {
      groups.unite(pairs.left(pair), pairs.right(pair));
      matched[pairs.left(pair)] = Math.min(1, pairs.weight(pair));
      matched[pairs.right(pair)] = matched[pairs.left(pair)];
    }
    matchedShare = Math.min(1, Arrays.stream(matched).sum() / records);
  }

  /** Whether a class holds matches, given its share of each pattern and its size against theirs. */
  boolean admit(double[] shares, double relativeSize) {
    return rivals(shares, relativeSize) < MOST_RIVALS
        && partners(shares) < MOST_PARTNERS * (1 + partners(known));
  }

  /** A class's rivals, as a multiple of those that chance would give. */
  private double rivals(double[] shares, double relativeSize) {
    IntToDoubleFunction amounts =
        pair -> shares[pairs.pattern(pair)] * Math.min(1, pairs.weight(pair));
    int[] members = pairsAbove(shares, 1e-3);
    IntToDoubleFunction chance = chanceOfMatch(members, amounts);
    // With few known matches the count says little. A small class then passes, and a large one
    // fails.
    double doubt = Math.min(MOST_DOUBT, 1 + 3 * relativeSize);
    double seen = doubt * Math.min(1, 2 * relativeSize);
    double expected = doubt;
    for (int pair : members) {
      int left = pairs.left(pair);
      int right = pairs.right(pair);
      double both = chance.applyAsDouble(left) * chance.applyAsDouble(right);
      expected += amounts.applyAsDouble(pair) * Math.max(matchedShare * matchedShare, both);
      if (matched[left] > 0 && matched[right] > 0 && !connected(pair)) {
        seen += amounts.applyAsDouble(pair);
      }
    }
    return seen / expected;
  }

  /** By record, how often those of its source have a match, among a class's unconnected pairs. */
  private IntToDoubleFunction chanceOfMatch(int[] members, IntToDoubleFunction amounts) {
    int[] sources =
        Arrays.stream(pairs.sample.sources())
            .map(source -> source - TrainingSample.NO_SOURCE)
            .toArray();
    double[] records = new double[Arrays.stream(sources).max().orElseThrow() + 1];
    double[] withMatch = new double[records.length];
    for (int pair : members) {
      double amount = connected(pair) ? 0 : amounts.applyAsDouble(pair);
      for (int row : new int[] {pairs.left(pair), pairs.right(pair)}) {
        records[sources[row]] += amount;
        withMatch[sources[row]] += matched[row] > 0 ? amount : 0;
      }
    }
    double overall = Arrays.stream(withMatch).sum() / (1 + Arrays.stream(records).sum());
    return row ->
        (withMatch[sources[row]] + SMOOTHING * overall) / (records[sources[row]] + SMOOTHING);
  }

  /** How many partners in a class a record of one of its pairs has, on average. */
  private double partners(double[] shares) {
    double[] partners = new double[pairs.sample.size()];
    for (int pair = 0; pair < pairs.size(); pair++) {
      partners[pairs.left(pair)] += shares[pairs.pattern(pair)];
      partners[pairs.right(pair)] += shares[pairs.pattern(pair)];
    }
    double sum = 0;
    double total = Double.MIN_NORMAL;
    for (int pair = 0; pair < pairs.size(); pair++) {
      double amount = shares[pairs.pattern(pair)] * pairs.weight(pair);
      sum += amount * partners[pairs.left(pair)];
      total += amount;
    }
    return sum / total;
  }

  private boolean connected(int pair) {
    return groups.root(pairs.left(pair)) == groups.root(pairs.right(pair));
  }

  private int[] pairsAbove(double[] byPattern, double least) {
    return IntStream.range(0, pairs.size())
        .filter(pair -> byPattern[pairs.pattern(pair)] > least)
        .toArray();
  }
}

package org.evenmatch.train;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.UnionFind;

/**
 * The matches found so far, which judge a doubtful class of pairs. Levels alone cannot tell
 * corrupted duplicates from relatives, but the records can. Two records are <i>rivals</i> if each
 * has known matches and they have none in common. Relatives are rivals as often as any two records
 * are, and two records of one thing rarely are.
 */
final class KnownMatches {
  /** The most rivals in a class of matches, as a share of those that chance would give. */
  private static final double MOST_RIVALS = 0.55;

  /** From this share on, pairs that were taken for matches are relatives. */
  private static final double RELATIVES = 0.6;

  /** A class is tested as if it had up to so many more rivals, the larger it is. */
  private static final double MOST_DOUBT = 10;

  /** A class avoids pairs within a source if it has less than this share of those by chance. */
  private static final double AVOIDED = 0.25;

  /** Chains of known matches connect at least this share of a likely class only if it matches. */
  private static final double LEAST_CONNECTED = 0.25;

  /** Look-alikes have many times the partners that matches have. */
  private static final double MOST_PARTNERS = 5;

  /** So many imagined records or pairs keep a small count from deciding. */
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

  /**
   * Whether a class holds matches.
   *
   * @param shares its share of each pattern
   * @param relativeSize its size against that of the known matches
   * @param likely whether its levels alone speak for a match
   */
  boolean admit(double[] shares, double relativeSize, boolean likely) {
    // Where nearly every record has a match, entities are large and their parts are often rivals.
    double mostRivals = MOST_RIVALS + 0.25 * matchedShare * matchedShare;
    return (rivals(shares, relativeSize) < mostRivals
            || (likely && mean(shares, pair -> connected(pair) ? 0 : 1) < 1 - LEAST_CONNECTED)
            || linksSources(shares))
        && partners(shares) < MOST_PARTNERS * (1 + partners(known));
  }

  /**
   * Whether pairs that passed for matches are none. That takes more rivals than to turn a doubtful
   * class away, and only those that are seen count.
   */
  boolean areRelatives(double[] shares) {
    return rivals(shares, 0) > RELATIVES + 0.3 * matchedShare * matchedShare
        && !admit(shares, 0, true);
  }

  /** Whether a part of some relatives has so few rivals that it holds matches after all. */
  boolean lackRivals(double[] shares) {
    return rivals(shares, 0) < RELATIVES / 2;
  }

  /**
   * Whether a class links sources that spell a field differently, which shows even when the known
   * matches are too few for rivals. Such a class avoids pairs within a source. It also avoids the
   * records that have a match, unless it is the first class to cross sources.
   */
  private boolean linksSources(double[] shares) {
    IntToDoubleFunction within =
        pair -> pairs.sample.sameSource(pairs.left(pair), pairs.right(pair)) ? 1 : 0;
    IntToDoubleFunction withMatch =
        pair ->
            (Math.signum(matched[pairs.left(pair)]) + Math.signum(matched[pairs.right(pair)])) / 2;
    double byChance = mean(pairs.patterns.stream().mapToDouble(_ -> 1).toArray(), within);
    return mean(shares, within) < AVOIDED * byChance
        && (mean(known, within) > 1 - AVOIDED
            || mean(shares, withMatch) < MOST_RIVALS * matchedShare);
  }

  /** The mean of a value over a class's pairs, drawn towards 1 if they are few. */
  private double mean(double[] shares, IntToDoubleFunction ofPair) {
    double sum = 2;
    double size = 2;
    for (int pair = 0; pair < pairs.size(); pair++) {
      sum += amount(shares, pair) * ofPair.applyAsDouble(pair);
      size += amount(shares, pair);
    }
    return sum / size;
  }

  /** What a pair counts for in a class. A giant block may hold most pairs, and must not decide. */
  private double amount(double[] shares, int pair) {
    return shares[pairs.pattern(pair)] * Math.min(1, pairs.weight(pair));
  }

  /** A class's rivals, as a multiple of those that chance would give. */
  private double rivals(double[] shares, double relativeSize) {
    IntToDoubleFunction amounts = pair -> amount(shares, pair);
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

package org.evenmatch.train;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.evenmatch.entity.UnionFind;

/**
 * Finds each pattern's probability of being a match, without labels.
 *
 * <p>Latent classes sort the pairs into kinds. Levels alone cannot tell a class of corrupted
 * duplicates from one of relatives, but the records can: two relatives each have duplicates of
 * their own as often as any two records do, and two records of one thing do not.
 */
final class MatchFinder {
  private static final int MOST_PATTERNS = 8000;
  private static final int MOST_SUBTYPES = 10;
  private static final int ROUNDS = 60;

  /** A class with less agreement on a field has lost it. */
  private static final double LOST = 0.25;

  /** A class with lower mean log odds is never one of matches. */
  private static final double LEAST_EVIDENCE = -2;

  /** Classes of non-matches have about as many rivals as chance gives, and matches almost none. */
  private static final double MOST_RIVALS = 0.55;

  /** A class is tested as if it had up to so many more rivals, the larger it is. */
  private static final double MOST_DOUBT = 10;

  /** Look-alikes have many times the partners that matches have. */
  private static final double MOST_PARTNERS = 5;

  private final Baseline baseline;
  private final ComparedPairs pairs;
  private final double keyShare;
  private final List<LevelPattern> fitted;

  /** The comparisons that start a class of likely pairs that disagree in them. */
  private final int[] subtypes;

  MatchFinder(Baseline baseline, ComparedPairs pairs, double keyShare, Predicate<LevelPattern> allowed) {
    this.baseline = baseline;
    this.pairs = pairs;
    this.keyShare = keyShare;
    this.allowed = allowed;
    fitted = thinned(pairs.patterns.stream().filter(allowed).toList());
    double[] disagreeing = new double[baseline.comparisons()];
    Arrays.setAll(disagreeing, c -> fitted.stream().filter(p -> baseline.disagrees(p, c)).mapToDouble(p -> p.weight() * guess(p)).sum());
    subtypes = descending(disagreeing).filter(c -> disagreeing[c] > 0).limit(MOST_SUBTYPES).toArray();
  }

  private final Predicate<LevelPattern> allowed;

  double[] probabilities() {
    List<double[]> fits = new ArrayList<>();
    String v = System.getProperty("v", "abcdef");
    for (boolean byRule : new boolean[] {false, true}) {
      LatentClasses classes = explore(byRule);
      BitSet matches = matchClasses(classes);
      if (v.contains(byRule ? "c" : "a")) fits.add(refit(classes, matches, byRule, false));
      if (v.contains(byRule ? "d" : "b")) fits.add(refit(classes, matches, byRule, true));
      if (byRule && v.contains("e")) fits.add(refit(classes, matches, false, false));
      if (byRule && v.contains("f")) fits.add(refit(classes, matches, false, true));
    }
    double[] median = new double[pairs.patterns.size()];
    Arrays.setAll(median, p -> {
      double[] sorted = fits.stream().mapToDouble(fit -> fit[p]).sorted().toArray();
      return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    });
    return median;
  }

  private double guess(LevelPattern pattern) {
    return Baseline.probability(baseline.evidence(pattern));
  }

  /** Keeps the frequent and the likely patterns, and a systematic sample of the others. */
  private List<LevelPattern> thinned(List<LevelPattern> all) {
    double[] worth = all.stream().mapToDouble(p -> p.weight() * (guess(p) + 0.1)).toArray();
    double step = DoubleStream.iterate(1e-9, s -> s * 1.5)
        .filter(s -> Arrays.stream(worth).map(w -> Math.min(1, w / s)).sum() <= MOST_PATTERNS).findFirst().orElseThrow();
    List<LevelPattern> kept = new ArrayList<>();
    double due = 0.5;
    for (int p = 0; p < worth.length; p++) {
      double share = Math.min(1, worth[p] / step);
      due += share;
      if (due >= 1) {
        due--;
        kept.add(all.get(p).weighing(all.get(p).weight() / share));
      }
    }
    return kept;
  }

  /**
   * The first class starts from likely pairs without a disagreement. The subtypes follow, and then
   * one class for each rule, whose pairs share its key and are otherwise random.
   */
  private LatentClasses explore(boolean byRule) {
    int free = 1 + subtypes.length;
    int count = free + baseline.rules();
    Function<LevelPattern, double[]> start = pattern -> {
      double[] posterior = new double[count];
      double likely = guess(pattern);
      long disagreements = Arrays.stream(subtypes).filter(c -> baseline.disagrees(pattern, c)).count();
      posterior[0] = likely * StrictMath.pow(Double.parseDouble(System.getProperty("i", "0.1")), (double) disagreements);
      for (int s = 0; s < subtypes.length; s++) {
        if (baseline.disagrees(pattern, subtypes[s])) {
          posterior[1 + s] = (likely - posterior[0]) / disagreements;
        }
      }
      posterior[free + pattern.rule()] = 1 - likely;
      return posterior;
    };
    return new LatentClasses(baseline, fitted, flags(count, (k, c) -> k >= free && !baseline.selects(k - free, c)), byRule, true, start, ROUNDS);
  }

  /**
   * Fits again, with the non-matches held to chance in the fields that they have lost. They then
   * cannot absorb the matches that have a typing error there.
   */
  private double[] refit(LatentClasses classes, BitSet matches, boolean byRule, boolean merged) {
    Function<LevelPattern, double[]> start = pattern -> {
      double[] posterior = classes.posterior(pattern);
      if (merged) {
        double sum = sum(posterior, matches);
        matches.stream().forEach(k -> posterior[k] = k == matches.nextSetBit(0) ? sum : 0);
      }
      return posterior;
    };
    boolean[][] byChance = flags(classes.count(), (k, c) -> !matches.get(k) && classes.agreement(k, c) < LOST);
    LatentClasses refitted = new LatentClasses(baseline, fitted, byChance, byRule, false, start, ROUNDS / 2);
    return share(posteriors(refitted), matches);
  }

  private BitSet matchClasses(LatentClasses classes) {
    double[][] posteriors = posteriors(classes);
    double[] sizes = new double[classes.count()];
    double[] evidence = new double[classes.count()];
    for (int p = 0; p < posteriors.length; p++) {
      LevelPattern pattern = pairs.patterns.get(p);
      double own = baseline.evidence(pattern);
      for (int k = 0; k < sizes.length; k++) {
        sizes[k] += posteriors[p][k] * pattern.weight();
        evidence[k] += posteriors[p][k] * pattern.weight() * own;
      }
    }
    Arrays.setAll(evidence, k -> evidence[k] / sizes[k]);
    int[] likely = descending(evidence).filter(k -> sizes[k] >= 1 && evidence[k] > LEAST_EVIDENCE).toArray();
    BitSet matches = new BitSet();
    for (int k : likely) {
      boolean lostField = IntStream.range(0, baseline.comparisons())
          .anyMatch(c -> classes.agreement(k, c) < LOST && classes.agreement(likely[0], c) > 2 * LOST);
      matches.set(k, k == likely[0] || (evidence[k] > 0 && !lostField));
    }
    if (Boolean.getBoolean("dbg")) for (int k : descending(evidence).toArray()) System.err.printf("%n k%d n %.0f ev %.1f %s %s", k, sizes[k], evidence[k], matches.get(k), IntStream.range(0, baseline.comparisons()).mapToObj(c -> "%.2f".formatted(classes.agreement(k, c))).toList());
    for (int k : likely) {
      if (!matches.get(k)) {
        double[] own = Arrays.stream(posteriors).mapToDouble(posterior -> posterior[k]).toArray();
        double[] known = share(posteriors, matches);
        // Pairs that beat the best class's mean count too, whichever class they are in.
        Arrays.setAll(known, p -> baseline.evidence(pairs.patterns.get(p)) > evidence[likely[0]] ? 1 : known[p]);
        double doubt = Math.min(MOST_DOUBT, 1 + 3 * sizes[k] / sum(sizes, matches));
        matches.set(k, rivals(own, known, doubt) < MOST_RIVALS && partners(own) < MOST_PARTNERS * (1 + partners(known)));
      }
    }
    return matches;
  }

  /**
   * How often both records of a class's pairs have known matches of their own, and none in common,
   * as a multiple of how often two random records do. Without enough data it tends to 1.
   */
  private double rivals(double[] own, double[] known, double doubt) {
    UnionFind groups = new UnionFind();
    groups.growTo(pairs.sample.size());
    double[] matched = new double[pairs.sample.size()];
    for (int pair = 0; pair < pairs.size(); pair++) {
      if (known[pairs.pattern(pair)] > 0.5) {
        groups.unite(pairs.left(pair), pairs.right(pair));
        matched[pairs.left(pair)] = Math.min(1, pairs.weight(pair));
        matched[pairs.right(pair)] = matched[pairs.left(pair)];
      }
    }
    double matchedShare = Math.min(1, Arrays.stream(matched).sum() / keyShare / baseline.records);
    IntToDoubleFunction amounts = pair -> own[pairs.pattern(pair)] * Math.min(1, pairs.weight(pair));
    int[] members = IntStream.range(0, pairs.size()).filter(pair -> own[pairs.pattern(pair)] > 1e-3).toArray();
    int[] sources = pairs.sample.sources();
    double[] records = new double[Arrays.stream(sources).max().orElseThrow() + 2];
    double[] withMatch = new double[records.length];
    for (int pair : members) {
      if (groups.root(pairs.left(pair)) == groups.root(pairs.right(pair))) {
        continue;
      }
      for (int row : new int[] {pairs.left(pair), pairs.right(pair)}) {
        records[sources[row] + 1] += amounts.applyAsDouble(pair);
        withMatch[sources[row] + 1] += matched[row] > 0 ? amounts.applyAsDouble(pair) : 0;
      }
    }
    double overall = Arrays.stream(withMatch).sum() / Arrays.stream(records).sum();
    IntToDoubleFunction chance = row -> (withMatch[sources[row] + 1] + 10 * overall) / (records[sources[row] + 1] + 10);

    double seen = doubt;
    double expected = doubt;
    for (int pair : members) {
      int left = pairs.left(pair);
      int right = pairs.right(pair);
      expected += amounts.applyAsDouble(pair) * Math.max(matchedShare * matchedShare, chance.applyAsDouble(left) * chance.applyAsDouble(right));
      if (matched[left] > 0 && matched[right] > 0 && groups.root(left) != groups.root(right)) {
        seen += amounts.applyAsDouble(pair);
      }
    }
    if (Boolean.getBoolean("dbg")) System.err.printf("%n   n %.0f riv %.2f own %.2f q %.2f", Arrays.stream(members).mapToDouble(amounts).sum(), seen / expected, overall, matchedShare);
    return seen / expected;
  }

  /** How many partners in a class a record of one of its pairs has, on average. */
  private double partners(double[] share) {
    double[] partners = new double[pairs.sample.size()];
    for (int pair = 0; pair < pairs.size(); pair++) {
      partners[pairs.left(pair)] += share[pairs.pattern(pair)];
      partners[pairs.right(pair)] += share[pairs.pattern(pair)];
    }
    double sum = 0;
    double total = Double.MIN_NORMAL;
    for (int pair = 0; pair < pairs.size(); pair++) {
      double amount = share[pairs.pattern(pair)] * pairs.weight(pair);
      sum += amount * partners[pairs.left(pair)];
      total += amount;
    }
    return sum / total;
  }

  private double[][] posteriors(LatentClasses classes) {
    return pairs.patterns.stream().map(p -> allowed.test(p) ? classes.posterior(p) : new double[classes.count()]).toArray(double[][]::new);
  }

  private boolean[][] flags(int classes, BiPredicate<Integer, Integer> test) {
    boolean[][] flags = new boolean[classes][baseline.comparisons()];
    for (int k = 0; k < classes; k++) {
      for (int c = 0; c < flags[k].length; c++) {
        flags[k][c] = test.test(k, c);
      }
    }
    return flags;
  }

  private static double[] share(double[][] posteriors, BitSet classes) {
    return Arrays.stream(posteriors).mapToDouble(posterior -> sum(posterior, classes)).toArray();
  }

  private static double sum(double[] posterior, BitSet classes) {
    return classes.stream().mapToDouble(k -> posterior[k]).sum();
  }

  private static IntStream descending(double[] values) {
    return IntStream.range(0, values.length).boxed().sorted(Comparator.comparingDouble(i -> -values[i])).mapToInt(Integer::intValue);
  }
}

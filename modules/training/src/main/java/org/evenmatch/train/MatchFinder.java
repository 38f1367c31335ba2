package org.evenmatch.train;

import static org.evenmatch.train.Baseline.LOST;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;

/**
 * Finds each pattern's probability of being a match, without labels. Latent classes sort the pairs
 * into kinds, and {@link KnownMatches} judges the doubtful kinds.
 */
final class MatchFinder {
  private static final int MOST_PATTERNS = 8000;
  private static final int MOST_SUBTYPES = 10;
  private static final int ROUNDS = 60;

  /** A class with lower mean log odds is never one of matches. */
  private static final double LEAST_EVIDENCE = -2;

  private final Baseline baseline;
  private final ComparedPairs pairs;
  private final double keyShare;
  private final Predicate<LevelPattern> allowed;
  private final IntPredicate mayChange;
  private final List<LevelPattern> fitted;

  /** The comparisons that start a class of likely pairs that disagree in them. */
  private final int[] subtypes;

  MatchFinder(
      Baseline baseline,
      ComparedPairs pairs,
      double keyShare,
      Predicate<LevelPattern> allowed,
      IntPredicate mayChange) {
    this.mayChange = mayChange;
    this.baseline = baseline;
    this.pairs = pairs;
    this.keyShare = keyShare;
    this.allowed = allowed;
    fitted = thinned(pairs.patterns.stream().filter(allowed).toList());
    double[] disagreeing = new double[baseline.comparisons()];
    Arrays.setAll(
        disagreeing,
        c ->
            fitted.stream()
                .filter(p -> baseline.disagrees(p, c))
                .mapToDouble(p -> p.weight() * guess(p))
                .sum());
    subtypes =
        descending(disagreeing).filter(c -> disagreeing[c] > 0).limit(MOST_SUBTYPES).toArray();
  }

  /**
   * The median of six fits. They differ in whether each rule has its own mix of classes, and in
   * whether the matches end as one class. Each alone goes astray on some kind of data.
   */
  double[] probabilities() {
    List<double[]> fits =
        Parallel.compute(List.of(false, true), 2, this::fits).stream()
            .flatMap(List::stream)
            .toList();
    double[] median = new double[pairs.patterns.size()];
    Arrays.setAll(
        median,
        p -> {
          double[] sorted = fits.stream().mapToDouble(fit -> fit[p]).sorted().toArray();
          return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
        });
    return median;
  }

  private List<double[]> fits(boolean byRule) {
    LatentClasses classes = explore(byRule);
    BitSet matches = matchClasses(classes);
    List<double[]> fits = new ArrayList<>();
    for (boolean refitByRule : byRule ? List.of(false, true) : List.of(false)) {
      fits.addAll(
          Parallel.compute(
              List.of(false, true), 2, merged -> refit(classes, matches, refitByRule, merged)));
    }
    return fits;
  }

  private double guess(LevelPattern pattern) {
    return Baseline.probability(baseline.evidence(pattern));
  }

  /** Keeps the frequent and the likely patterns, and a systematic sample of the others. */
  private List<LevelPattern> thinned(List<LevelPattern> all) {
    double[] worth = all.stream().mapToDouble(p -> p.weight() * (guess(p) + 0.1)).toArray();
    double step =
        DoubleStream.iterate(1e-9, s -> s * 1.5)
            .filter(s -> Arrays.stream(worth).map(w -> Math.min(1, w / s)).sum() <= MOST_PATTERNS)
            .findFirst()
            .orElseThrow();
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
    Function<LevelPattern, double[]> start =
        pattern -> {
          double[] posterior = new double[count];
          double likely = guess(pattern);
          long disagreements =
              Arrays.stream(subtypes).filter(c -> baseline.disagrees(pattern, c)).count();
          posterior[0] = likely * StrictMath.pow(0.1, (double) disagreements);
          for (int s = 0; s < subtypes.length; s++) {
            if (baseline.disagrees(pattern, subtypes[s])) {
              posterior[1 + s] = (likely - posterior[0]) / disagreements;
            }
          }
          posterior[free + pattern.rule()] = 1 - likely;
          return posterior;
        };
    return new LatentClasses(
        baseline,
        fitted,
        flags(count, (k, c) -> k >= free && !baseline.selects(k - free, c)),
        byRule,
        true,
        start,
        ROUNDS);
  }

  /**
   * Fits again, with the non-matches held to chance in the fields that they have lost. They then
   * cannot absorb the matches that have a typing error there.
   */
  private double[] refit(LatentClasses classes, BitSet matches, boolean byRule, boolean merged) {
    Function<LevelPattern, double[]> start =
        pattern -> {
          double[] posterior = classes.posterior(pattern);
          if (merged) {
            double sum = sum(posterior, matches);
            matches.stream().forEach(k -> posterior[k] = k == matches.nextSetBit(0) ? sum : 0);
          }
          return posterior;
        };
    boolean[][] byChance =
        flags(classes.count(), (k, c) -> !matches.get(k) && classes.agreement(k, c) < LOST);
    LatentClasses refitted =
        new LatentClasses(baseline, fitted, byChance, byRule, false, start, ROUNDS / 2);
    return withoutDrifted(posteriors(refitted), matches, share(posteriors(classes), matches));
  }

  /**
   * Judges the refitted classes by the matches from before the refit. Related strangers reach loose
   * levels more often than chance, and a small class of matches can drift over to them.
   */
  private double[] withoutDrifted(double[][] refitted, BitSet matches, double[] before) {
    KnownMatches known = known(before);
    BitSet kept = new BitSet();
    for (int k : matches.stream().toArray()) {
      double[] own = share(refitted, k);
      kept.set(k, known.admit(own, pairs.total(own) / pairs.total(before), true));
    }
    return kept.isEmpty() ? before : share(refitted, kept);
  }

  private KnownMatches known(double[] matches) {
    return new KnownMatches(pairs, matches, keyShare * baseline.records);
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
    int[] likely =
        descending(evidence).filter(k -> sizes[k] >= 1 && evidence[k] > LEAST_EVIDENCE).toArray();
    BitSet matches = new BitSet();
    for (int k : likely) {
      boolean lostField = lostFields(classes, k, likely[0]).findAny().isPresent();
      matches.set(k, k == likely[0] || (evidence[k] > 0 && !lostField));
    }
    for (int k : likely) {
      if (!matches.get(k)) {
        double[] known = share(posteriors, matches);
        // Pairs that beat the best class's mean count too, whichever class they are in.
        Arrays.setAll(
            known,
            p -> baseline.evidence(pairs.patterns.get(p)) > evidence[likely[0]] ? 1 : known[p]);
        // Copies often differ in a city or a year, so such a class need not prove itself by size.
        boolean plausible =
            evidence[k] > 0
                && lostFields(classes, k, likely[0]).allMatch(mayChange.or(baseline::hasFewValues));
        double size = plausible ? 0 : sizes[k] / sum(sizes, matches);
        matches.set(k, known(known).admit(share(posteriors, k), size, evidence[k] > 0));
      }
    }
    return matches;
  }

  /** The comparisons on which the best class agrees, and another does not. */
  private IntStream lostFields(LatentClasses classes, int k, int best) {
    return IntStream.range(0, baseline.comparisons())
        .filter(baseline::rewardsAgreement)
        .filter(c -> classes.observes(k, c) && classes.observes(best, c))
        .filter(c -> classes.agreement(k, c) < LOST && classes.agreement(best, c) > 2 * LOST);
  }

  private double[][] posteriors(LatentClasses classes) {
    return pairs.patterns.stream()
        .map(p -> allowed.test(p) ? classes.posterior(p) : new double[classes.count()])
        .toArray(double[][]::new);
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

  private static double[] share(double[][] posteriors, int k) {
    return Arrays.stream(posteriors).mapToDouble(posterior -> posterior[k]).toArray();
  }

  private static double[] share(double[][] posteriors, BitSet classes) {
    return Arrays.stream(posteriors).mapToDouble(posterior -> sum(posterior, classes)).toArray();
  }

  private static double sum(double[] posterior, BitSet classes) {
    return classes.stream().mapToDouble(k -> posterior[k]).sum();
  }

  private static IntStream descending(double[] values) {
    return IntStream.range(0, values.length)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -values[i]))
        .mapToInt(Integer::intValue);
  }
}

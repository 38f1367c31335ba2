package org.evenmatch.train;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.ScoreModel;
import org.jspecify.annotations.Nullable;

/** Turns the matches among some pairs, labelled or estimated, into the numbers of a job file. */
final class ModelFit {
  private static final double LN_2 = StrictMath.log(2);

  /** Weights are multiples of this, so that their sums are exact and they are short to read. */
  private static final double STEP = 0.25;

  private static final double LEAST_MATCHES = 3;

  /** A pair with this probability is taken for a match when records are counted or connected. */
  private static final double SURE = 0.9;

  /**
   * A source may be free of duplicates if at most this share of its matched records match within
   * it.
   */
  private static final double MOST_OWN_MATCHES = 0.07;

  private static final double MOST_LABELLED_OWN_MATCHES = 0.01;

  /** The most that giant blocks add to one pattern's non-matches, as a share of all matches. */
  private static final double MOST_FROM_GIANTS = 0.1;

  private final JobSpec job;
  private final JobText text;
  private final Baseline baseline;
  private final ComparedPairs pairs;
  private final double keyShare;
  private final @Nullable SampleLabels labels;
  private final double[][] vetoes;

  /** By pattern, the share of its pairs that match. */
  private final double[] matches;

  private final double matchCount;
  private final boolean onePerSource;

  ModelFit(
      JobSpec job,
      JobText text,
      Baseline baseline,
      ComparedPairs pairs,
      double keyShare,
      @Nullable SampleLabels labels) {
    this.job = job;
    this.text = text;
    this.baseline = baseline;
    this.pairs = pairs;
    this.keyShare = keyShare;
    this.labels = labels;
    vetoes = baseline.table((c, level) -> text.isVeto(c, level) ? 1 : 0);
    matches =
        labels == null
            ? new MatchFinder(baseline, pairs, keyShare, pattern -> !vetoed(pattern))
                .probabilities()
            : pairs.mean(pair -> labels.judge(pairs.left(pair), pairs.right(pair)));
    matchCount =
        IntStream.range(0, pairs.size()).mapToDouble(pair -> matches[pairs.pattern(pair)]).sum();
    requireBothKinds();
    onePerSource = chooseOnePerSource();
  }

  private boolean vetoed(LevelPattern pattern) {
    return pattern.sum(vetoes) > 0;
  }

  private void requireBothKinds() {
    if (labels == null && matchCount < LEAST_MATCHES) {
      throw Failure.badInput(
          "the %d sampled pairs show too few duplicates to learn from; widen the blocking, compare more fields, or give labels"
              .formatted(pairs.size()));
    }
    if (labels != null
        && (matchCount < 0.5 || (labels.listsPairs() && matchCount > pairs.size() - 0.5))) {
      throw Failure.badInput(
          "training needs matches and non-matches, but %.0f of the %d labelled pairs that it compared are matches"
              .formatted(matchCount, pairs.size()));
    }
  }

  /**
   * A few matches within a source may be duplicates or look-alikes, unless the job file or labels
   * say which. Listed pairs cannot show that a source has no duplicates, so they keep the job's
   * setting.
   */
  private boolean chooseOnePerSource() {
    if (labels != null && labels.listsPairs()) {
      return job.entities().onePerSource();
    }
    boolean wanted =
        text.statesOnePerSource()
            ? job.entities().onePerSource()
            : labels == null
                || IntStream.range(0, pairs.size())
                    .filter(pair -> pairs.patterns.get(pairs.pattern(pair)).sameSource())
                    .noneMatch(this::isSure);
    return wanted && sourcesMayBeClean();
  }

  private boolean isSure(int pair) {
    return (labels == null
            ? matches[pairs.pattern(pair)]
            : labels.judge(pairs.left(pair), pairs.right(pair)))
        >= SURE;
  }

  private boolean sourcesMayBeClean() {
    // Strangers in one source share its habits, so only strong matches count there.
    double[] evidence = pairs.patterns.stream().mapToDouble(baseline::evidence).toArray();
    double[] across =
        IntStream.range(0, pairs.size())
            .map(pairs::pattern)
            .filter(p -> matches[p] >= SURE && !pairs.patterns.get(p).sameSource())
            .mapToDouble(p -> evidence[p])
            .sorted()
            .toArray();
    if (across.length == 0) {
      return false;
    }
    double typical = across[across.length / 2];
    BitSet matched = new BitSet();
    BitSet within = new BitSet();
    for (int pair = 0; pair < pairs.size(); pair++) {
      int left = pairs.left(pair);
      int right = pairs.right(pair);
      if (isSure(pair)) {
        boolean strong = labels != null || evidence[pairs.pattern(pair)] >= typical;
        BitSet kind = strong && pairs.sample.sameSource(left, right) ? within : matched;
        kind.set(left);
        kind.set(right);
      }
    }
    matched.or(within);
    Map<Integer, Double> shares =
        matched.stream()
            .boxed()
            .collect(
                Collectors.groupingBy(
                    row -> pairs.sample.sources()[row],
                    Collectors.averagingInt(row -> within.get(row) ? 1 : 0)));
    return shares.size() > 1
        && Collections.max(shares.values())
            <= (labels == null ? MOST_OWN_MATCHES : MOST_LABELLED_OWN_MATCHES);
  }

  Training result() {
    double[][] seen = count(_ -> 1);
    WeightRegression.Weights weights = weights(seen);
    String weighted = text.withWeights(weights.prior(), weights.levels());
    ScoreModel model = JobFile.parse(weighted).model();
    double[] scores = pairs.patterns.stream().mapToDouble(weights::score).toArray();
    EntityTuner.Choice choice =
        new EntityTuner(pairs, model, scores, labels, onePerSource, job.acrossSources())
            .best(aboveVetoes(weights));
    EntityRules rules = new EntityRules(choice.apartBelow(), onePerSource);

    double[][] shares = count(p -> matches[p]);
    Arrays.stream(shares).forEach(Baseline::normalize);
    List<Training.Level> levels = new ArrayList<>();
    for (int c = 0; c < shares.length; c++) {
      for (int level = 0; level < shares[c].length; level++) {
        levels.add(
            new Training.Level(
                field(c),
                text.condition(c, level),
                shares[c][level],
                baseline.chance[c][level],
                weights.levels()[c][level],
                kept(seen, c, level)));
      }
    }
    return new Training(
        JobText.withRules(weighted, choice.threshold(), rules),
        baseline.records,
        pairs.size(),
        Math.round(matchCount),
        model.prior(),
        choice.threshold(),
        rules.apartBelow(),
        onePerSource,
        levels,
        warnings(seen, shares));
  }

  /** By level, the weighted pairs times a share of each pattern. */
  private double[][] count(IntToDoubleFunction share) {
    double[][] counts = baseline.table((_, _) -> 0);
    for (int p = 0; p < matches.length; p++) {
      LevelPattern pattern = pairs.patterns.get(p);
      pattern.count(counts, pattern.weight() * share.applyAsDouble(p));
    }
    return counts;
  }

  private boolean kept(double[][] seen, int comparison, int level) {
    return text.isFixed(comparison, level) || Arrays.stream(seen[comparison]).sum() == 0;
  }

  /**
   * The rounded weights, as log2 odds. Pairs that a veto, a rule or the link parts have no say in
   * them.
   */
  private WeightRegression.Weights weights(double[][] seen) {
    double[][] independent = baseline.weights(unbiasedShares());
    double matching =
        IntStream.range(0, matches.length)
            .mapToDouble(p -> matches[p] * pairs.patterns.get(p).weight())
            .sum();
    WeightRegression.Weights centre =
        new WeightRegression.Weights(
            StrictMath.log(2 * matching / keyShare / baseline.records / baseline.records),
            baseline.table(
                (c, level) ->
                    kept(seen, c, level) ? text.weight(c, level) * LN_2 : independent[c][level]));
    double[] untrimmed = pairs.mean(pair -> pairs.untrimmed(pair) / pairs.weight(pair));
    List<LevelPattern> open = new ArrayList<>();
    double[] shares = new double[matches.length];
    for (int p = 0; p < matches.length; p++) {
      LevelPattern pattern = pairs.patterns.get(p);
      // The weights must reject a giant block's pairs, unless those look just like matches.
      boolean alike =
          matches[p] >= SURE
              && IntStream.range(0, seen.length).noneMatch(c -> baseline.disagrees(pattern, c));
      double growth =
          alike ? 1 : Math.min(untrimmed[p], 1 + MOST_FROM_GIANTS * matching / pattern.weight());
      boolean parted =
          vetoed(pattern) || ((onePerSource || job.acrossSources()) && pattern.sameSource());
      open.add(pattern.weighing(parted ? 0 : pattern.weight() * growth));
      shares[p] = matches[p] / growth;
    }
    WeightRegression.Weights fitted =
        new WeightRegression(open, shares, centre, (c, level) -> kept(seen, c, level))
            .fit(
                (c, level) ->
                    text.isRanked(c, level) && seen[c][level] > 0 && seen[c][level - 1] > 0);
    for (int c = 0; c < seen.length; c++) {
      if (!kept(seen, c, baseline.otherwise(c))) {
        capUnseenElse(fitted.levels()[c], seen[c], text.isRanked(c, baseline.otherwise(c)));
      }
    }
    // A veto is a policy, so a level beside it goes by what the data says of the vetoed one.
    double[][] evidence =
        baseline.table(
            (c, level) ->
                text.isVeto(c, level) ? independent[c][level] : fitted.levels()[c][level]);
    return new WeightRegression.Weights(
        rounded(fitted.prior()),
        baseline.table(
            (c, level) ->
                kept(seen, c, level)
                    ? text.weight(c, level)
                    : rounded(interpolated(evidence[c], seen[c], level))));
  }

  /** An {@code else} that no pair reaches has only pseudo-counts, so it earns no reward. */
  private static void capUnseenElse(double[] weights, double[] seen, boolean ranked) {
    int last = weights.length - 1;
    if (seen[last] == 0) {
      weights[last] =
          IntStream.range(0, last)
              .filter(level -> ranked && seen[level] > 0)
              .mapToDouble(level -> weights[level])
              .reduce(Math.min(0, weights[last]), Math::min);
    }
  }

  /** A level that no pair reaches lies midway between its nearest neighbours that have a weight. */
  private static double interpolated(double[] weights, double[] seen, int level) {
    int after = level;
    while (after < seen.length - 1 && seen[after] == 0) {
      after++;
    }
    int before = level;
    while (before >= 0 && seen[before] == 0) {
      before--;
    }
    return before < 0
        ? Math.max(weights[level], weights[after])
        : after == level ? weights[level] : (weights[before] + weights[after]) / 2;
  }

  /** The levels' shares among the matches that blocking did not select for that field. */
  private double[][] unbiasedShares() {
    double[][] shares = baseline.table((c, level) -> baseline.guess[c][level]);
    for (int p = 0; p < matches.length; p++) {
      LevelPattern pattern = pairs.patterns.get(p);
      for (int c = 0; c < shares.length; c++) {
        if (pattern.levels()[c] >= 0 && !baseline.selects(pattern.rule(), c)) {
          shares[c][pattern.levels()[c]] += matches[p] * pattern.weight();
        }
      }
    }
    Arrays.stream(shares).forEach(Baseline::normalize);
    return shares;
  }

  private static double rounded(double logOdds) {
    return Math.round(logOdds / LN_2 / STEP) * STEP;
  }

  /** The least {@code apart_below} that keeps every vetoed pair out of an entity, up to 0. */
  private double aboveVetoes(WeightRegression.Weights weights) {
    double[] best =
        Arrays.stream(weights.levels())
            .mapToDouble(row -> Arrays.stream(row).reduce(0, Math::max))
            .toArray();
    double highest = weights.prior() + Arrays.stream(best).sum();
    double[][] vetoed =
        baseline.table(
            (c, level) ->
                text.isVeto(c, level)
                    ? highest - best[c] + text.weight(c, level)
                    : Double.NEGATIVE_INFINITY);
    return Math.min(
        0,
        Math.floor(Arrays.stream(vetoed).flatMapToDouble(Arrays::stream).max().orElseThrow()) + 1);
  }

  private List<String> warnings(double[][] seen, double[][] shares) {
    List<String> warnings = new ArrayList<>();
    for (int c = 0; c < shares.length; c++) {
      double disagreeing = shares[c][baseline.otherwise(c)];
      if (Arrays.stream(seen[c]).sum() == 0) {
        warnings.add(
            "no sampled pair has '%s' on both sides, so its weights are unchanged"
                .formatted(field(c)));
      } else if (labels == null
          && disagreeing > 0.8
          && baseline.guess[c][baseline.otherwise(c)] < baseline.chance[c][baseline.otherwise(c)]) {
        warnings.add(
            "%.0f%% of the matches disagree on '%s'; check that they are duplicates, and not merely related like a household"
                .formatted(100 * disagreeing, field(c)));
      }
    }
    if (matchCount > 0.95 * pairs.size()) {
      warnings.add(
          "nearly all sampled pairs match, so the weights say little about non-matches; add a wider blocking rule");
    }
    return warnings;
  }

  private String field(int comparison) {
    return job.model().comparisons().get(comparison).field();
  }
}

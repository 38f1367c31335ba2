package org.evenmatch.train;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.DerivedField;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.ScoreModel;
import org.jspecify.annotations.Nullable;

/** Turns the matches among some pairs, labelled or estimated, into the numbers of a job file. */
final class ModelFit {
  private static final double LN_2 = StrictMath.log(2);

  /** Weights are multiples of this, so that their sums are exact and they are short to read. */
  private static final double STEP = 0.25;

  /** A pattern with this probability is taken for one of matches. */
  private static final double SURE = 0.9;

  /** The most that giant blocks add to one pattern's non-matches, as a share of all matches. */
  private static final double MOST_FROM_GIANTS = 0.1;

  /** Entities whose expected F1 is lower get a warning. */
  private static final double UNCERTAIN = 0.75;

  private final JobSpec job;
  private final JobText text;
  private final Baseline baseline;
  private final ComparedPairs pairs;
  private final double keyShare;
  private final @Nullable SampleLabels labels;
  private final SampleMatches found;

  /** By pattern, the share of its pairs that match. */
  private final double[] matches;

  ModelFit(JobSpec job, JobText text, Baseline baseline, SampleMatches found, double keyShare) {
    this.job = job;
    this.text = text;
    this.baseline = baseline;
    this.found = found;
    this.keyShare = keyShare;
    pairs = found.pairs();
    labels = found.labels();
    matches = found.shares();
  }

  Training result() {
    double[][] seen = count(_ -> 1);
    WeightRegression.Weights weights = weights(seen);
    String weighted = text.withWeights(weights.prior(), weights.levels());
    ScoreModel model = JobFile.parse(weighted).model();
    double[] scores = pairs.patterns.stream().mapToDouble(weights::score).toArray();
    boolean onePerSource = job.entities().onePerSource();
    EntityTuner.Choice choice =
        new EntityTuner(pairs, model, scores, labels, onePerSource, job.acrossSources())
            .best(aboveVetoes(weights));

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
        JobText.withRules(weighted, choice.threshold(), choice.apartBelow()),
        baseline.records,
        pairs.size(),
        Math.round(found.count()),
        Math.round(found.withinSources()),
        Math.round(10 * found.partners()) / 10.0,
        model.prior(),
        choice.threshold(),
        choice.apartBelow(),
        onePerSource,
        levels,
        warnings(seen, shares, choice.f1()));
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
    double matching = pairs.total(matches);
    WeightRegression.Weights centre =
        new WeightRegression.Weights(
            StrictMath.log(2 * matching / keyShare / baseline.records / baseline.records),
            baseline.table(
                (c, level) ->
                    kept(seen, c, level) ? text.weight(c, level) * LN_2 : independent[c][level]));
    double[] untrimmed = pairs.mean(pair -> pairs.untrimmed(pair) / pairs.weight(pair));
    Predicate<LevelPattern> vetoed = text.vetoed(baseline);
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
      boolean parted = vetoed.test(pattern) || SampleMatches.partedBySource(job, pattern);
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

  /** Refuses matches that may be relatives, unless the job file says that the field may change. */
  void requireNoRelatives(boolean suggested) {
    double[][] matching = count(p -> matches[p]);
    List<String> fields =
        IntStream.range(0, matching.length)
            .filter(c -> mayPartRelatives(c, matching[c]) && !text.allowsDisagreement(c))
            .mapToObj(this::field)
            .flatMap(name -> suggested ? columnsOf(name) : Stream.of(name))
            .distinct()
            .map(name -> "'" + name + "'")
            .toList();
    if (!fields.isEmpty()) {
      throw Failure.badInput(
          "most of the likely matches disagree on %s, so they may be merely related, like a household. %s"
              .formatted(
                  String.join(", ", fields),
                  suggested
                      ? "Give labels with 'suggest --labels', or if duplicates do disagree there, name each column with --may-change"
                      : "Give --labels, or if duplicates do disagree there, mark those comparisons 'may_change: true'"));
    }
  }

  private Stream<String> columnsOf(String field) {
    return DerivedField.closure(List.of(field), job.fields()).stream()
        .filter(job.loadedFields()::contains);
  }

  /** Whether most matches disagree in a comparison, given their counts by its levels. */
  private boolean mayPartRelatives(int c, double[] matching) {
    int otherwise = baseline.otherwise(c);
    double all = Arrays.stream(matching).sum();
    return labels == null
        && matching[otherwise] > 0.8 * all
        && all > 0.1 * pairs.total(matches)
        && baseline.guess[c][otherwise] < baseline.chance[c][otherwise];
  }

  private List<String> warnings(double[][] seen, double[][] shares, double expectedF1) {
    List<String> warnings = new ArrayList<>();
    double[][] matching = count(p -> matches[p]);
    for (int c = 0; c < shares.length; c++) {
      double disagreeing = shares[c][baseline.otherwise(c)];
      if (Arrays.stream(seen[c]).sum() == 0) {
        warnings.add(
            "no sampled pair has '%s' on both sides, so its weights are unchanged"
                .formatted(field(c)));
      } else if (mayPartRelatives(c, matching[c])) {
        warnings.add(
            "%.0f%% of the matches disagree on '%s'; check that they are duplicates, and not merely related like a household"
                .formatted(100 * disagreeing, field(c)));
      }
    }
    if (labels != null && job.entities().onePerSource() && found.withinSources() > 0) {
      warnings.add(
          "%.0f labelled matches lie within a source, and one_per_source keeps them apart"
              .formatted(found.withinSources()));
    }
    if (labels == null && found.spansSources() && found.withinSources() > 0.9 * found.count()) {
      warnings.add(
          "%.0f%% of the matches lie within a source; check that they are duplicates, and if the sources have none, state one_per_source: true"
              .formatted(100 * found.withinSources() / found.count()));
    }
    if (labels == null && expectedF1 < UNCERTAIN) {
      warnings.add(
          "many records look alike without being sure matches, so expect many errors; review the matches, or give labels");
    }
    if (found.count() > 0.95 * pairs.size()) {
      warnings.add(
          "nearly all sampled pairs match, so the weights say little about non-matches; add a wider blocking rule");
    }
    return warnings;
  }

  private String field(int comparison) {
    return job.model().comparisons().get(comparison).field();
  }
}

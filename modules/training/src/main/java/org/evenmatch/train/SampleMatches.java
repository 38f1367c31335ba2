package org.evenmatch.train;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The matches among the compared pairs, labelled or estimated.
 *
 * @param shares by pattern, the share of its pairs that match
 */
record SampleMatches(ComparedPairs pairs, double[] shares, @Nullable SampleLabels labels) {
  private static final int LEAST_ESTIMATED = 3;
  private static final int LEAST_LABELLED = 20;

  /** Whether the job keeps a pattern's pairs apart for being of one source. */
  static boolean partedBySource(JobSpec job, LevelPattern pattern) {
    return pattern.sameSource() && (job.entities().onePerSource() || job.acrossSources());
  }

  double count() {
    return count(_ -> true);
  }

  private double count(IntPredicate ofPair) {
    return those(ofPair).mapToDouble(this::probability).sum();
  }

  double withinSources() {
    return count(this::isWithin);
  }

  /** How many matches the record of a match has, on average. */
  double partners() {
    double[] partners = new double[pairs.sample.size()];
    for (int pair = 0; pair < pairs.size(); pair++) {
      partners[pairs.left(pair)] += probability(pair);
      partners[pairs.right(pair)] += probability(pair);
    }
    return Arrays.stream(partners).map(own -> own * own).sum() / Arrays.stream(partners).sum();
  }

  boolean spansSources() {
    return pairs.patterns.stream().anyMatch(pattern -> !pattern.sameSource());
  }

  private boolean ofSeveralSources() {
    return IntStream.of(pairs.sample.sources()).distinct().count() > 1;
  }

  /** Refuses a sample that says too little. Pairs that the job parts anyway say nothing. */
  void requireEnough(JobSpec job, Predicate<LevelPattern> allowed) {
    IntPredicate open = pair -> allowed.test(pattern(pair)) && !partedBySource(job, pattern(pair));
    long size = those(open).count();
    double matches = count(open);
    String parted =
        size == pairs.size()
            ? ""
            : "; %d more are parted by a veto, by link or by one_per_source"
                .formatted(pairs.size() - size);
    if (labels == null && matches < LEAST_ESTIMATED) {
      throw Failure.badInput(
          "the %d sampled pairs show too few duplicates to learn from%s; widen the blocking, compare more fields, or give labels%s"
              .formatted(
                  size,
                  parted,
                  ofSeveralSources() && !job.entities().onePerSource()
                      ? "; if no source has duplicates of its own, state 'one_per_source: true', as --link does"
                      : ""));
    }
    if (labels != null
        && (matches < LEAST_LABELLED || (labels.listsPairs() && size - matches < LEAST_LABELLED))) {
      throw Failure.badInput(
          "too few labels: training needs matches and non-matches, %d of each, but %.0f of the %d labelled pairs that it compared are matches%s; %s, or train without labels"
              .formatted(
                  LEAST_LABELLED,
                  matches,
                  size,
                  parted,
                  labels.coversAllPairs()
                      ? "it samples blocks, which may hold only some true pairs, so label pairs of both sorts"
                      : "label more pairs"));
    }
  }

  /** Two look-alikes in one source pass for duplicates, so only the user can tell. */
  Failure askForOnePerSource() {
    double within = withinSources();
    String example =
        those(pair -> isWithin(pair) && probability(pair) > 0.5)
            .boxed()
            .max(Comparator.comparingDouble(this::probability))
            .map(
                pair ->
                    ", such as %s and %s".formatted(id(pairs.left(pair)), id(pairs.right(pair))))
            .orElse("");
    return Failure.badInput(
        "the records come from several sources, so the job file must state 'entities: {one_per_source: true}' if no source has duplicates of its own, or else false; the sample has %.0f %s matches across sources and %.0f within a source%s"
            .formatted(
                count() - within, labels == null ? "estimated" : "labelled", within, example));
  }

  private IntStream those(IntPredicate ofPair) {
    return IntStream.range(0, pairs.size()).filter(ofPair);
  }

  private double probability(int pair) {
    return labels == null
        ? shares[pairs.pattern(pair)]
        : labels.judge(pairs.left(pair), pairs.right(pair));
  }

  private boolean isWithin(int pair) {
    return pattern(pair).sameSource();
  }

  private LevelPattern pattern(int pair) {
    return pairs.patterns.get(pairs.pattern(pair));
  }

  private String id(int row) {
    return pairs.sample.ids().text(row);
  }
}

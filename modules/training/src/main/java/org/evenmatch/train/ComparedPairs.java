package org.evenmatch.train;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;

/** Pairs of the sample's records, and their distinct patterns of levels. */
final class ComparedPairs {
  private static final int BATCH = 1 << 15;
  private static final int RANDOM_PAIRS = 200_000;

  private record Kind(long outcome, int rule, boolean sameSource) {}

  final TrainingSample sample;
  final List<LevelPattern> patterns = new ArrayList<>();

  private final IntArrayList left = new IntArrayList();
  private final IntArrayList right = new IntArrayList();
  private final DoubleList weights = new DoubleArrayList();
  private final DoubleList untrimmed = new DoubleArrayList();
  private final int[] patternOf;

  ComparedPairs(TrainingSample sample, ScoreModel model, Consumer<SampledPairs.Sink> source) {
    this.sample = sample;
    IntList rules = new IntArrayList();
    source.accept(
        (one, other, rule, weight, whole) -> {
          left.add(one);
          right.add(other);
          rules.add(rule);
          weights.add(weight);
          untrimmed.add(whole);
        });
    long[] outcomes = new long[size()];
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    Parallel.run(
        IntStream.range(0, threads)
            .<Runnable>mapToObj(thread -> () -> score(model, thread, threads, outcomes))
            .toList(),
        threads);

    Map<Kind, Integer> numbers = new LinkedHashMap<>();
    patternOf = new int[size()];
    Arrays.setAll(
        patternOf,
        pair ->
            numbers.computeIfAbsent(
                new Kind(
                    outcomes[pair], rules.getInt(pair), sample.sameSource(left(pair), right(pair))),
                _ -> numbers.size()));
    double[] sums = sum(numbers.size(), _ -> 1);
    Outcomes meaning = new Outcomes(model);
    numbers.forEach(
        (kind, number) -> {
          int[] levels = new int[model.comparisons().size()];
          Arrays.setAll(
              levels,
              c -> {
                int level = meaning.level(kind.outcome(), c);
                return level == Outcomes.ELSE ? model.comparisons().get(c).levels().size() : level;
              });
          patterns.add(new LevelPattern(levels, kind.rule(), kind.sameSource(), sums[number]));
        });
  }

  /** Pairs of random records, whether or not they share a key. */
  static ComparedPairs atRandom(TrainingSample sample, ScoreModel model) {
    int[] rows = sample.random();
    return new ComparedPairs(
        sample,
        model,
        pairs -> {
          for (int a = 0; a < rows.length; a++) {
            for (int b = a + 1; b < rows.length && b <= a + RANDOM_PAIRS / rows.length; b++) {
              pairs.accept(rows[a], rows[b], LevelPattern.NO_RULE, 1, 1);
            }
          }
        });
  }

  private void score(ScoreModel model, int thread, int threads, long[] outcomes) {
    Scorer scorer = Scorers.create(model);
    long[] batch = new long[BATCH];
    for (int from = thread * BATCH; from < size(); from += threads * BATCH) {
      int to = Math.min(size(), from + BATCH);
      scorer.scorePairs(
          sample.fields(),
          Arrays.copyOfRange(left.elements(), from, to),
          Arrays.copyOfRange(right.elements(), from, to),
          to - from,
          batch);
      System.arraycopy(batch, 0, outcomes, from, to - from);
    }
  }

  int size() {
    return left.size();
  }

  int left(int pair) {
    return left.getInt(pair);
  }

  int right(int pair) {
    return right.getInt(pair);
  }

  double weight(int pair) {
    return weights.getDouble(pair);
  }

  /** The pair's weight if the largest blocks counted in full. */
  double untrimmed(int pair) {
    return untrimmed.getDouble(pair);
  }

  int pattern(int pair) {
    return patternOf[pair];
  }

  /** The weighted number of pairs in a share of each pattern. */
  double total(double[] shares) {
    return IntStream.range(0, shares.length)
        .mapToDouble(p -> shares[p] * patterns.get(p).weight())
        .sum();
  }

  /** For each pattern, the weighted mean of a value over its pairs. */
  double[] mean(IntToDoubleFunction ofPair) {
    double[] means = sum(patterns.size(), ofPair);
    Arrays.setAll(means, p -> means[p] / patterns.get(p).weight());
    return means;
  }

  private double[] sum(int count, IntToDoubleFunction ofPair) {
    double[] sums = new double[count];
    for (int pair = 0; pair < size(); pair++) {
      sums[patternOf[pair]] += weight(pair) * ofPair.applyAsDouble(pair);
    }
    return sums;
  }
}

package org.evenmatch.score;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.ScoreModel;
import org.jspecify.annotations.Nullable;

/**
 * A model as a factored page needs it: each comparison's tests, and its weights as whole numbers. A
 * pair's <i>sum</i> is what its weights add to the lowest score. Such weights add up exactly in any
 * order, so a sum stands for the very score that the reference gives.
 *
 * @param tests for each comparison, the test of its field's presence, and then that of each level
 * @param weights for each comparison, that of each level and then of "else"
 * @param scale the weights and the prior were multiplied by 2 to this power
 */
record Ladders(int[][] tests, int[][] weights, long prior, int scale) {
  /** Sums are below this, so that they fit a short. */
  private static final int MOST_SUMS = Short.MAX_VALUE;

  /** Stored pages rely on this. */
  static final int MOST_SCALE = 8;

  private static final double MOST_PRIOR = 1L << 40;

  /** Null if the model's scores are too many, or are not multiples of a power of two. */
  static @Nullable Ladders of(ScoreModel model, int[][] tests) {
    List<double[]> weights = model.comparisons().stream().map(Ladders::weightsOf).toList();
    for (int scale = 0; scale <= MOST_SCALE; scale++) {
      double factor = 1 << scale;
      if (isWhole(model.prior() * factor, MOST_PRIOR)
          && weights.stream()
              .flatMapToDouble(Arrays::stream)
              .allMatch(weight -> isWhole(weight * factor, MOST_SUMS))) {
        int[][] whole =
            weights.stream()
                .map(own -> Arrays.stream(own).mapToInt(w -> (int) (w * factor)).toArray())
                .toArray(int[][]::new);
        Ladders ladders = new Ladders(tests, whole, (long) (model.prior() * factor), scale);
        return ladders.sums() <= MOST_SUMS ? ladders : null;
      }
    }
    return null;
  }

  private static double[] weightsOf(Comparison comparison) {
    return DoubleStream.concat(
            comparison.levels().stream().mapToDouble(Comparison.Level::weight),
            DoubleStream.of(comparison.otherwise()))
        .toArray();
  }

  private static boolean isWhole(double number, double most) {
    return number == Math.rint(number) && Math.abs(number) < most;
  }

  /** The least that all weights add up to. A missing field adds 0. */
  int lowest() {
    return Arrays.stream(weights).mapToInt(own -> IntStream.of(own).reduce(0, Math::min)).sum();
  }

  /** All sums are below this. */
  int sums() {
    int highest =
        Arrays.stream(weights).mapToInt(own -> IntStream.of(own).reduce(0, Math::max)).sum();
    return highest - lowest() + 1;
  }

  /** The least sum whose score is at least this, or {@link #sums} if there is none. */
  int leastSum(double score) {
    return (int) Math.clamp(Math.ceil(Math.scalb(score, scale)) - prior - lowest(), 0, sums());
  }

  /** For each sum, the index of its code in a page. One that the page lacks counts as skipped. */
  int[] indexOfSum(long[] scoreCodes) {
    int[] indexes = new int[sums()];
    long lowest = prior + lowest();
    for (int index = 1; index < scoreCodes.length; index++) {
      double whole = Math.scalb(Outcomes.scoreOf(scoreCodes[index]), scale);
      indexes[(int) ((long) whole - lowest)] = index;
    }
    return indexes;
  }

  void writeTo(ByteWriter out) {
    out.writeVar(scale);
    writeSigned(prior, out);
    out.writeVar(tests.length);
    for (int c = 0; c < tests.length; c++) {
      out.writeVar(tests[c].length);
      for (int i = 0; i < tests[c].length; i++) {
        out.writeVar(tests[c][i]);
        writeSigned(weights[c][i], out);
      }
    }
  }

  static Ladders readFrom(ByteReader in) {
    int scale = in.readVarInt();
    long prior = readSigned(in);
    int[][] tests = new int[in.readVarInt()][];
    int[][] weights = new int[tests.length][];
    for (int c = 0; c < tests.length; c++) {
      tests[c] = new int[in.readVarInt()];
      weights[c] = new int[tests[c].length];
      for (int i = 0; i < tests[c].length; i++) {
        tests[c][i] = in.readVarInt();
        weights[c][i] = (int) readSigned(in);
      }
    }
    return new Ladders(tests, weights, prior, scale);
  }

  static void writeSigned(long number, ByteWriter out) {
    out.writeVar(number << 1 ^ number >> 63);
  }

  static long readSigned(ByteReader in) {
    long code = in.readVar();
    return code >>> 1 ^ -(code & 1);
  }
}

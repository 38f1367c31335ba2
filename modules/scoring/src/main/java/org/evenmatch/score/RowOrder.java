package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.kernel.Utf8;
import org.evenmatch.score.measure.Comparer;
import org.evenmatch.score.measure.Decimals;
import org.evenmatch.score.measure.Dictionary;

/**
 * Orders rows so that neighbours have the same outcomes, which makes wide bands in a {@link
 * PageLayout}, and the same values, which makes small dictionaries. Rows are sorted by which fields
 * they lack, and then by the fields whose levels vary most in a sample of pairs. A block whose time
 * goes to a text kernel is cut by that text's length alone, since a kernel pads texts to the
 * longest.
 */
final class RowOrder {
  /** Fewer rows are sorted only by their missing fields, as more would not pay. */
  private static final int SAMPLE_FROM = 200;

  private static final int MAX_SAMPLES = 4000;
  private static final int MAX_SORT_FIELDS = 6;

  /** Among the comparers to sort by, this stands for the pattern of missing fields. */
  private static final int MISSING_FIELDS = -1;

  /** Nanoseconds a pair, about what all of a tile takes that is not a kernel. */
  private static final double COSTLY = 0.4;

  private static final long SAMPLER_BYTES = 64 << 10;

  private final Comparer[] comparers;

  /** Each scores one comparer's levels alone. */
  private final Map<Comparer, PairScorer> samplers = new HashMap<>();

  RowOrder(Comparer[] comparers) {
    this.comparers = comparers;
  }

  /** The numbers of the comparers to sort a large block by, from some of its rows. */
  int[] sortFields(Column[] sample, int blockSize) {
    int rows = sample[0].rows();
    double[] costs =
        Arrays.stream(comparers).mapToDouble(c -> c.cost(sample[c.field()], 0, rows)).toArray();
    int costliest = 0;
    for (int c = 1; c < costs.length; c++) {
      costliest = costs[c] > costs[costliest] ? c : costliest;
    }
    if (costs.length > 0 && costs[costliest] >= COSTLY) {
      return new int[] {costliest};
    }
    int samples = rows == 0 ? 0 : samples(blockSize);
    int[] varied = byVariety(sample, IntStream.range(0, comparers.length), samples);
    return IntStream.concat(IntStream.of(MISSING_FIELDS), IntStream.of(varied)).toArray();
  }

  int[] forCutting(Column[] fields, int[] sortFields) {
    return sort(
        fields[0].rows(),
        IntStream.of(sortFields)
            .mapToObj(c -> c == MISSING_FIELDS ? missingKeys(fields) : keys(fields, comparers[c]))
            .toList());
  }

  /** Texts that mostly differ make no bands, and would leave none to the fields after them. */
  int[] forScoring(Column[] fields) {
    int rows = fields[0].rows();
    if (rows < SAMPLE_FROM) {
      return sort(rows, List.of(missingKeys(fields)));
    }
    int[][] keys = new int[comparers.length][];
    Arrays.setAll(keys, c -> keys(fields, comparers[c]));
    IntStream banding =
        IntStream.range(0, comparers.length)
            .filter(
                c -> comparers[c].isNumeric() || new IntOpenHashSet(keys[c]).size() <= rows / 2);
    int[] first = byVariety(fields, banding, samples(rows));
    Stream<int[]> byFields =
        IntStream.concat(IntStream.of(first), IntStream.range(0, comparers.length))
            .distinct()
            .limit(MAX_SORT_FIELDS)
            .mapToObj(c -> keys[c]);
    return sort(rows, Stream.concat(Stream.of(missingKeys(fields)), byFields).toList());
  }

  private static int samples(int rows) {
    return Math.min(MAX_SAMPLES, rows / 8);
  }

  private static int[] sort(int rows, List<int[]> keys) {
    int[] order = new int[rows];
    Arrays.setAll(order, row -> row);
    for (int[] field : keys.reversed()) {
      order = sortBy(order, field);
    }
    return order;
  }

  private int[] byVariety(Column[] fields, IntStream candidates, int samples) {
    int[] chosen = candidates.toArray();
    int[] variety = new int[comparers.length];
    for (int c : chosen) {
      variety[c] = variety(fields[comparers[c].field()], comparers[c], samples);
    }
    IntArrays.stableSort(chosen, (a, b) -> Integer.compare(variety[b], variety[a]));
    return Arrays.copyOf(chosen, Math.min(chosen.length, MAX_SORT_FIELDS));
  }

  /** How many sampled pairs have the field and not its commonest level. */
  private int variety(Column column, Comparer comparer, int samples) {
    SplittableRandom random = new SplittableRandom(0);
    int[] left = new int[samples];
    int[] right = new int[samples];
    int present = 0;
    for (int i = 0; i < samples; i++) {
      int one = random.nextInt(column.rows());
      int other = random.nextInt(column.rows());
      if (one != other && column.count(one) > 0 && column.count(other) > 0) {
        left[present] = one;
        right[present++] = other;
      }
    }
    long[] levels = new long[present];
    samplers
        .computeIfAbsent(
            comparer, c -> new PairScorer(new ScoreModel(0, List.of(c.alone())), SAMPLER_BYTES))
        .score(new Column[] {column}, left, right, present, levels);
    int[] counts = new int[comparer.levels() + 1];
    int commonest = 0;
    for (long level : levels) {
      commonest = Math.max(commonest, ++counts[(int) level]);
    }
    return present - commonest;
  }

  private static int[] keys(Column[] fields, Comparer comparer) {
    Column column = fields[comparer.field()];
    boolean numeric = comparer.isNumeric();
    int[] keys = new int[column.rows()];
    for (int row = 0; row < keys.length; row++) {
      if (column.count(row) > 0) {
        int value = column.rowStarts()[row];
        keys[row] = key(column.bytes(), column.start(value), column.start(value + 1), numeric);
      }
    }
    return keys;
  }

  /** Numbers go by size. Texts go by length, with equal ones together. */
  private static int key(byte[] bytes, int from, int to, boolean numeric) {
    long natural = numeric ? Decimals.smallNatural(bytes, from, to) : -1;
    if (natural >= 0) {
      return Float.floatToIntBits((float) natural);
    }
    BigDecimal number = numeric ? Decimals.parse(bytes, from, to) : null;
    if (number != null) {
      int bits = Float.floatToIntBits(number.floatValue());
      return bits ^ (bits >> 31 >>> 1);
    }
    return Math.min(1023, Utf8.count(bytes, from, to)) << 21
        | Dictionary.hash(bytes, from, to) >>> 11;
  }

  private static int[] missingKeys(Column[] fields) {
    int[] keys = new int[fields[0].rows()];
    for (Column column : fields) {
      for (int row = 0; row < keys.length; row++) {
        keys[row] = Integer.rotateLeft(keys[row], 1) ^ (column.count(row) == 0 ? 1 : 0);
      }
    }
    return keys;
  }

  /** A stable sort by each row's key. */
  private static int[] sortBy(int[] order, int[] keys) {
    long[] entries = new long[order.length];
    for (int place = 0; place < order.length; place++) {
      entries[place] = (long) keys[order[place]] << 32 | place;
    }
    Arrays.sort(entries);
    int[] sorted = new int[order.length];
    for (int place = 0; place < order.length; place++) {
      sorted[place] = order[(int) entries[place]];
    }
    return sorted;
  }
}

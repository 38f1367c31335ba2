package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.lanes.Lines;
import org.evenmatch.score.measure.Measures;
import org.evenmatch.score.measure.Tests;

/**
 * Makes {@link FactoredPage}s, for models in which most pairs have an outcome of their own. It
 * counts every pair, and stores the lines that it needed for that.
 */
final class FactoredTiler implements Tiler<Tests.Strip> {
  /** The nanoseconds that counting takes a pair, and that each comparison adds. */
  private static final double PAIR_COST = 0.5;

  private static final double COMPARISON_COST = 0.04;

  /** What counting by outcome adds. */
  private static final double OUTCOME_COST = 4;

  /** What each byte of a row adds to a pair, for indexes and look-ups in strips of usual size. */
  private static final double BYTE_COST = 0.002;

  private static final int SAMPLED_ROWS = 256;
  private static final long SAMPLED_BYTES = 256 << 10;

  /** A reader holds all of a page's lines at once. */
  private static final long MOST_LINE_BYTES = 16 << 20;

  private final Tests tests;
  private final PageCounter counter;
  private final long lineBytes;
  private double keptScore = Double.POSITIVE_INFINITY;

  FactoredTiler(ScoreModel model, Measures measures, long memory) {
    tests = new Tests(model, measures, memory / 8);
    lineBytes = pageBytes(memory);
    counter = PageCounter.of(model, tests.ofComparisons(), lineBytes);
  }

  /** What a page's lines may take, and its counts again. */
  static long pageBytes(long memory) {
    return Math.min(MOST_LINE_BYTES, memory / 16);
  }

  @Override
  public void keepFrom(double score) {
    keptScore = score;
  }

  @Override
  public Column[] pack(Column[] fields) {
    return tests.pack(fields);
  }

  @Override
  public Indexed<Tests.Strip> index(Column[] fields, int firstRow, int rows) {
    Tests.Strip strip = tests.index(fields, firstRow, rows);
    return new Indexed<>(
        strip, strip.heapBytes(), strip.scratchBytes(), strip.joinBytes(FastScorer.STRIP));
  }

  @Override
  public void score(
      Tests.Strip left, int rows, Tests.Strip right, int columns, SkippedPairs skips, Pages pages) {

    StoredLines lines =
        new StoredLines(tests.between(left, right), tests.size(), rows, columns, skips);

    long mostLines = lineBytes / (20 + 8L * Lines.words(columns));
    for (int first = 0, end = 0; first < rows; first = end) {
      lines.beginPage(first);
      counter.begin(lines, columns, keptScore);
      do {
        Waits.checkInterrupt();
        counter.add(end, lines.firstColumn(end), lines.skipped(end));
      } while (++end < rows && lines.count() < mostLines && !counter.isFull());
      FactoredPage.Shape shape =
          new FactoredPage.Shape(end - first, columns, skips.isDiagonal(), first);
      pages.accept(
          first,
          end - first,
          counter.finish(FactoredPage.pack(shape, counter.ladders(), lines.writers())));
    }
  }

  @Override
  public int[] order(Column[] fields) {
    return sort(fields, new int[] {0});
  }

  @Override
  public int[] sortFields(Column[] sample, int blockSize) {
    return new int[] {0};
  }

  /** Alphabetical neighbours share prefixes, and their lines differ little. */
  @Override
  public int[] sort(Column[] fields, int[] sortFields) {
    int[] order = IntStream.range(0, fields[0].rows()).toArray();
    IntArrays.mergeSort(
        order,
        (a, b) -> {
          int sign = 0;
          for (int i = 0; i < sortFields.length && sign == 0; i++) {
            sign = compare(fields[sortFields[i]], a, b);
          }
          return sign;
        });
    return order;
  }

  private static int compare(Column column, int a, int b) {
    return column.count(a) == 0 || column.count(b) == 0
        ? Integer.signum(column.count(a)) - Integer.signum(column.count(b))
        : column.compare(column.rowStarts()[a], column, column.rowStarts()[b]);
  }

  @Override
  public double cost(Column[] fields, int firstRow, int rows) {
    double cost = PAIR_COST + COMPARISON_COST * tests.ofComparisons().length;
    cost += counter instanceof OutcomeCounter ? OUTCOME_COST : 0;
    if (rows > 0) {
      long rowBytes =
          1 + Arrays.stream(fields).mapToLong(Column::byteSize).sum() / fields[0].rows();
      int sampled = Math.min(rows, Math.clamp(SAMPLED_BYTES / rowBytes, 1, SAMPLED_ROWS));
      cost += BYTE_COST * rowBytes;
      cost += tests.cost(fields, firstRow + (rows - sampled) / 2, sampled);
    }
    return cost;
  }
}

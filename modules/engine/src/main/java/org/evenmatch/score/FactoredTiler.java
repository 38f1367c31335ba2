package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Column;
import org.evenmatch.score.lanes.Lines;
import org.evenmatch.score.measure.Tests;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link FactoredPage}s, for models in which most pairs have an outcome of their own. It adds
 * up and counts every pair's score, and stores the lines that it needed for that.
 */
final class FactoredTiler implements Tiler<Tests.Strip> {
  /** The nanoseconds that counting takes a pair, and that each comparison adds. */
  private static final double PAIR_COST = 0.5;

  private static final double COMPARISON_COST = 0.04;

  /** What each byte of a row adds to a pair, for indexes and look-ups in strips of usual size. */
  private static final double BYTE_COST = 0.002;

  private static final int SAMPLED_ROWS = 256;
  private static final long SAMPLED_BYTES = 256 << 10;

  /** A reader holds all of a page's lines at once. */
  private static final long MOST_LINE_BYTES = 16 << 20;

  private final Tests tests;
  private final Ladders ladders;
  private final long lineBytes;
  private @Nullable SumCounts counts;
  private int leastKept;

  FactoredTiler(Tests tests, Ladders ladders, long memory) {
    this.tests = tests;
    this.ladders = ladders;
    lineBytes = Math.min(MOST_LINE_BYTES, memory / 16);
    leastKept = ladders.sums();
  }

  @Override
  public void keepFrom(double score) {
    leastKept = ladders.leastSum(score);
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
    SumCounts sums = counts == null ? new SumCounts(ladders.sums()) : counts;
    // A tile that fails leaves no counts to the next.
    counts = null;
    StoredLines lines =
        new StoredLines(tests.between(left, right), tests.size(), rows, columns, skips);
    RowSums row = new RowSums(ladders, lines, columns);
    long mostLines = lineBytes / (20 + 8L * Lines.words(columns));
    for (int first = 0, end = 0; first < rows; first = end) {
      lines.beginPage(first);
      KeptPlaces.Builder kept = new KeptPlaces.Builder(leastKept, columns, lineBytes / 4);
      do {
        Waits.checkInterrupt();
        int pairs = row.add(end, lines.firstColumn(end), lines.skipped(end));
        if (pairs > 0) {
          sums.add(row, pairs);
          kept.add(row, (end - first) * columns);
        }
      } while (++end < rows && lines.count() < mostLines);
      FactoredPage.Shape shape =
          new FactoredPage.Shape(end - first, columns, skips.isDiagonal(), first);
      pages.accept(
          first,
          end - first,
          FactoredPage.pack(shape, ladders, lines.writers(), sums.drain(), kept));
    }
    counts = sums;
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
    double cost = PAIR_COST + COMPARISON_COST * ladders.tests().length;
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

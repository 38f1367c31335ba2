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
    StoredLines lines = new StoredLines(tests.between(left, right), rows, columns, skips);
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
      } while (++end < rows && lines.count < mostLines);
      FactoredPage.Shape shape =
          new FactoredPage.Shape(end - first, columns, skips.isDiagonal(), first);
      pages.accept(
          first, end - first, FactoredPage.pack(shape, ladders, lines.writers, sums.drain(), kept));
    }
    counts = sums;
  }

  /** Gives the joins' lines, and stores each when a page first needs it. */
  private final class StoredLines implements RowSums.Source {
    /** One for each test, and then one for the places that another key owns. */
    final LineCode.@Nullable Writer[] writers = new LineCode.Writer[tests.size() + 1];

    /** The page's lines. */
    int count;

    private final Tests.Joined joined;
    private final int rows;
    private final int columns;
    private final SkippedPairs skips;
    private final long[] nothing;
    private final long[] skipped;
    private final int[] @Nullable [] keys = new int[tests.size()][];

    /**
     * For each test and key, the number of its line in the page plus one, or 0 before it has one.
     */
    private final char[][] numbers = new char[keys.length][];

    private final int[] lastKeys = new int[keys.length];
    private final long[] @Nullable [] lastLines = new long[keys.length][];
    private int firstRow;

    StoredLines(Tests.Joined joined, int rows, int columns, SkippedPairs skips) {
      this.joined = joined;
      this.rows = rows;
      this.columns = columns;
      this.skips = skips;
      nothing = new long[Lines.words(columns)];
      skipped = new long[nothing.length];
      Arrays.setAll(keys, joined::keys);
    }

    void beginPage(int row) {
      firstRow = row;
      count = 0;
      Arrays.fill(writers, null);
      Arrays.setAll(numbers, test -> new char[joined.keyCount(test)]);
    }

    int firstColumn(int row) {
      return skips.isDiagonal() ? row + 1 : 0;
    }

    long @Nullable [] skipped(int row) {
      if (!skips.hasExclusions() || firstColumn(row) == columns) {
        return null;
      }
      System.arraycopy(skips.of(row), 0, skipped, 0, RowBits.words(columns));
      skipped[(columns - 1) >> 6] &= -1L >>> -columns;
      int number = store(keys.length, skipped, row);
      writer(keys.length).set(row - firstRow, number);
      return number == LineCode.EMPTY ? null : skipped;
    }

    @Override
    public long @Nullable [] line(int test, int row) {
      int[] own = keys[test];
      int key = own == null ? 0 : own[row];
      if (key == 0) {
        return null;
      }
      int number = numbers[test][key] - 1;
      if (number == LineCode.EMPTY) {
        return null;
      }
      if (key != lastKeys[test]) {
        lastKeys[test] = key;
        lastLines[test] = joined.line(test, key);
      }
      long[] line = lastLines[test];
      if (number < 0) {
        number = line == null ? LineCode.EMPTY : store(test, line, row);
        numbers[test][key] = (char) (number + 1);
        if (number == LineCode.EMPTY) {
          return null;
        }
      }
      writer(test).set(row - firstRow, number);
      return line;
    }

    private int store(int test, long[] line, int row) {
      LineCode.Writer writer = writer(test);
      count -= writer.count();
      int number = writer.add(line, firstColumn(row));
      count += writer.count();
      return number;
    }

    private LineCode.Writer writer(int test) {
      LineCode.Writer writer = writers[test];
      if (writer == null) {
        writer = new LineCode.Writer(rows - firstRow, columns, nothing);
        writers[test] = writer;
      }
      return writer;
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
    int sampled = Math.min(rows, SAMPLED_ROWS);
    double cost = PAIR_COST + COMPARISON_COST * ladders.tests().length;
    if (sampled > 0) {
      cost +=
          BYTE_COST * Arrays.stream(fields).mapToLong(Column::byteSize).sum() / fields[0].rows();
      cost += tests.cost(fields, firstRow + (rows - sampled) / 2, sampled);
    }
    return cost;
  }
}

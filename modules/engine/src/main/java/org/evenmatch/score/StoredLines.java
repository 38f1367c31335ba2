package org.evenmatch.score;

import java.util.Arrays;
import java.util.stream.Stream;
import org.evenmatch.score.lanes.Lines;
import org.evenmatch.score.measure.Tests;
import org.jspecify.annotations.Nullable;

/** Gives the lines between two strips row by row, and stores each when a page first needs it. */
final class StoredLines implements RowSums.Source {
  private final Tests.Joined joined;
  private final int rows;
  private final int columns;
  private final SkippedPairs skips;
  private final long[] nothing;
  private final long[] skipped;

  /** One for each test, and then one for the places that another key owns. */
  private final Part[] parts;

  private int firstRow;
  private int count;

  StoredLines(Tests.Joined joined, int tests, int rows, int columns, SkippedPairs skips) {
    this.joined = joined;
    this.rows = rows;
    this.columns = columns;
    this.skips = skips;
    nothing = new long[Lines.words(columns)];
    skipped = new long[nothing.length];
    parts = new Part[tests + 1];
    Arrays.setAll(parts, test -> new Part(test, test < tests ? joined.keys(test) : null));
  }

  void beginPage(int row) {
    firstRow = row;
    count = 0;
    Stream.of(parts).forEach(Part::beginPage);
  }

  /** The page's lines so far. */
  int count() {
    return count;
  }

  LineCode.@Nullable Writer[] writers() {
    LineCode.@Nullable Writer[] writers = new LineCode.Writer[parts.length];
    for (int test = 0; test < parts.length; test++) {
      writers[test] = parts[test].writer;
    }
    return writers;
  }

  /** The first column that can have a pair with a row. */
  int firstColumn(int row) {
    return skips.isDiagonal() ? row + 1 : 0;
  }

  /** The columns that another key owns, or null if there are none. */
  long @Nullable [] skipped(int row) {
    if (!skips.hasExclusions() || firstColumn(row) == columns) {
      return null;
    }
    System.arraycopy(skips.of(row), 0, skipped, 0, RowBits.words(columns));
    skipped[(columns - 1) >> 6] &= -1L >>> -columns;
    Part part = parts[parts.length - 1];
    int number = part.store(skipped, row);
    part.writer().set(row - firstRow, number);
    return number == LineCode.EMPTY ? null : skipped;
  }

  @Override
  public long @Nullable [] line(int test, int row) {
    Part part = parts[test];
    int key = part.keys == null ? 0 : part.keys[row];
    if (key == 0) {
      return null;
    }
    if (key != part.key) {
      part.moveTo(key, row);
    }
    if (part.line != null) {
      part.writer().set(row - firstRow, part.number);
    }
    return part.line;
  }

  /** One test, with the line of the key that was last asked for. */
  private final class Part {
    final int test;
    final char @Nullable [] keys;

    /** For each key, the number of its line in the page plus one, or 0 before it has one. */
    final char[] numbers;

    LineCode.@Nullable Writer writer;
    int key;
    int number;
    long @Nullable [] line;

    Part(int test, char @Nullable [] keys) {
      this.test = test;
      this.keys = keys;
      numbers = new char[keys == null ? 0 : joined.keyCount(test)];
    }

    void beginPage() {
      Arrays.fill(numbers, (char) 0);
      writer = null;
      key = 0;
    }

    void moveTo(int next, int row) {
      key = next;
      number = numbers[key] - 1;
      line = number == LineCode.EMPTY ? null : joined.line(test, key);
      if (number < 0) {
        number = line == null ? LineCode.EMPTY : store(line, row);
        numbers[key] = (char) (number + 1);
        line = number == LineCode.EMPTY ? null : line;
      }
    }

    int store(long[] bits, int row) {
      LineCode.Writer own = writer();
      count -= own.count();
      int stored = own.add(bits, firstColumn(row));
      count += own.count();
      return stored;
    }

    LineCode.Writer writer() {
      if (writer == null) {
        writer = new LineCode.Writer(rows - firstRow, columns, nothing);
      }
      return writer;
    }
  }
}

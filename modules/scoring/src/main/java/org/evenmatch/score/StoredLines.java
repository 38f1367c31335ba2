package org.evenmatch.score;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.score.lanes.Lines;
import org.evenmatch.score.measure.TestLines;
import org.evenmatch.score.measure.Tests;
import org.jspecify.annotations.Nullable;

/** Gives the lines between two strips row by row, and stores each when a page first needs it. */
final class StoredLines implements RowSums.Source {
  /** A test keeps a copy of so many lines whose keys come again. */
  private static final int MOST_COPIES = 48;

  private final Tests.Joined joined;
  private final int rows;
  private final int columns;
  private final SkippedPairs skips;
  private final long[] nothing;
  private final char[] noKeys;
  private final int[] listed;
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
    listed = new int[columns + SetBits.PADDING];
    noKeys = new char[rows];
    skipped = new long[nothing.length];
    parts = new Part[tests + 1];
    Arrays.setAll(parts, Part::new);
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
    int key = (part.keys != null ? part.keys : part.join())[row];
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
    @Nullable TestLines source;
    char @Nullable [] keys;

    /** For each key, the number of its line in the page plus one, or 0 before it has one. */
    char[] numbers = {};

    /** For each key, its place among the copies, or 0. */
    byte[] copyOfKey = {};

    final long[] @Nullable [] copies = new long[MOST_COPIES + 1][];
    byte copyCount;

    LineCode.@Nullable Writer writer;
    int key;
    int number;
    long @Nullable [] line;

    Part(int test) {
      this.test = test;
    }

    char[] join() {
      source = joined.of(test);
      keys = source == null ? noKeys : source.keys();
      numbers = new char[source == null ? 0 : source.keyCount()];
      copyOfKey = new byte[numbers.length];
      return keys;
    }

    void beginPage() {
      Arrays.fill(numbers, (char) 0);
      writer = null;
      key = 0;
    }

    void moveTo(int next, int row) {
      key = next;
      number = numbers[key] - 1;
      line = number == LineCode.EMPTY ? null : copies[copyOfKey[key]];
      if (number < 0 || (number != LineCode.EMPTY && line == null)) {
        fetch(row);
      }
    }

    private void fetch(int row) {
      line = Objects.requireNonNull(source).line(key);
      if (number < 0) {
        number = line == null ? LineCode.EMPTY : store(line, row);
        numbers[key] = (char) (number + 1);
        line = number == LineCode.EMPTY ? null : line;
      } else if (line != null && copyCount < MOST_COPIES) {
        copies[++copyCount] = line.clone();
        copyOfKey[key] = copyCount;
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
        writer = new LineCode.Writer(rows - firstRow, columns, nothing, listed);
      }
      return writer;
    }
  }
}

package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * A decoded {@link CodePage} that holds its tests' lines instead of its places. It has the model's
 * {@link Ladders}, each test in a {@link LineCode}, and last, like a test, the places that another
 * key owns. Each pair's levels and score follow from these bits alone.
 *
 * <p>The page counts its pairs by score, or by outcome if its job's weights do not add up exactly.
 * It stores the bits from which each pair's levels follow. A <i>signed</i> number n is stored as
 * {@code 2n} or {@code -2n - 1}. After the outcome count 0 come:
 *
 * <ul>
 *   <li>scores: their number plus one; a step s; the places without a pair; and for each score,
 *       rising, its signed difference from the one before (or from 0) in units of {@code 2^s /
 *       256}, then its pairs
 *   <li>or outcomes: 0, then a size and a Zstandard frame: their number plus one; for each outcome,
 *       rising, its difference from the one before (or from -1); the places without a pair; and
 *       each outcome's pairs. All weights in the head are then 0
 *   <li>size: the bytes of the rest, whose first byte is 0
 *   <li>head: a size and a Zstandard frame, see below
 *   <li>lines: a size and a Zstandard frame, with every test's lines in turn
 * </ul>
 *
 * <p>The head has:
 *
 * <ul>
 *   <li>shape: rows; columns; 0, or on a diagonal the first row's column plus one
 *   <li>weights: a scale k, by {@code 2^k} of which all weights are multiplied; the signed prior;
 *       the number of comparisons
 *   <li>each comparison: its levels plus one, and so many times a test and a signed weight. The
 *       tests are that of the field's presence and then each level's. The weights are each level's
 *       and then that of {@code else}
 *   <li>tests: their number. The last marks the places that another key owns
 *   <li>each test: its number of lines and, unless that is 0, for each row: 0 for no line, 1 for
 *       the next new line, 2 for the last line that a row had, or n + 2 for the n-th line
 * </ul>
 *
 * <p>A pair lacks a comparison's field if its bit in the presence test is 0. Otherwise it has the
 * first level whose bit is 1, or else {@code else}. The bits of later levels, and those of places
 * without a pair, mean nothing.
 */
final class FactoredPage implements RowSums.Source {
  /** No other page's bytes begin so, as its first stream is never empty. */
  private static final byte MARK = 0;

  /** The rectangle of a page. On the diagonal, its first row is that of column {@code offset}. */
  record Shape(int rows, int columns, boolean diagonal, int offset) {
    /** The first column that can have a pair with a row. */
    int firstColumn(int row) {
      return diagonal ? offset + row + 1 : 0;
    }
  }

  private final long[] outcomes;
  final Shape shape;
  final Ladders ladders;

  /** The stored bytes that follow the ladders: the rest of the head, and the packed lines. */
  private final ByteReader restOfHead;

  private final byte[] packedLines;

  /** By test and row. */
  private final long[][] @Nullable [] lines;

  FactoredPage(CodePage page) {
    outcomes = page.outcomes();
    ByteReader packed = new ByteReader(page.packed());
    packed.skip(1);
    ByteReader head = new ByteReader(Compression.decompress(packed.readSized()));
    packedLines = packed.readSized();
    ByteReader bits = new ByteReader(Compression.decompress(packedLines));
    int rows = head.readVarInt();
    int columns = head.readVarInt();
    int diagonal = head.readVarInt();
    shape = new Shape(rows, columns, diagonal > 0, Math.max(0, diagonal - 1));
    ladders = Ladders.readFrom(head);
    restOfHead = new ByteReader(head.array(), head.position(), head.end() - head.position());
    lines = new long[head.readVarInt()][][];
    Arrays.setAll(lines, _ -> LineCode.read(rows, columns, head, bits));
  }

  static boolean is(byte[] packed) {
    return packed.length > 0 && packed[0] == MARK;
  }

  /** A page's bytes, from each test's lines or null where it has none. */
  static byte[] pack(Shape shape, Ladders ladders, LineCode.@Nullable Writer[] tests) {
    ByteWriter head = beginHead(shape, ladders);
    ByteWriter bits = new ByteWriter();
    head.writeVar(tests.length);
    for (LineCode.Writer test : tests) {
      if (test == null) {
        head.writeVar(0);
      } else {
        test.writeTo(shape.rows, head, bits);
      }
    }
    ByteWriter packed = new ByteWriter();
    packed.writeByte(MARK);
    PageWriter.pack(head.array(), head.size(), packed);
    PageWriter.pack(bits.array(), bits.size(), packed);
    return packed.toArray();
  }

  /** The same lines under other ladders. */
  byte[] repack(Ladders other) {
    ByteWriter head = beginHead(shape, other);
    head.write(restOfHead.array(), restOfHead.position(), restOfHead.end() - restOfHead.position());
    ByteWriter packed = new ByteWriter(head.size() + packedLines.length);
    packed.writeByte(MARK);
    PageWriter.pack(head.array(), head.size(), packed);
    packed.writeSized(packedLines, 0, packedLines.length);
    return packed.toArray();
  }

  /** The same for the rows from {@code first} up to {@code end}. */
  byte[] repack(Ladders other, int first, int end) {
    if (end - first == shape.rows) {
      return repack(other);
    }
    long[] nothing = new long[Lines.words(shape.columns)];
    int[] listed = new int[shape.columns + SetBits.PADDING];
    LineCode.Writer[] writers = new LineCode.Writer[lines.length];
    for (int test = 0; test < lines.length; test++) {
      writers[test] = new LineCode.Writer(end - first, shape.columns, nothing, listed);
      IdentityHashMap<long[], Integer> numbers = new IdentityHashMap<>();
      for (int row = first; row < end; row++) {
        long[] line = line(test, row);
        if (line != null) {
          if (!numbers.containsKey(line)) {
            numbers.put(line, writers[test].add(line, shape.firstColumn(row)));
          }
          writers[test].set(row - first, numbers.get(line));
        }
      }
    }
    return pack(
        new Shape(end - first, shape.columns, shape.diagonal, shape.offset + first),
        other,
        writers);
  }

  private static ByteWriter beginHead(Shape shape, Ladders ladders) {
    ByteWriter head = new ByteWriter();
    head.writeVar(shape.rows);
    head.writeVar(shape.columns);
    head.writeVar(shape.diagonal ? shape.offset + 1 : 0);
    ladders.writeTo(head);
    return head;
  }

  @Override
  public long @Nullable [] line(int test, int row) {
    return lines[test].length == 0 ? null : lines[test][row];
  }

  long @Nullable [] skipped(int row) {
    return line(lines.length - 1, row);
  }

  /** Adds up the row with this number, and returns its pairs. */
  int addUp(int number, RowSums row) {
    return row.add(number, shape.firstColumn(number), skipped(number));
  }

  /** The whole outcome of a place that has a pair. */
  long outcome(int place) {
    int row = place / shape.columns;
    int column = place % shape.columns;
    long outcome = 0;
    long unit = 1;
    for (int[] tests : ladders.tests()) {
      int digit = holds(tests[0], row, column) ? 0 : tests.length;
      while (digit + 1 < tests.length && !holds(tests[digit + 1], row, column)) {
        digit++;
      }
      outcome += unit * digit;
      unit *= tests.length + 1;
    }
    return outcome;
  }

  private boolean holds(int test, int row, int column) {
    long[] line = line(test, row);
    return line != null && (line[column >> 6] & 1L << column) != 0;
  }

  int[] indexOfSum() {
    return ladders.indexOfSum(outcomes);
  }

  int[] count() {
    RowSums row = new RowSums(ladders, this, shape.columns);
    SumCounts sums = new SumCounts(ladders.sums());
    int[] counts = new int[outcomes.length];
    for (int number = 0; number < shape.rows; number++) {
      int pairs = addUp(number, row);
      if (pairs > 0) {
        sums.add(row, pairs);
      }
      counts[0] += shape.columns - pairs;
    }
    int[] indexes = indexOfSum();
    int[] pairs = sums.drain();
    for (int sum = 0; sum < indexes.length; sum++) {
      counts[indexes[sum]] += pairs[sum];
    }
    return counts;
  }

  /** Looks only at the pairs whose sums lie between the lowest and the highest wanted one. */
  void scan(boolean[] wanted, CodePage.RunVisitor visitor) {
    int[] indexes = indexOfSum();
    int[] range =
        IntStream.range(0, indexes.length)
            .filter(s -> indexes[s] > 0 && wanted[indexes[s]])
            .toArray();
    RowSums row = new RowSums(ladders, this, shape.columns);
    long[] found = new long[row.paired.length];
    Runs runs = new Runs(wanted, visitor);
    for (int number = 0, start = 0; number < shape.rows; number++, start += shape.columns) {
      if (visitor.firstNeeded() >= start + shape.columns) {
        continue;
      }
      int next = start;
      if (addUp(number, row) > 0) {
        boolean all = wanted[0] || range.length == 0;
        row.select(all ? 0 : range[0], all ? indexes.length - 1 : range[range.length - 1], found);
        for (int word = row.firstWord; word < row.endWord; word++) {
          for (long rest = found[word]; rest != 0; rest &= rest - 1) {
            int column = RowBits.column(word, rest);
            runs.add(next, start + column, 0);
            next = start + column + 1;
            runs.add(next - 1, next, indexes[row.sums[Lines.placeOfSum(column)]]);
          }
        }
      }
      runs.add(next, start + shape.columns, 0);
      runs.flush();
    }
  }

  /** Gives each row as {@link RowBits} does. A range of sums that go to one plane is one pass. */
  void scanPlanes(int planes, int[] planeOfOutcome, RowBits.Visitor visitor) {
    int[] indexes = indexOfSum();
    List<Range> ranges = new ArrayList<>();
    for (int sum = 0; sum < indexes.length; sum++) {
      if (indexes[sum] > 0) {
        int plane = planeOfOutcome[indexes[sum]];
        boolean goesOn = !ranges.isEmpty() && ranges.getLast().plane == plane;
        ranges.add(new Range(goesOn ? ranges.removeLast().least : sum, sum, plane));
      }
    }
    ranges.removeIf(range -> range.plane == RowBits.NONE);
    int words = RowBits.words(shape.columns);
    RowSums row = new RowSums(ladders, this, shape.columns);
    long[] found = new long[row.paired.length];
    long[] bits = new long[(planes + 1) * words];
    for (int number = 0; number < shape.rows; number++) {
      Arrays.fill(bits, 0);
      boolean hasPairs = addUp(number, row) > 0;
      for (int i = 0; hasPairs && i < ranges.size(); i++) {
        Range range = ranges.get(i);
        row.select(range.least, range.most, found);
        for (int word = row.firstWord; word < words; word++) {
          bits[range.plane * words + word] |= found[word];
        }
      }
      for (int word = 0; planeOfOutcome[0] != RowBits.NONE && word < words; word++) {
        long paired = hasPairs && word >= row.firstWord ? row.paired[word] : 0;
        long inPage = word < words - 1 ? -1 : -1L >>> -shape.columns;
        bits[planeOfOutcome[0] * words + word] |= ~paired & inPage;
      }
      visitor.accept(number, bits);
    }
  }

  private record Range(int least, int most, int plane) {}

  /** Joins neighbouring places that have one outcome. */
  private static final class Runs {
    private final boolean[] wanted;
    private final CodePage.RunVisitor visitor;
    private int first;
    private int end;
    private int index;

    Runs(boolean[] wanted, CodePage.RunVisitor visitor) {
      this.wanted = wanted;
      this.visitor = visitor;
    }

    /** The places must follow those before, unless it was flushed. */
    void add(int from, int to, int outcome) {
      if (from < to) {
        if (outcome != index || first == end) {
          flush();
          first = from;
          index = outcome;
        }
        end = to;
      }
    }

    void flush() {
      if (first < end && wanted[index]) {
        visitor.accept(first, end, index);
      }
      first = end;
    }
  }
}

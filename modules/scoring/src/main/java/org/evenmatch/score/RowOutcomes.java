package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * Lists the whole outcomes of one row's pairs from its tests' lines. With digits for weights, the
 * {@link RowSums} of a few neighbouring comparisons are a piece of the outcomes.
 */
final class RowOutcomes {
  private record Piece(RowSums row, long unit) {}

  private static final int[] PLACES =
      IntStream.range(0, FastScorer.STRIP).map(Lines::placeOfSum).toArray();
  private static final int[] COLUMNS = IntStream.range(0, FastScorer.STRIP).toArray();

  /** The column of each of the last row's pairs, rising. */
  final int[] columns;

  /** Their outcomes. */
  final long[] outcomes;

  /** What the pieces that vary add to each column, at {@link Lines#placeOfSum}. */
  private final long[] varying;

  private final List<Piece> pieces = new ArrayList<>();

  /** For the tests of {@link Ladders}. */
  RowOutcomes(int[][] tests, RowSums.Source source, int width) {
    columns = new int[width + SetBits.PADDING];
    outcomes = new long[width];
    varying = new long[Long.SIZE * Lines.words(width)];
    long pieceUnit = 1;
    for (int first = 0, end = 0; first < tests.length || pieces.isEmpty(); first = end) {
      List<int[]> digits = new ArrayList<>();
      int unit = 1;
      for (; end < tests.length && unit * (tests[end].length + 1) <= Short.MAX_VALUE; end++) {
        // "Missing" is the highest digit and must weigh 0.
        int[] own = new int[tests[end].length];
        for (int digit = 0; digit < own.length; digit++) {
          own[digit] = (digit - own.length) * unit;
        }
        digits.add(own);
        unit *= own.length + 1;
      }
      Ladders ladders =
          new Ladders(Arrays.copyOfRange(tests, first, end), digits.toArray(int[][]::new), 0, 0);
      pieces.add(new Piece(new RowSums(ladders, source, width), pieceUnit));
      pieceUnit *= unit;
    }
  }

  /** Like {@link RowSums#add}. */
  int list(int number, int firstColumn, long @Nullable [] skipped) {
    long base = 0;
    Lines.clear(varying);
    for (Piece piece : pieces) {
      if (piece.row.add(number, firstColumn, skipped) == 0) {
        return 0;
      }
      if (piece.row.isEven()) {
        base += piece.unit * piece.row.base;
      } else {
        add(piece.row, piece.unit);
      }
    }
    RowSums row = pieces.getFirst().row;
    int pairs = 0;
    for (int word = row.firstWord; word < row.endWord; word++) {
      if (row.paired[word] == -1) {
        System.arraycopy(COLUMNS, Long.SIZE * word, columns, pairs, Long.SIZE);
        pairs += Long.SIZE;
      } else {
        pairs = SetBits.list(row.paired[word], Long.SIZE * word, columns, pairs);
      }
    }
    gather(base, pairs);
    return pairs;
  }

  private void gather(long base, int pairs) {
    for (int pair = 0; pair < pairs; pair++) {
      outcomes[pair] = base + varying[PLACES[columns[pair]]];
    }
  }

  private void add(RowSums row, long unit) {
    short[] sums = row.sums;
    for (int at = Long.SIZE * row.firstWord, end = Long.SIZE * row.endWord; at < end; at++) {
      varying[at] += unit * sums[at];
    }
  }
}

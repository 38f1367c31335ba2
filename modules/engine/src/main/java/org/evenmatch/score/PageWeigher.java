package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.Waits;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the lines of factored pages under a model that differs from theirs only in its weights
 * and prior. It compares nothing.
 */
public final class PageWeigher {
  /** Pages that list their places have about so many, which bounds their outcomes too. */
  private static final int LISTED_PLACES = 1 << 17;

  /** A page, and the pairs of each of its outcomes that are not masked. */
  public record Weighed(CodePage page, int[] unmasked) {}

  /** Takes a page that holds some rows of another. */
  public interface Bands {
    void accept(int firstRow, CodePage page);
  }

  /** Sums that are some neighbouring digits of the outcomes, and the unit of the lowest. */
  private record DigitGroup(RowSums row, long unit) {}

  private final double threshold;
  private final long keptBytes;

  /** Without tests, which each page has of its own. */
  private final @Nullable Ladders weights;

  private final SumCounts counts;

  /** New pages keep the places from {@code threshold} on, within a share of {@code memory}. */
  public PageWeigher(ScoreModel model, double threshold, long memory) {

    this.threshold = threshold;
    keptBytes = memory / 64;
    weights = Ladders.of(model, new int[0][]);
    counts = new SumCounts(weights == null ? 1 : weights.sums());
  }

  /** The page with the same lines and new counts, or null if the weights allow no factored page. */
  public @Nullable Weighed weigh(CodePage factored, MaskedPlaces masked) {
    if (weights == null) {
      return null;
    }
    FactoredPage page = new FactoredPage(factored);
    Ladders ladders =
        new Ladders(page.ladders.tests(), weights.weights(), weights.prior(), weights.scale());
    int columns = page.shape.columns();
    RowSums row = new RowSums(ladders, page, columns);
    KeptPlaces.Builder kept =
        new KeptPlaces.Builder(ladders.leastSum(threshold), columns, keptBytes);
    int[] maskedOfSum = new int[ladders.sums()];
    for (int number = 0; number < page.shape.rows(); number++) {
      int pairs = page.addUp(number, row);
      if (pairs > 0) {
        counts.add(row, pairs);
        kept.add(row, number * columns);
        masked.forEachSum(number, row, sum -> maskedOfSum[sum]++);
      }
    }
    int[] pairsOfSum = counts.drain();
    CodePage weighed = page.repack(ladders, pairsOfSum, kept);
    int[] unmasked = weighed.counts().clone();
    for (int sum = 0, index = 1; sum < maskedOfSum.length; sum++) {
      if (pairsOfSum[sum] > 0) {
        unmasked[index++] -= maskedOfSum[sum];
      }
    }
    return new Weighed(weighed, unmasked);
  }

  /** Turns a factored page into pages that list whole outcomes, and so hold for any weights. */
  public static void unfactor(CodePage factored, Bands bands) {
    FactoredPage page = new FactoredPage(factored);
    int columns = page.shape.columns();
    int band = Math.clamp(LISTED_PLACES / columns, 1, page.shape.rows());
    List<DigitGroup> groups = digitGroups(page);
    long[] places = new long[band * columns];
    for (int first = 0; first < page.shape.rows(); first += band) {
      Waits.checkInterrupt();
      int rows = Math.min(band, page.shape.rows() - first);
      for (int row = 0; row < rows; row++) {
        listRow(page, groups, first + row, places, row * columns);
      }
      bands.accept(first, CodePage.of(places, rows * columns));
    }
  }

  private static void listRow(
      FactoredPage page, List<DigitGroup> groups, int number, long[] places, int start) {
    int columns = page.shape.columns();
    Arrays.fill(places, start, start + columns, Scorer.SKIPPED);
    for (DigitGroup group : groups) {
      RowSums row = group.row;
      if (page.addUp(number, row) == 0) {
        return;
      }
      // The lowest digits replace the mark of a skipped place, and the others add to them.
      long lower = group.unit == 1 ? 0 : -1;
      for (int word = row.firstWord; word < row.endWord; word++) {
        for (long rest = row.paired[word]; rest != 0; rest &= rest - 1) {
          int column = RowBits.column(word, rest);
          places[start + column] =
              (places[start + column] & lower) + group.unit * row.sums[Lines.placeOfSum(column)];
        }
      }
    }
  }

  /** Weights that are digits make a pair's sum a piece of its outcome. */
  private static List<DigitGroup> digitGroups(FactoredPage page) {
    int[][] tests = page.ladders.tests();
    List<DigitGroup> groups = new ArrayList<>();
    long groupUnit = 1;
    for (int first = 0, end = 0; first < tests.length; first = end) {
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
      groups.add(new DigitGroup(new RowSums(ladders, page, page.shape.columns()), groupUnit));
      groupUnit *= unit;
    }
    return groups;
  }
}

package org.evenmatch.score;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.job.ScoreModel;
import org.jspecify.annotations.Nullable;

/**
 * Counts the lines of factored pages under a model that differs from theirs only in its weights and
 * prior. It compares nothing.
 */
public final class PageWeigher {
  /** Takes a page that holds some rows of another. */
  public interface Bands {
    /** It gets the pairs of each outcome that are not masked, if they were counted. */
    void accept(int firstRow, CodePage page, int @Nullable [] unmasked);
  }

  private final ScoreModel model;
  private final double threshold;
  private final long pageBytes;
  private @Nullable PageCounter last;

  /** New pages keep the places from {@code threshold} on, within a share of {@code memory}. */
  public PageWeigher(ScoreModel model, double threshold, long memory) {
    this.model = model;
    this.threshold = threshold;
    pageBytes = FactoredTiler.pageBytes(memory);
  }

  /** Gives the same lines with new counts: in one page, unless its outcomes would be too many. */
  public void weigh(CodePage factored, MaskedPlaces masked, Bands bands) {
    FactoredPage page = new FactoredPage(factored);
    if (last == null || !Arrays.deepEquals(last.ladders().tests(), page.ladders.tests())) {
      last = PageCounter.of(model, page.ladders.tests(), pageBytes);
    }
    PageCounter counter = last;
    if (counter instanceof ScoreCounter scores) {
      weigh(page, scores, masked, bands);
      return;
    }
    for (int first = 0, end = 0; first < page.shape.rows(); first = end) {
      counter.begin(page, page.shape.columns(), threshold);
      do {
        Waits.checkInterrupt();
        counter.add(end, page.shape.firstColumn(end), page.skipped(end));
      } while (++end < page.shape.rows() && !counter.isFull());
      bands.accept(first, counter.finish(page.repack(counter.ladders(), first, end)), null);
    }
  }

  private void weigh(FactoredPage page, ScoreCounter counter, MaskedPlaces masked, Bands bands) {
    counter.begin(page, page.shape.columns(), threshold);
    int[] maskedOfSum = new int[counter.ladders().sums()];
    for (int number = 0; number < page.shape.rows(); number++) {
      RowSums row = counter.addUp(number, page.shape.firstColumn(number), page.skipped(number));
      if (row != null) {
        masked.forEachSum(number, row, sum -> maskedOfSum[sum]++);
      }
    }
    CodePage weighed = counter.finish(page.repack(counter.ladders()));
    int[] unmasked = weighed.counts().clone();
    int[] indexes = counter.ladders().indexOfSum(weighed.outcomes());
    for (int sum = 0; sum < maskedOfSum.length; sum++) {
      unmasked[indexes[sum]] -= maskedOfSum[sum];
    }
    bands.accept(0, weighed, unmasked);
  }
}

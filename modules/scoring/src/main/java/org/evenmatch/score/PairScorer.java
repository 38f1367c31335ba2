package org.evenmatch.score;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.listed.Digits;
import org.evenmatch.score.listed.PairCheck;
import org.evenmatch.score.listed.PairChecks;
import org.evenmatch.score.listed.PairWindow;

/**
 * Scores listed pairs, for one thread. It takes 64 at a time, and puts each level's check to those
 * that no earlier level of the comparison holds for.
 */
final class PairScorer {
  private final PairWindow window;
  private final Digits digits;

  /** For each comparison, its own field and its levels' checks. */
  private final int[] ownFields;

  private final PairCheck[][] levels;
  private final PairCheck[] distinct;

  /** It keeps to {@code memory}, unless a single pair needs more. */
  PairScorer(ScoreModel model, long memory) {
    List<String> fields = model.fields();
    List<Comparison> comparisons = model.comparisons();
    window = new PairWindow(fields.size(), memory);
    ownFields = comparisons.stream().map(Comparison::field).mapToInt(fields::indexOf).toArray();
    levels =
        comparisons.stream().map(new PairChecks(model, window)::of).toArray(PairCheck[][]::new);
    distinct = Arrays.stream(levels).flatMap(Arrays::stream).distinct().toArray(PairCheck[]::new);
    digits =
        new Digits(
            Arrays.stream(levels).mapToInt(checks -> checks.length + 1).toArray(),
            IntStream.range(0, levels.length).mapToLong(new Outcomes(model)::unit).toArray());
  }

  void score(Column[] fields, int[] left, int[] right, int count, long[] outcomes) {
    window.reset(fields);
    for (int from = 0; from < count; ) {
      Waits.checkInterrupt();
      int taken = window.take(left, right, from, count);
      findDigits();
      digits.addUp(outcomes, from, taken);
      from += taken;
    }
  }

  private void findDigits() {
    for (PairCheck check : distinct) {
      check.forget();
    }
    digits.clear();
    for (int c = 0; c < levels.length; c++) {
      PairCheck[] checks = levels[c];
      long open = window.present(ownFields[c]);
      digits.set(c, checks.length + 1, ~open);
      for (int level = 0; level < checks.length && open != 0; level++) {
        long holding = checks[level].holding(open);
        digits.set(c, level, holding);
        open &= ~holding;
      }
      digits.set(c, checks.length, open);
    }
  }
}

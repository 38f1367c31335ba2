package org.evenmatch.evaluate;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How well a job agrees with labels.
 *
 * @param pairs counts the matches. A true pair that was never compared is a miss.
 * @param absentPairs the true pairs with a record that the job lacks. No other figure counts them.
 * @param lostInBlocking the true pairs that were never compared; null unless all pairs were read
 * @param lostInScoring those that scored too low; null likewise
 * @param best the threshold with the highest F1 of pairs; null if no pair that was read has a label
 * @param sweep some thresholds, the lowest first
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Evaluation(
    @JsonUnwrapped Quality pairs,
    long unlabelledMatches,
    long absentPairs,
    @Nullable Long lostInBlocking,
    @Nullable Long lostInScoring,
    Entities entities,
    @Nullable AtThreshold best,
    List<AtThreshold> sweep) {

  /** Counts of pairs, and the shares that follow from them. */
  public record Quality(
      double precision,
      double recall,
      double f1,
      long truePositives,
      long falsePositives,
      long falseNegatives) {
    public static Quality of(long right, long wrong, long truePairs) {
      return new Quality(
          share(right, right + wrong),
          share(right, truePairs),
          share(2 * right, right + wrong + truePairs),
          right,
          wrong,
          truePairs - right);
    }

    private static double share(long part, long whole) {
      return whole == 0 ? 0 : (double) part / whole;
    }
  }

  /**
   * Counts all pairs of records that share an entity, also those that only a chain joins.
   *
   * @param largest the records of the largest entity, labelled or not
   */
  public record Entities(@JsonUnwrapped Quality pairs, long largest, String largestId) {}

  /** What the matches would be with this threshold. */
  public record AtThreshold(double threshold, @JsonUnwrapped Quality pairs) {}
}

package org.evenmatch.train;

import java.util.List;
import java.util.stream.Stream;

/**
 * What training found. Weights are log2 odds.
 *
 * @param jobFile the user's job file with the fitted numbers
 * @param records those of the data set
 * @param pairs those that training learned from
 * @param matches how many of those pairs are labelled as matches, or estimated to be
 * @param withinSources how many of those matches are of two records from one source
 * @param partners how many matches in the sample a match's record has, on average
 */
public record Training(
    String jobFile,
    long records,
    long pairs,
    long matches,
    long withinSources,
    double partners,
    double prior,
    double threshold,
    double apartBelow,
    boolean onePerSource,
    List<Level> levels,
    List<String> warnings) {
  /** The same, with these warnings before its own. */
  public Training withWarnings(List<String> first) {
    List<String> all = Stream.concat(first.stream(), warnings.stream()).toList();
    return new Training(
        jobFile,
        records,
        pairs,
        matches,
        withinSources,
        partners,
        prior,
        threshold,
        apartBelow,
        onePerSource,
        levels,
        all);
  }

  /**
   * A level of a comparison, or its {@code else}. Shares are of the pairs that have the field.
   *
   * @param level its condition, as the job file has it
   * @param m its share among matches
   * @param u its share among random pairs
   * @param fixed whether it has kept the job file's weight
   */
  public record Level(
      String field, String level, double m, double u, double weight, boolean fixed) {}
}

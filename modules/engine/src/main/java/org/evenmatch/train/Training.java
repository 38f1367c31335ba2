package org.evenmatch.train;

import java.util.List;

/**
 * What training found. Weights are log2 odds.
 *
 * @param jobFile the user's job file with the fitted numbers
 * @param records those of the data set
 * @param pairs those that training learned from
 * @param matches how many of those pairs are labelled as matches, or estimated to be
 */
public record Training(
    String jobFile,
    long records,
    long pairs,
    long matches,
    double prior,
    double threshold,
    double apartBelow,
    boolean onePerSource,
    List<Level> levels,
    List<String> warnings) {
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

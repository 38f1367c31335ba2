package org.evenmatch.match;

import java.util.List;
import org.evenmatch.analysis.Counts;

/**
 * What the analysis and the plan found. A preview is this alone, and a result keeps it.
 *
 * @param pairs exact
 * @param pairsAtMost counts a pair of unsplit blocks once for each key that it shares
 * @param bytesToMove the key exchange and the planned copies of sub-blocks
 * @param bytesToStore a rough estimate of one copy of the result
 * @param plannedBalance the busiest worker's planned comparisons over the mean
 */
public record Findings(
    long records,
    long blocks,
    long pairs,
    long pairsAtMost,
    int splitBlocks,
    int tasks,
    int workers,
    long bytesToMove,
    long bytesToStore,
    double plannedBalance,
    long plannedHeavyCopies,
    long heavyCopiesLowerBound,
    List<Field> fields,
    List<Largest> largestBlocks) {
  /** A compared field's records without a value, and its values that {@code within} cannot read. */
  public record Field(String name, long missing, long notNumbers) {}

  /** One of the largest blocks. An unsplit one has one sub-block and one tile. */
  public record Largest(Counts.Large counted, int subBlocks, int tiles, int workers) {}
}

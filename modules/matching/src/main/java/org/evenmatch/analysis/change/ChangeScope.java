package org.evenmatch.analysis.change;

/**
 * What the tasks of a change round know of it.
 *
 * @param stored for each big key of the last full job, whether its members are at hand in stored
 *     sub-blocks
 * @param ofFew whether so few records have changed that two more stages would cost more than
 *     sending their partners whole to each block
 */
public record ChangeScope(boolean[] stored, boolean ofFew) {
  /** Takes the number of a big key, or -1. */
  public boolean isStored(int bigKey) {
    return bigKey >= 0 && bigKey < stored.length && stored[bigKey];
  }
}

package org.evenmatch.analysis.change;

/**
 * What the tasks of a change round know of it.
 *
 * @param stored for each big key of the last full job, whether its members are at hand in stored
 *     sub-blocks
 * @param ofFew whether so few records have changed that two more stages would cost more than
 *     sending their partners whole to each block
 * @param blocks the big blocks that a pass over its records gathers
 */
public record ChangeScope(boolean[] stored, boolean ofFew, Blocks blocks) {
  /** Stored blocks need no partners, so they may have a pass of their own before those are read. */
  public enum Blocks {
    ALL,
    STORED,
    OTHERS
  }

  public ChangeScope of(Blocks some) {
    return new ChangeScope(stored, ofFew, some);
  }

  /** Takes the number of a big key, or -1. */
  public boolean isStored(int bigKey) {
    return bigKey >= 0 && bigKey < stored.length && stored[bigKey];
  }

  /** Whether the pass gathers a big key's members of this kind. */
  public boolean gathers(int bigKey, ChangeKind kind) {
    return isStored(bigKey)
        ? kind != ChangeKind.UNCHANGED && blocks != Blocks.OTHERS
        : blocks != Blocks.STORED;
  }
}

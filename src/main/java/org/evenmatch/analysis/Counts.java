package org.evenmatch.analysis;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;

/**
 * What the leader learns of one shard of the block distribution matrix.
 *
 * @param digest over every entry that the shard received
 * @param classes the size classes that have blocks, rising
 */
public record Counts(long digest, List<OfClass> classes, List<Large> largest) implements Packed {
  public static final int LARGEST_KEPT = 10;

  public static final Comparator<Large> LARGEST_FIRST =
      Comparator.comparingInt(large -> -large.block().size());

  /**
   * The blocks of one size class.
   *
   * @param owning those that own a pair, which take {@code bytes} together
   * @param idle the others, which go no further; their digest is not kept
   */
  public record OfClass(int sizeClass, Tally owning, Tally idle, long bytes) {
    public Tally all() {
      return owning.plus(idle);
    }
  }

  /** A block, and the id of a member from which its key's values can be worked out. */
  public record Large(Block block, String memberId) {}

  /** The size classes {@code from} up to {@code to}. */
  public Stream<OfClass> between(int from, int to) {
    return classes.stream()
        .filter(counted -> counted.sizeClass() >= from && counted.sizeClass() < to);
  }

  public Tally owning(int from, int to) {
    return Tally.sum(between(from, to).map(OfClass::owning));
  }
}

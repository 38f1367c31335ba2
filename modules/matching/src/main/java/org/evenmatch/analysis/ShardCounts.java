package org.evenmatch.analysis;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;

/**
 * What the leader learns of one shard's blocks, none of which has a big key.
 *
 * @param received every entry and probe
 * @param classes the size classes that have blocks, rising
 * @param notable the blocks with more pairs than {@link #notableFrom}, and the watched ones
 * @param tooLarge keys whose blocks must be split. If there is any, the counts are incomplete.
 * @param waiting the entries of blocks with probes, which were put aside
 * @param answered the probes that met someone
 * @param requested the kept records that its blocks asked for
 */
public record ShardCounts(
    Checksum received,
    List<OfClass> classes,
    List<Large> largest,
    List<Block> notable,
    List<Key> tooLarge,
    Checksum waiting,
    Checksum answered,
    Checksum requested)
    implements Packed {
  public static final int LARGEST_KEPT = 10;

  public static final Comparator<Large> LARGEST_FIRST =
      Comparator.comparingInt(large -> -large.block().size());

  /** A block is notable if it has this fraction of the pairs that its shard owns. */
  private static final int NOTABLE_SHARE = 256;

  /**
   * The blocks of one size class.
   *
   * @param owning those that own a pair
   * @param asking those that would, but have to ask for their members first; only those count
   * @param idle the others, and those that were put aside; their digest is not kept
   */
  public record OfClass(int sizeClass, BlockTotals owning, BlockTotals asking, BlockTotals idle) {
    public BlockTotals all() {
      return owning.plus(asking).plus(idle);
    }
  }

  /** A block, and the id of a member from which its key's values can be worked out. */
  public record Large(Block block, String memberId) {}

  static long notableFrom(long shardPairs) {
    return shardPairs / NOTABLE_SHARE;
  }

  /** Every block that owns more pairs than this is notable. */
  public long notableFrom() {
    return notableFrom(owning(0, SizeClass.COUNT).owned());
  }

  /** The size classes {@code from} up to {@code to}. */
  public Stream<OfClass> between(int from, int to) {
    return classes.stream()
        .filter(counted -> counted.sizeClass() >= from && counted.sizeClass() < to);
  }

  /** The blocks of these size classes that have asked for their members. */
  public BlockTotals asking(int from, int to) {
    return BlockTotals.sum(between(from, to).map(OfClass::asking));
  }

  /**
   * These counts once the blocks below a size class have got their members. A second count reports
   * the others that have asked.
   */
  public ShardCounts delivered(int endClass) {
    return new ShardCounts(
        received,
        classes.stream()
            .map(
                one ->
                    one.sizeClass < endClass
                        ? new OfClass(one.sizeClass, one.asking, BlockTotals.ZERO, one.idle)
                        : one)
            .toList(),
        largest,
        notable.stream()
            .filter(block -> block.owned() == 0 || SizeClass.of(block.size()) < endClass)
            .toList(),
        tooLarge,
        waiting,
        answered,
        requested);
  }

  public BlockTotals owning(int from, int to) {
    return BlockTotals.sum(between(from, to).map(OfClass::owning));
  }
}

package org.evenmatch.analysis;

import java.util.stream.Stream;

/**
 * Sums over some blocks, by which one stage is checked against another.
 *
 * @param digest the sum of a hash of (key, record id) over all members
 * @param pairs the sum of n(n-1)/2
 * @param owned the pairs that no earlier key owns
 */
public record BlockTotals(long blocks, long members, long digest, long pairs, long owned) {
  public static final BlockTotals ZERO = new BlockTotals(0, 0, 0, 0, 0);

  public static long pairsOf(long members) {
    return members * (members - 1) / 2;
  }

  public static BlockTotals sum(Stream<BlockTotals> tallies) {
    return tallies.reduce(ZERO, BlockTotals::plus);
  }

  public BlockTotals plus(BlockTotals other) {
    return new BlockTotals(
        blocks + other.blocks,
        members + other.members,
        digest + other.digest,
        pairs + other.pairs,
        owned + other.owned);
  }
}

package org.evenmatch.match;

import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.ShardCounts;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.job.ScoreModel;

/**
 * What whole blocks cost in a job that compares so many fields. Each figure is a line through
 * measurements with 5 fields and with 58; journal/small-blocks.md has them.
 */
record LightCosts(int fields) {
  /** The highest {@link #tileSize}. The pairs of a smaller block are listed with a bit for each. */
  static final int MOST_TILE_SIZE = SizeClass.SMALL + 1;

  static LightCosts of(ScoreModel model) {
    return new LightCosts(model.fields().size());
  }

  /** From this size on, a block repays the set-up of a tile. */
  int tileSize() {
    return Math.min(MOST_TILE_SIZE, 24 + fields);
  }

  /** Whether a rectangle with so many pairs and members repays the set-up of a tile. */
  boolean repayTile(long pairs, long members) {
    return pairs >= 4 * members + 20L * fields;
  }

  /** The nanoseconds to read and prepare a stored member, which only a thin tile notices. */
  double thinMemberNanos() {
    return 600 + 230.0 * fields;
  }

  /** The same on average over rounds, as workers keep most members prepared. */
  double keptMemberNanos() {
    return thinMemberNanos() / 4;
  }

  /** The nanoseconds for some blocks. Their {@code listed} pairs are those outside tiles. */
  double nanos(long members, long listed, long pairs) {
    return members * (100.0 + 40 * fields)
        + listed * (120.0 + 6 * fields)
        + (pairs - listed) * (10.0 + 3 * fields);
  }

  /** The nanoseconds for all of a shard's blocks. */
  double nanos(ShardCounts counts) {
    BlockTotals all = counts.owning(0, SizeClass.COUNT);
    return nanos(all.members(), counts.owning(0, tileSize()).owned(), all.owned());
  }

  /** The nanoseconds for blocks that are not counted yet, at two pairs for each entry. */
  double nanosOfEntries(long entries) {
    return nanos(entries, 2 * entries, 2 * entries);
  }
}

package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.base.Waits;
import org.evenmatch.score.Scorer;

/** Counts the pairs that a block owns among some members, 64 at a time. */
public final class OwnedPairs {
  private OwnedPairs() {}

  /** Where the tile of two sub-blocks stands in an array of tiles. {@code row <= column}. */
  public static int tileIndex(int row, int column) {
    return Math.toIntExact(column * (column + 1L) / 2 + row);
  }

  /** The owned pairs of those of a block's members that meet. */
  static long meeting(EarlierKeys members, Mix mix) {
    if (mix.came() == members.rows()) {
      return within(members);
    }
    EarlierKeys came = members.range(0, mix.came());
    EarlierKeys went = members.range(mix.came(), mix.changed());
    return within(came)
        + within(went)
        + between(members.range(0, mix.changed()), members.range(mix.changed(), members.rows()));
  }

  public static long within(EarlierKeys members) {
    int withKeys = 0;
    for (int row = 0; row < members.rows(); row++) {
      withKeys += members.rowStarts()[row + 1] > members.rowStarts()[row] ? 1 : 0;
    }
    // Each pair is met twice, and a member with keys also meets itself.
    return BlockTotals.pairsOf(members.rows()) - (sharing(members, members) - withKeys) / 2;
  }

  public static long between(EarlierKeys left, EarlierKeys right) {
    return (long) left.rows() * right.rows() - sharing(left, right);
  }

  /** The pairs of a left and a right member that have an earlier key in common. */
  private static long sharing(EarlierKeys left, EarlierKeys right) {
    Scorer.Exclusions exclusions = left.exclusions(right);
    if (exclusions == null) {
      return 0;
    }
    int[] starts = left.rowStarts();
    long[] shared = new long[Math.ceilDiv(right.rows(), Long.SIZE)];
    long total = 0;
    int last = -1;
    int lastCount = 0;
    for (int row = 0; row < left.rows(); row++) {
      if (starts[row] == starts[row + 1]) {
        continue;
      }
      if (last < 0
          || !Arrays.equals(
              left.keys(),
              starts[row],
              starts[row + 1],
              left.keys(),
              starts[last],
              starts[last + 1])) {
        Waits.checkInterrupt();
        exclusions.mark(row, shared);
        last = row;
        lastCount = 0;
        for (int word = 0; word < shared.length; word++) {
          lastCount += Long.bitCount(shared[word]);
          shared[word] = 0;
        }
      }
      total += lastCount;
    }
    return total;
  }
}

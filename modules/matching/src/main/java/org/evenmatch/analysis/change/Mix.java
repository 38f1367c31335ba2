package org.evenmatch.analysis.change;

import java.util.Arrays;

/**
 * How many of a block's members, or of its sub-blocks, came and went. Those that came stand first,
 * then those that went, and then the unchanged ones.
 *
 * <p>A changed one meets those of its own kind and the unchanged ones. No others meet.
 */
public record Mix(int came, int went) {
  public int changed() {
    return came + went;
  }

  public ChangeKind kindOf(int position) {
    if (position < came) {
      return ChangeKind.CAME;
    }
    return position < changed() ? ChangeKind.WENT : ChangeKind.UNCHANGED;
  }

  /** The mix of some positions. */
  public Mix among(int[] positions) {
    return new Mix(count(positions, ChangeKind.CAME), count(positions, ChangeKind.WENT));
  }

  private int count(int[] positions, ChangeKind kind) {
    return (int) Arrays.stream(positions).filter(position -> kindOf(position) == kind).count();
  }

  /** Whether two positions meet. {@code first <= second}. */
  public boolean meet(int first, int second) {
    return first < changed() && (second >= changed() || kindOf(first) == kindOf(second));
  }

  /**
   * Takes each member's later partners in a block of up to 64, and clears those that it does not
   * meet. Returns the pairs that are left.
   */
  public int keepMeeting(long[] partners, int size) {
    long wentBits = went == 0 ? 0 : (-1L >>> -went) << came;
    int pairs = 0;
    for (int member = 0; member < changed(); member++) {
      partners[member] &= member < came ? ~wentBits : -1;
      pairs += Long.bitCount(partners[member]);
    }
    Arrays.fill(partners, changed(), size, 0);
    return pairs;
  }
}

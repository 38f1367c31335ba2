package org.evenmatch.score.listed;

import org.evenmatch.score.kernel.ShortEdits;

/** An edit distance of at most one, which the common prefix and suffix tell. */
final class OneEditCheck extends ValueCheck {
  /** The most bytes of a code point. */
  private static final int WIDEST = 4;

  private final ShortEdits edits;

  OneEditCheck(PairWindow window, Field field, ShortEdits edits) {
    super(window, field);
    this.edits = edits;
  }

  @Override
  long decide(long pairs) {
    long same = same(pairs);
    long lists = field.several(pairs & ~same);
    long near = 0;
    for (long rest = pairs & ~same & ~lists; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      near |=
          (field.areNearInLength(window.left[pair], window.right[pair], WIDEST) ? 1L : 0L) << pair;
    }
    long holding = same | tryAll(lists);
    for (; near != 0; near &= near - 1) {
      int pair = Long.numberOfTrailingZeros(near);
      if (holds(field.first(window.left[pair]), field.first(window.right[pair]))) {
        holding |= 1L << pair;
      }
    }
    return holding;
  }

  @Override
  boolean holds(int one, int other) {
    byte[] bytes = field.bytes;
    int[] starts = field.starts;
    return Math.abs(starts[one + 1] - starts[one] - (starts[other + 1] - starts[other])) <= WIDEST
        && edits.distance(
                bytes, starts[one], starts[one + 1], bytes, starts[other], starts[other + 1], 1, 1)
            <= 1;
  }
}

package org.evenmatch.score.listed;

/** One condition on one field. However many levels name it, it is decided once for a pair. */
public abstract class PairCheck {
  final PairWindow window;
  final Field field;
  private long decided;
  private long holding;

  PairCheck(PairWindow window, Field field) {
    this.window = window;
    this.field = field;
  }

  /** Call it when the window has taken other pairs. */
  public void forget() {
    decided = 0;
    holding = 0;
  }

  /** Those of some pairs for which the condition holds. */
  public final long holding(long pairs) {
    long open = pairs & window.present(field.index) & ~decided;
    if (open != 0) {
      holding |= decide(open);
      decided |= open;
    }
    return holding & pairs;
  }

  /** Those of some pairs with the field whose two lists are equal. */
  final long same(long pairs) {
    return field.same(pairs, window.size());
  }

  /** Like {@link #holding}, for pairs that have the field on both sides. */
  abstract long decide(long pairs);
}

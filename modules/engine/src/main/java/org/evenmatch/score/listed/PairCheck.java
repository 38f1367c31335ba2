package org.evenmatch.score.listed;

/** One condition on one field. However many levels name it, it is decided once for a pair. */
public abstract class PairCheck {
  final Batch batch;
  final Field field;
  private long decided;
  private long holding;

  PairCheck(Batch batch, Field field) {
    this.batch = batch;
    this.field = field;
  }

  /** Call it when the batch has taken other pairs. */
  public void forget() {
    decided = 0;
    holding = 0;
  }

  /** Those of some pairs for which the condition holds. */
  public final long holding(long pairs) {
    long open = pairs & batch.present(field.index) & ~decided;
    if (open != 0) {
      holding |= decide(open, field.same(open, batch.size()));
      decided |= open;
    }
    return holding & pairs;
  }

  /** The same for pairs that have the field on both sides, of which some have the same list. */
  abstract long decide(long pairs, long same);
}

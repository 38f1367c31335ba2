package org.evenmatch.score;

import java.util.Arrays;
import java.util.function.LongToIntFunction;

/**
 * Remembers the indexes of outcomes. Each has a single slot, so unlike a hash table's chains, a
 * look-up has no branch that is hard to predict.
 */
final class OutcomeCache {
  private static final int SLOTS_PER_COLUMN = 4;

  private final LongToIntFunction indexOfOutcome;
  private final long[] outcomes;
  private final int[] indexes;

  OutcomeCache(int columns, LongToIntFunction indexOfOutcome) {
    this.indexOfOutcome = indexOfOutcome;
    outcomes = new long[SLOTS_PER_COLUMN * Integer.highestOneBit(2 * columns - 1)];
    indexes = new int[outcomes.length];
    Arrays.fill(outcomes, Scorer.SKIPPED);
  }

  /** Finds the indexes of the first {@code count} outcomes, which are those of pairs. */
  void lookUp(long[] wanted, int count, int[] found) {
    int mask = outcomes.length - 1;
    for (int i = 0; i < count; i++) {
      int slot = (int) ((wanted[i] * 0x9E3779B97F4A7C15L) >>> 48) & mask;
      if (outcomes[slot] != wanted[i]) {
        outcomes[slot] = wanted[i];
        indexes[slot] = indexOfOutcome.applyAsInt(wanted[i]);
      }
      found[i] = indexes[slot];
    }
  }
}

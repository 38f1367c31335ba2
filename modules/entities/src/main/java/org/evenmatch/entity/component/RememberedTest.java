package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** Remembers a test's answers, as pages repeat outcomes, and scoring one takes many divisions. */
final class RememberedTest implements LongPredicate {
  private static final int SLOTS = 1 << 14;

  private final LongPredicate test;
  private final long[] outcomes = new long[SLOTS];
  private final boolean[] answers = new boolean[SLOTS];

  RememberedTest(LongPredicate test) {
    this.test = test;
    Arrays.fill(answers, test.test(0));
  }

  @Override
  public boolean test(long outcome) {
    int slot = (int) HashCommon.mix(outcome) & (SLOTS - 1);
    if (outcomes[slot] != outcome) {
      outcomes[slot] = outcome;
      answers[slot] = test.test(outcome);
    }
    return answers[slot];
  }
}

package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Numbers the distinct outcomes of a page from 0, and counts their places. */
final class OutcomeCounts {
  private static final int SMALL = 4096;

  /** The index plus one of each small outcome plus one. Other outcomes are hashed. */
  private final int[] smallIndexes = new int[SMALL];

  private final Long2IntOpenHashMap largeIndexes = new Long2IntOpenHashMap();
  private final LongArrayList outcomes = new LongArrayList();
  private int[] counts = new int[64];

  /** An outcome's index, which is the next free one if it is new. */
  int indexOf(long outcome) {
    int index =
        (outcome + 1 < SMALL ? smallIndexes[(int) outcome + 1] : largeIndexes.get(outcome)) - 1;
    return index < 0 ? introduce(outcome) : index;
  }

  int size() {
    return outcomes.size();
  }

  long outcome(int index) {
    return outcomes.getLong(index);
  }

  /** About what the page's outcomes take, up to its end. */
  long heapBytes() {
    return 96L * outcomes.size();
  }

  int count(int index) {
    return counts[index];
  }

  void add(int index, int places) {
    counts[index] += places;
  }

  /** Makes a page of these outcomes, and forgets them. */
  CodePage toPage(byte[] packed) {
    CodePage page =
        new CodePage(outcomes.toLongArray(), Arrays.copyOf(counts, outcomes.size()), packed);
    for (long outcome : page.outcomes()) {
      if (outcome + 1 < SMALL) {
        smallIndexes[(int) outcome + 1] = 0;
      }
    }
    largeIndexes.clear();
    Arrays.fill(counts, 0, outcomes.size(), 0);
    outcomes.clear();
    return page;
  }

  private int introduce(long outcome) {
    outcomes.add(outcome);
    if (outcome + 1 < SMALL) {
      smallIndexes[(int) outcome + 1] = outcomes.size();
    } else {
      largeIndexes.put(outcome, outcomes.size());
    }
    counts = IntArrays.grow(counts, outcomes.size());
    return outcomes.size() - 1;
  }
}

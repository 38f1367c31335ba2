package org.evenmatch.train;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** The rows of a sample that share a key, in their order. */
record SampleBlock(long key, int rule, IntList rows) {
  /** By key, the blocks of the usable rows. Keys that only one record has are left out. */
  static Map<Long, SampleBlock> of(
      TrainingSample sample, LongPredicate drawn, IntPredicate usable) {
    LongSet repeated = repeatedKeys(sample);
    Map<Long, SampleBlock> byKey = new HashMap<>();
    for (int row = 0; row < sample.size(); row++) {
      for (int k = 0; k < sample.keys()[row].length && usable.test(row); k++) {
        long key = sample.keys()[row][k];
        int rule = sample.rules()[row][k];
        if (drawn.test(key) && repeated.contains(key)) {
          byKey
              .computeIfAbsent(key, _ -> new SampleBlock(key, rule, new IntArrayList(2)))
              .rows()
              .add(row);
        }
      }
    }
    return byKey;
  }

  /** Most keys have one record, and a list for each would outweigh the sample. */
  private static LongSet repeatedKeys(TrainingSample sample) {
    long[] keys = Arrays.stream(sample.keys()).flatMapToLong(Arrays::stream).toArray();
    Arrays.sort(keys);
    LongSet repeated = new LongOpenHashSet();
    for (int i = 1; i < keys.length; i++) {
      if (keys[i] == keys[i - 1]) {
        repeated.add(keys[i]);
      }
    }
    return repeated;
  }

  int size() {
    return rows.size();
  }
}

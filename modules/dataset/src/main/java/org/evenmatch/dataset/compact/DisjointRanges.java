package org.evenmatch.dataset.compact;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evenmatch.dataset.IdRange;
import org.jspecify.annotations.Nullable;

/** Ranges of ids of which no two overlap. */
final class DisjointRanges {
  private final NavigableMap<byte[], IdRange> byFirst = new TreeMap<>(Arrays::compareUnsigned);

  DisjointRanges(@Nullable IdRange first) {
    if (first != null) {
      add(first);
    }
  }

  /** Adds a range and returns true, unless it overlaps another. */
  boolean add(IdRange range) {
    Map.Entry<byte[], IdRange> before = byFirst.floorEntry(range.last());
    if (before != null && before.getValue().overlaps(range)) {
      return false;
    }
    byFirst.put(range.first(), range);
    return true;
  }
}

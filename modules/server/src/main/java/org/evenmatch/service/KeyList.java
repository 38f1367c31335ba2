package org.evenmatch.service;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.evenmatch.analysis.Key;
import org.evenmatch.job.KeyMaker;

/** Counts some keys of a record, and spells the first in the order in which they own pairs. */
final class KeyList implements KeyMaker.Visitor {
  private static final int MOST_KEYS = 10_000;
  private static final int MOST_CHARACTERS = 1 << 20;

  private record Listed(int rank, int rule, long high, long low, int combination) {}

  private final KeyedRecord record;
  private final Map<Key, Integer> ranks;
  private final TreeSet<Listed> first =
      new TreeSet<>(
          Comparator.comparingInt(Listed::rank)
              .thenComparingInt(Listed::rule)
              .thenComparingLong(Listed::high)
              .thenComparingLong(Listed::low));
  private int count;

  /** {@code ranks} numbers the keys that come before all others. */
  KeyList(KeyedRecord record, Map<Key, Integer> ranks) {
    this.record = record;
    this.ranks = ranks;
  }

  @Override
  public void accept(int rule, int combination, long high, long low) {
    int rank = ranks.getOrDefault(new Key(high, low), Integer.MAX_VALUE);
    Listed key = new Listed(rank, rule, high, low, combination);
    if (++count <= MOST_KEYS) {
      first.add(key);
    } else if (first.comparator().compare(key, first.last()) < 0) {
      first.add(key);
      first.removeLast();
    }
  }

  int count() {
    return count;
  }

  List<KeyValues> values() {
    List<KeyValues> values = new ArrayList<>();
    long characters = 0;
    for (Listed key : first) {
      if (characters >= MOST_CHARACTERS) {
        break;
      }
      values.add(record.values(key.rule(), key.combination()));
      characters += values.getLast().values().stream().mapToLong(String::length).sum();
    }
    return values;
  }
}

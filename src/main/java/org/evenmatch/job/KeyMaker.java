package org.evenmatch.job;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;

/** Hashes each combination of a rule's values: XXH3-128 of the rule's position and sized values. */
final class KeyMaker {
  static final int MAX_KEYS = 1_000;

  private static final Hasher128 HASHER = Hashing.xxh3_128();

  private final Column ids;
  private final Column[][] rules;
  private final ByteWriter buffer = new ByteWriter();

  KeyMaker(Column ids, Column[][] rules) {
    this.ids = ids;
    this.rules = rules;
  }

  Keys keys() {
    int[] rowStarts = countKeys();
    int total = rowStarts[ids.rows()];
    Keys keys = new Keys(rowStarts, new int[total], new long[total], new long[total]);
    int next = 0;
    for (int row = 0; row < ids.rows(); row++) {
      for (int rule = 0; rule < rules.length; rule++) {
        int count = combinations(row, rule);
        for (int combination = 0; combination < count; combination++) {
          HashValue128 hash = hash(row, rule, combination);
          keys.rules()[next] = rule;
          insert(
              keys,
              next - combination,
              next,
              hash.getMostSignificantBits(),
              hash.getLeastSignificantBits());
          next++;
        }
      }
    }
    return keys;
  }

  List<String> values(int row, int rule, long high, long low) {
    for (int combination = 0; combination < combinations(row, rule); combination++) {
      if (hash(row, rule, combination).equals(new HashValue128(high, low))) {
        List<String> values = new ArrayList<>();
        int rest = combination;
        for (Column field : rules[rule]) {
          values.add(field.text(field.rowStarts()[row] + rest % field.count(row)));
          rest /= field.count(row);
        }
        return values;
      }
    }
    throw new IllegalArgumentException("the key does not belong to row " + row);
  }

  private int[] countKeys() {
    int[] rowStarts = new int[ids.rows() + 1];
    for (int row = 0; row < ids.rows(); row++) {
      int count = 0;
      for (int rule = 0; rule < rules.length; rule++) {
        count += combinations(row, rule);
      }
      if (count > MAX_KEYS) {
        throw Failure.badInput(
            "record '%s' has more than %d blocking keys, as a rule gives one for each combination of list elements; shorten its lists or block on other fields"
                .formatted(ids.text(row), MAX_KEYS));
      }
      rowStarts[row + 1] = rowStarts[row] + count;
    }
    return rowStarts;
  }

  /** The number of a row's keys under a rule, or one past the limit. */
  private int combinations(int row, int rule) {
    long product = 1;
    for (Column field : rules[rule]) {
      product = Math.min(product * field.count(row), MAX_KEYS + 1);
    }
    return (int) product;
  }

  private HashValue128 hash(int row, int rule, int combination) {
    buffer.truncate(0);
    buffer.writeVar(rule);
    int rest = combination;
    for (Column field : rules[rule]) {
      int value = field.rowStarts()[row];
      if (rest > 0) {
        value += rest % field.count(row);
        rest /= field.count(row);
      }
      buffer.writeVar(field.length(value));
      buffer.writeValue(field.bytes(), field.start(value), field.length(value));
    }
    return HASHER.hashBytesTo128Bits(buffer.array(), 0, buffer.size());
  }

  /** Adds a hash to the sorted run from {@code first} up to {@code end}. */
  private static void insert(Keys keys, int first, int end, long high, long low) {
    long[] highs = keys.high();
    long[] lows = keys.low();
    int at = end;
    while (at > first && (highs[at - 1] > high || (highs[at - 1] == high && lows[at - 1] > low))) {
      highs[at] = highs[at - 1];
      lows[at] = lows[at - 1];
      at--;
    }
    highs[at] = high;
    lows[at] = low;
  }
}

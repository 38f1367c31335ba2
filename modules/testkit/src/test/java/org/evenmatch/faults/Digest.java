package org.evenmatch.faults;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stands for rows in any order: their count and the sum of their hashes, so that a doubled row
 * cannot hide a dropped one.
 */
record Digest(long rows, long sum) {
  /** Collects rows, and the {@link Tags} among them. */
  static final class Builder {
    final Set<String> tags = new TreeSet<>();
    private long rows;
    private long sum;

    void pair(String left, String right, double score) {
      add(left, right, score);
      Tags.evidence(left, right).ifPresent(tags::add);
    }

    void entity(String id, String entity) {
      add(id, entity, 0);
    }

    private void add(String first, String second, double number) {
      rows++;
      sum +=
          Hashing.komihash5_0()
              .hashStream()
              .putString(first)
              .putString(second)
              .putDouble(number)
              .getAsLong();
    }

    Digest build() {
      return new Digest(rows, sum);
    }
  }
}

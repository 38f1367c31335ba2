package org.evenmatch.dataset;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.evenmatch.record.Column;

/** Inclusive bounds on some ids, in UTF-8 byte order. Only an id's first bytes count. */
public record IdRange(byte[] first, byte[] last) {
  /** Longer than any source name, so that the ranges of two sources never overlap. */
  private static final int MAX_BYTES = 128;

  /** The range of a column that has at least one id. */
  public static IdRange of(Column ids) {
    int first = 0;
    int last = 0;
    for (int row = 1; row < ids.rows(); row++) {
      if (ids.compare(row, ids, last) > 0) {
        last = row;
      } else if (ids.compare(row, ids, first) < 0) {
        first = row;
      }
    }
    return new IdRange(bound(ids, first), bound(ids, last));
  }

  public static IdRange of(byte[] id) {
    byte[] bound = Arrays.copyOf(id, Math.min(id.length, MAX_BYTES));
    return new IdRange(bound, bound);
  }

  /** The range of the ids that start with {@code source:}. */
  public static IdRange ofSource(String source) {
    byte[] first = (source + ":").getBytes(StandardCharsets.UTF_8);
    byte[] last = Arrays.copyOf(first, first.length + 1);
    last[first.length] = (byte) 0xFF;
    return new IdRange(first, last);
  }

  /** Whether its bounds are one whole id. */
  public boolean namesOneId() {
    return first.length < MAX_BYTES && Arrays.equals(first, last);
  }

  public boolean overlaps(IdRange other) {
    return Arrays.compareUnsigned(first, other.last) <= 0
        && Arrays.compareUnsigned(other.first, last) <= 0;
  }

  public IdRange span(IdRange other) {
    return new IdRange(
        Arrays.compareUnsigned(first, other.first) <= 0 ? first : other.first,
        Arrays.compareUnsigned(last, other.last) >= 0 ? last : other.last);
  }

  private static byte[] bound(Column ids, int row) {
    int start = ids.start(row);
    return Arrays.copyOfRange(ids.bytes(), start, start + Math.min(ids.length(row), MAX_BYTES));
  }
}

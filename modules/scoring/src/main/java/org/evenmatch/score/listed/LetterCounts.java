package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.evenmatch.score.kernel.Utf8;

/** The lengths of each list's values, and how often they have the letters of 32 buckets. */
final class LetterCounts extends Summaries {
  // A list's numbers. Lengths are in code points.
  static final int SHORTEST = 0;
  static final int LONGEST = 1;
  private static final int COUNTS = 2;

  private static final int BUCKETS = 32;
  private static final int WORDS = BUCKETS / Long.BYTES;

  /** A count takes a byte and stops here, so that the sum of four fits a byte too. */
  private static final int MOST = 63;

  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

  /** For each counted list, each bucket's least count among its values, and then its greatest. */
  private long[] counts = LongArrays.EMPTY_ARRAY;

  private int size;
  private final int[] buckets = new int[BUCKETS];

  LetterCounts(Lists lists) {
    super(lists, 3);
  }

  @Override
  void summarize(int list, int at) {
    int[] starts = lists.starts(list);
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    for (int value = lists.first(list); value < lists.end(list); value++) {
      int length = Utf8.count(lists.bytes(list), starts[value], starts[value + 1]);
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
    }
    table[at + SHORTEST] = shortest;
    table[at + LONGEST] = longest;
    table[at + COUNTS] = -1;
  }

  @Override
  void clear() {
    size = 0;
  }

  /** A lower bound for all values of two lists. An edit takes away one surplus letter at most. */
  int leastEdits(int one, int other) {
    int a = countsOf(one);
    int b = countsOf(other);
    long surplus = 0;
    long lack = 0;
    for (int word = 0; word < WORDS; word++) {
      surplus += excess(counts[a + word], counts[b + WORDS + word]);
      lack += excess(counts[b + word], counts[a + WORDS + word]);
    }
    return Math.max(sum(surplus), sum(lack));
  }

  private int countsOf(int list) {
    int at = of(list) + COUNTS;
    if (table[at] < 0) {
      table[at] = count(list);
    }
    return (int) table[at];
  }

  private int count(int list) {
    int at = size;
    size += 2 * WORDS;
    counts = LongArrays.grow(counts, size);
    Arrays.fill(counts, at, at + WORDS, MOST * 0x0101010101010101L);
    Arrays.fill(counts, at + WORDS, size, 0);
    int[] starts = lists.starts(list);
    for (int value = lists.first(list); value < lists.end(list); value++) {
      fillBuckets(lists.bytes(list), starts[value], starts[value + 1]);
      for (int word = 0; word < WORDS; word++) {
        long packed = 0;
        for (int bucket = word * Long.BYTES; bucket < (word + 1) * Long.BYTES; bucket++) {
          packed = packed << 8 | Math.min(MOST, buckets[bucket]);
        }
        counts[at + word] -= excess(counts[at + word], packed);
        counts[at + WORDS + word] += excess(packed, counts[at + WORDS + word]);
      }
    }
    return at;
  }

  /** A code point's last byte chooses its bucket. */
  private void fillBuckets(byte[] bytes, int from, int to) {
    Arrays.fill(buckets, 0);
    for (int at = from; at < to; at++) {
      if (bytes[at] >= 0 || at + 1 == to || !Utf8.continues(bytes[at + 1])) {
        buckets[bytes[at] & (BUCKETS - 1)]++;
      }
    }
  }

  /** In each byte, by how much the first count is greater, if it is. */
  private static long excess(long one, long other) {
    long difference = (one | HIGH_BITS) - other;
    long kept = difference & HIGH_BITS;
    return difference & (kept - (kept >>> 7));
  }

  private static int sum(long bytes) {
    return (int)
        ((((bytes & EVEN_BYTES) + (bytes >>> 8 & EVEN_BYTES)) * 0x0001000100010001L) >>> 48);
  }
}

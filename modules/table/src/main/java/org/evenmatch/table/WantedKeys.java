package org.evenmatch.table;

import java.util.Arrays;

/** Spans of hashes that ascend and do not overlap: one for a scan, and one a key for probes. */
final class WantedKeys {
  private final long[] firsts;
  private final long[] lasts;
  private final int from;
  private final int to;

  private WantedKeys(long[] firsts, long[] lasts, int from, int to) {
    this.firsts = firsts;
    this.lasts = lasts;
    this.from = from;
    this.to = to;
  }

  static WantedKeys of(HashSpan span) {
    return new WantedKeys(new long[] {span.first()}, new long[] {span.last()}, 0, 1);
  }

  /** Takes ascending hashes, which may repeat. */
  static WantedKeys of(long[] hashes) {
    for (int at = 1; at < hashes.length; at++) {
      if (hashes[at - 1] > hashes[at]) {
        throw new IllegalArgumentException("the probes are not sorted");
      }
    }
    return new WantedKeys(hashes, hashes, 0, hashes.length);
  }

  int size() {
    return to - from;
  }

  long first(int at) {
    return firsts[from + at];
  }

  long last(int at) {
    return lasts[from + at];
  }

  /** The position of the first that ends at or after a hash, or the size. */
  int reaching(long hash) {
    return SortedTable.firstWhere(size(), at -> last(at) >= hash);
  }

  /** Those that overlap a span. */
  WantedKeys within(HashSpan span) {
    int end = SortedTable.firstWhere(size(), at -> first(at) > span.last());
    return new WantedKeys(firsts, lasts, from + reaching(span.first()), from + end);
  }

  long[] firsts() {
    return Arrays.copyOfRange(firsts, from, to);
  }
}

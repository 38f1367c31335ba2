package org.evenmatch.dataset.write;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.record.RecordChunk;

/**
 * Chooses the older segments whose kept rows a dump copies instead of listing them. That bounds the
 * omitted rows and the small segments of a source, however many dumps follow each other.
 */
final class SegmentRenewal {
  /** A segment is worn once one in so many of its rows is omitted. */
  private static final int WORN = 8;

  /**
   * Segments wear out together, so a dump copies only about one in so many of its rows for that.
   */
  private static final int BUDGET = 50;

  /** A segment is small if so many like it would fit into one. */
  private static final int SMALL = 8;

  private static final int MOST_SMALL = 5;

  /**
   * A small segment is joined with the smaller ones once it is at most this many times their size.
   */
  private static final int TIER_RATIO = 4;

  private SegmentRenewal() {}

  /**
   * Returns the numbers of the chosen segments.
   *
   * @param kept how many rows of each the dump keeps
   * @param rowBytes the mean uncompressed size of a row
   */
  static BitSet choose(List<Segment> segments, int[] kept, long rowBytes) {
    BitSet chosen = new BitSet();
    List<Integer> used = IntStream.range(0, kept.length).filter(i -> kept[i] > 0).boxed().toList();
    long budget = Arrays.stream(kept).asLongStream().sum() / BUDGET;
    long left = budget;
    for (int i :
        used.stream()
            .sorted(Comparator.comparingDouble(i -> (double) kept[i] / segments.get(i).rows()))
            .toList()) {
      int rows = segments.get(i).rows();
      if (2 * kept[i] <= rows || (left >= 0 && WORN * (rows - kept[i]) >= rows)) {
        chosen.set(i);
        left -= kept[i];
      }
    }
    long fullRows =
        Math.min(RecordChunk.MAX_ROWS, RecordChunk.TARGET_BYTES / Math.max(1, rowBytes));
    List<Integer> small =
        used.stream()
            .filter(i -> !chosen.get(i) && SMALL * (long) kept[i] < fullRows)
            .filter(i -> segments.get(i).part().size() < RecordChunk.ORIGINAL_BYTES / 4)
            .sorted(Comparator.comparingInt(i -> kept[i]))
            .toList();
    long joined = 0;
    for (int n = 0;
        small.size() > MOST_SMALL && n < small.size() && joined < budget + fullRows;
        n++) {
      if (n > 1 && kept[small.get(n)] > TIER_RATIO * joined) {
        break;
      }
      chosen.set(small.get(n));
      joined += kept[small.get(n)];
    }
    return chosen;
  }
}

package org.evenmatch.generate;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;

/**
 * The libraries. Each holds a run of positions; the j-th largest has a share proportional to 1/j.
 */
final class Sources {
  private static final int MOST = 4_000;
  private static final int FEWEST = 4;
  private static final long RECORDS_EACH = 225_000;

  private final Ranges ranges;

  Sources(long seed, long records) {
    int count = (int) Math.min(records, Math.clamp(records / RECORDS_EACH, FEWEST, MOST));
    double harmonic = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    // Small libraries are spread among the large, so that no part has very many files.
    Permutation order =
        new Permutation(count, new SplitMix64(seed, SplitMix64.Topic.SOURCES, 0).next());
    long[] sizes = new long[count];
    Arrays.setAll(
        sizes, source -> 1 + (long) ((records - count) / harmonic / (order.forward(source) + 1)));
    sizes[(int) order.backward(0)] += records - Arrays.stream(sizes).sum();
    ranges = new Ranges(sizes);
  }

  Ranges ranges() {
    return ranges;
  }

  String name(int source) {
    return "lib" + padded(source, MOST);
  }

  /** A library's ids have one width, so byte order is position order. */
  String localId(int source, long position) {
    return "b" + padded(position - ranges.start(source), ranges.size(source));
  }

  /** The id that the record has once it is loaded with its source. */
  String id(long position) {
    int source = ranges.find(position);
    return name(source) + ":" + localId(source, position);
  }

  long position(String id) {
    if (id.matches("lib[0-9]{4}:b[0-9]{1,10}")) {
      int source = Integer.parseInt(id.substring(3, 7));
      long position =
          source < ranges.count()
              ? ranges.start(source) + Long.parseLong(id.substring(9))
              : ranges.total();
      if (position < ranges.total() && id(position).equals(id)) {
        return position;
      }
    }
    throw Failure.badInput("this night has no record '" + id + "'; its ids look like " + id(0));
  }

  /** Pads a number with zeros to the width of the last one below the bound. */
  static String padded(long number, long bound) {
    String digits = Long.toString(number);
    return "0".repeat(Long.toString(bound - 1).length() - digits.length()) + digits;
  }
}

package org.evenmatch.generate;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The libraries. Each holds a run of positions; the j-th largest has a share proportional to 1/j.
 */
final class Sources {
  private static final int MOST = 4_000;
  private static final int FEWEST = 4;
  private static final long RECORDS_EACH = 225_000;
  private static final Pattern ID = Pattern.compile("lib([0-9]{4}):b([0-9]{1,10})(a?)");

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

  /** A library's ids have one width, but for a spare's "a", so byte order is position order. */
  String localId(int source, long slot) {
    String id = "b" + padded(slot % ranges.total() - ranges.start(source), ranges.size(source));
    return slot < ranges.total() ? id : id + "a";
  }

  /** The id that the record has once it is loaded with its source. */
  String id(long slot) {
    int source = ranges.find(slot % ranges.total());
    return name(source) + ":" + localId(source, slot);
  }

  /** Empty if no night has such an id. */
  OptionalLong slot(String id) {
    Matcher parts = ID.matcher(id);
    if (parts.matches() && Integer.parseInt(parts.group(1)) < ranges.count()) {
      long slot =
          ranges.start(Integer.parseInt(parts.group(1)))
              + Long.parseLong(parts.group(2))
              + parts.group(3).length() * ranges.total();
      return id(slot).equals(id) ? OptionalLong.of(slot) : OptionalLong.empty();
    }
    return OptionalLong.empty();
  }

  /** Pads a number with zeros to the width of the last one below the bound. */
  static String padded(long number, long bound) {
    String digits = Long.toString(number);
    return "0".repeat(Long.toString(bound - 1).length() - digits.length()) + digits;
  }
}

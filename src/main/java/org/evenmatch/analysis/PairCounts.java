package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/** Counts adjacent bytes in sampled texts, and finds the best {@link PrefixCode} for them. */
final class PairCounts {
  /** After a byte that is seen less often, all others are escaped, which then takes no bits. */
  private static final int LEAST_SEEN = 16;

  /** A byte with less than this share of its predecessor's count is not worth a code. */
  private static final int RARE = 4096;

  private final long[] counts = new long[1 << 16];

  /** Some symbols, each as often as it is in the item, and their weight. */
  private record Item(long weight, List<Integer> symbols) {}

  void add(byte[] text, int from, int to) {
    for (int at = from, previous = PrefixCode.START; at < to; previous = text[at++] & 0xFF) {
      counts[PrefixCode.pair(previous, text[at] & 0xFF)]++;
    }
  }

  byte[] pack() {
    ByteWriter out = new ByteWriter();
    for (int pair = 0, last = 0; pair < counts.length; pair++) {
      if (counts[pair] > 0) {
        out.writeVar(pair - last);
        out.writeVar(counts[pair]);
        last = pair;
      }
    }
    return Compression.compress(out);
  }

  void addPacked(byte[] packed) {
    ByteReader in = new ByteReader(Compression.decompress(packed));
    for (int pair = 0; in.hasMore(); ) {
      pair += in.readVarInt();
      counts[pair] += in.readVar();
    }
  }

  /** The length of each pair's code. */
  byte[] lengths() {
    byte[] lengths = new byte[counts.length];
    for (int previous = 0; previous < 256; previous++) {
      for (Item chosen : choose(symbolsAfter(previous))) {
        for (int symbol : chosen.symbols) {
          lengths[PrefixCode.pair(previous, symbol)]++;
        }
      }
    }
    return lengths;
  }

  /** The bytes of code that a counted byte takes with these lengths. */
  double ratio(byte[] lengths) {
    double bits = 8;
    double bytes = 1;
    for (int pair = 0; pair < counts.length; pair++) {
      bits += counts[pair] * (lengths[pair] > 0 ? lengths[pair] : 8.0);
      bytes += counts[pair];
    }
    return bits / 8 / bytes;
  }

  /** Unseen bytes are taken to be as likely as those that were seen once. */
  private List<Item> symbolsAfter(int previous) {
    long total = 0;
    for (int symbol = 0; symbol < 256; symbol++) {
      total += counts[PrefixCode.pair(previous, symbol)];
    }
    List<Item> symbols = new ArrayList<>();
    if (total < LEAST_SEEN) {
      return symbols;
    }
    long escapes = 1;
    for (int symbol = 0; symbol < 256; symbol++) {
      long count = counts[PrefixCode.pair(previous, symbol)];
      boolean rare = count * RARE < total;
      escapes += rare || count == 1 ? count : 0;
      if (!rare) {
        symbols.add(new Item(count, List.of(symbol)));
      }
    }
    symbols.add(new Item(escapes, List.of(PrefixCode.ESCAPE)));
    return symbols;
  }

  /** The package-merge algorithm: a symbol's code is as long as it is often in the result. */
  private static List<Item> choose(List<Item> symbols) {
    List<Item> level = List.of();
    for (int length = 0; length < PrefixCode.MOST_BITS; length++) {
      List<Item> merged = new ArrayList<>(symbols);
      for (int i = 0; i + 1 < level.size(); i += 2) {
        Item one = level.get(i);
        Item other = level.get(i + 1);
        List<Integer> both = new ArrayList<>(one.symbols);
        both.addAll(other.symbols);
        merged.add(new Item(one.weight + other.weight, both));
      }
      merged.sort(Comparator.comparingLong(Item::weight));
      level = merged;
    }
    return level.subList(0, Math.max(0, 2 * symbols.size() - 2));
  }
}

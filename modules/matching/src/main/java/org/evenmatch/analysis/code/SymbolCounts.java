package org.evenmatch.analysis.code;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Huffman;

/** Counts each byte of sampled texts by the two before it, and trains a {@link PrefixCode}. */
public final class SymbolCounts {
  /** After a byte that is seen less often, all others are escaped, which then takes no bits. */
  private static final int LEAST_SEEN = 16;

  /** A byte with less than this share of its context's count is not worth a code. */
  private static final int RARE = 1024;

  /** The bits by which each of its codes flatters a context on the very sample that trains it. */
  private static final int OVERFIT_BITS = 8;

  /** A byte's context counts the texts of its pairs at this fraction. */
  private static final int SMOOTHING = 16;

  /** By the previous byte, the one before it, and the byte itself, highest first. */
  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap();

  /** A code's model, and the bytes of code that a counted byte takes. */
  public record Trained(PrefixCode.Model model, double ratio) {}

  /** Two bytes, as the sorted triples {@code from} up to {@code to}, and the bits they save. */
  private record Pair(int previous, int older, int from, int to, double gain) {}

  public void add(byte[] text, int from, int to) {
    int older = PrefixCode.START;
    int previous = PrefixCode.START;
    for (int at = from; at < to; at++) {
      int symbol = text[at] & 0xFF;
      counts.addTo(previous << 16 | older << 8 | symbol, 1);
      older = previous;
      previous = symbol;
    }
  }

  public byte[] pack() {
    ByteWriter out = new ByteWriter();
    int last = 0;
    for (int triple : triples()) {
      out.writeVar(triple - last);
      out.writeVar(counts.get(triple));
      last = triple;
    }
    return Compression.compress(out);
  }

  public void addPacked(byte[] packed) {
    ByteReader in = new ByteReader(Compression.decompress(packed));
    for (int triple = 0; in.hasMore(); ) {
      triple += in.readVarInt();
      counts.addTo(triple, in.readVarInt());
    }
  }

  /** Trains a code with up to so many contexts of two bytes. */
  public Trained train(int mostPairs) {
    int[] triples = triples();
    long[][] afterByte = new long[256][256];
    for (int triple : triples) {
      afterByte[triple >>> 16][triple & 0xFF] += counts.get(triple);
    }
    List<Pair> pairs = bestPairs(triples, afterByte, mostPairs);
    List<long[]> contexts = new ArrayList<>(Arrays.stream(afterByte).map(long[]::clone).toList());
    for (Pair pair : pairs) {
      long[] after = new long[256];
      for (int at = pair.from; at < pair.to; at++) {
        int symbol = triples[at] & 0xFF;
        after[symbol] = counts.get(triples[at]);
        contexts.get(pair.previous)[symbol] -= after[symbol];
      }
      contexts.add(after);
    }
    ByteWriter lengths = new ByteWriter();
    double bits = 8;
    double bytes = 1;
    for (int context = 0; context < contexts.size(); context++) {
      long[] seen = contexts.get(context);
      byte[] own = lengths(seen, context < 256 ? afterByte[context] : seen);
      lengths.write(own);
      for (int symbol = 0; symbol < 256; symbol++) {
        bits += seen[symbol] * (own[symbol] > 0 ? own[symbol] : 8.0 + own[PrefixCode.ESCAPE]);
        bytes += seen[symbol];
      }
    }
    int[] chosen = pairs.stream().mapToInt(p -> PrefixCode.pair(p.older, p.previous)).toArray();
    return new Trained(new PrefixCode.Model(chosen, lengths.toArray()), bits / 8 / bytes);
  }

  private int[] triples() {
    int[] triples = counts.keySet().toIntArray();
    Arrays.sort(triples);
    return triples;
  }

  private List<Pair> bestPairs(int[] triples, long[][] afterByte, int most) {
    long[] totals = Arrays.stream(afterByte).mapToLong(row -> Arrays.stream(row).sum()).toArray();
    List<Pair> pairs = new ArrayList<>();
    for (int from = 0, to; from < triples.length; from = to) {
      int previous = triples[from] >>> 16;
      long total = 0;
      for (to = from; to < triples.length && triples[to] >>> 8 == triples[from] >>> 8; to++) {
        total += counts.get(triples[to]);
      }
      double gain = 0;
      for (int at = from; at < to; at++) {
        int count = counts.get(triples[at]);
        double before = bits(afterByte[previous][triples[at] & 0xFF], totals[previous]);
        gain += count * (before - bits(count, total)) - OVERFIT_BITS;
      }
      if (gain > 0 && total >= LEAST_SEEN) {
        pairs.add(new Pair(previous, (triples[from] >>> 8) & 0xFF, from, to, gain));
      }
    }
    pairs.sort(Comparator.comparingDouble(pair -> -pair.gain));
    return pairs.subList(0, Math.min(most, pairs.size()));
  }

  private static double bits(long count, long total) {
    return Math.max(1, Math.log((double) total / count) / Math.log(2));
  }

  /** Unseen bytes are taken to be as likely as those that were seen once. */
  private static byte[] lengths(long[] seen, long[] related) {
    if (Arrays.stream(related).sum() < LEAST_SEEN) {
      return new byte[256];
    }
    long[] weights = new long[256];
    Arrays.setAll(weights, symbol -> (SMOOTHING - 1) * seen[symbol] + related[symbol]);
    long total = Arrays.stream(weights).sum();
    long escapes = SMOOTHING;
    for (int symbol = 0; symbol < 256; symbol++) {
      boolean rare = weights[symbol] * RARE < total;
      escapes += rare || seen[symbol] == 1 ? weights[symbol] : 0;
      weights[symbol] = rare ? 0 : weights[symbol];
    }
    weights[PrefixCode.ESCAPE] = escapes;
    return Huffman.lengths(weights, PrefixCode.MOST_BITS);
  }
}

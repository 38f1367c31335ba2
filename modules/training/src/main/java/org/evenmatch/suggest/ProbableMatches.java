package org.evenmatch.suggest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/**
 * Pairs that probably match, found without a model: some records' nearest neighbours by the TF-IDF
 * cosine of their words and their words' starts.
 */
final class ProbableMatches {
  private static final int PROBES = 6000;
  private static final int NEIGHBOURS = 10;
  private static final int START = 4;

  /** A term that more records have finds no neighbours. */
  private static final int MOST_HOLDERS = 3000;

  private static final double LEAST_COSINE = 0.25;

  /** A neighbour has at least this share of the nearest one's worth. */
  private static final double NEAR_THE_BEST = 0.36;

  /** Two rows, and what it is worth to compare them. */
  record Pair(int one, int other, double worth) {}

  final List<Pair> pairs = new ArrayList<>();

  private final SampleTable table;
  private final boolean link;
  private final int[][] termsOf;
  private final List<IntList> holders = new ArrayList<>();
  private final double[] worths;
  private final double[] norms;

  ProbableMatches(SampleTable table, List<Feature> features, boolean link) {
    this.table = table;
    this.link = link;
    List<Column> columns = features.stream().map(feature -> table.values(feature.plain())).toList();
    Object2IntMap<String> numbers = new Object2IntOpenHashMap<>();
    termsOf = new int[table.rows()][];
    Arrays.setAll(termsOf, row -> index(row, columns, numbers));
    worths =
        holders.stream()
            .mapToDouble(rows -> StrictMath.log((1.0 + table.rows()) / rows.size()))
            .map(rarity -> rarity * rarity)
            .toArray();
    norms =
        Stream.of(termsOf)
            .mapToDouble(terms -> Math.sqrt(IntStream.of(terms).mapToDouble(t -> worths[t]).sum()))
            .toArray();
    double[] products = new double[table.rows()];
    // The rows are in the order of their ids' hashes.
    for (int row = 0; row < Math.min(table.rows(), PROBES); row++) {
      Waits.checkInterrupt();
      probe(row, products);
    }
  }

  private int[] index(int row, List<Column> columns, Object2IntMap<String> numbers) {
    int[] terms =
        columns.stream()
            .flatMap(column -> column.texts(row).stream())
            .flatMap(Text::words)
            .flatMap(word -> Stream.of(word, Text.first(word, START) + "*"))
            .mapToInt(term -> numbers.computeIfAbsent(term, (String _) -> numbers.size()))
            .distinct()
            .toArray();
    for (int term : terms) {
      if (term == holders.size()) {
        holders.add(new IntArrayList(1));
      }
      holders.get(term).add(row);
    }
    return terms;
  }

  /** {@code products} is all zeros, before and afterwards. */
  private void probe(int row, double[] products) {
    IntList met = new IntArrayList();
    for (int term : termsOf[row]) {
      IntList rows = holders.get(term);
      for (int at = 0; at < rows.size() && rows.size() <= MOST_HOLDERS; at++) {
        int other = rows.getInt(at);
        if (products[other] == 0) {
          met.add(other);
        }
        products[other] += worths[term];
      }
    }
    List<Pair> near = new ArrayList<>();
    for (int at = 0; at < met.size(); at++) {
      int other = met.getInt(at);
      double cosine = products[other] / norms[row] / norms[other];
      products[other] = 0;
      if (cosine >= LEAST_COSINE
          && other != row
          && !(link && table.sample.sameSource(row, other))) {
        near.add(new Pair(row, other, cosine * cosine));
      }
    }
    near.sort(Comparator.comparingDouble(pair -> -pair.worth()));
    near.stream()
        .limit(NEIGHBOURS)
        .filter(pair -> pair.worth() >= NEAR_THE_BEST * near.getFirst().worth())
        .forEach(pairs::add);
  }

  /** The pairs that share a value of a field. */
  BitSet sharing(DraftField field) {
    SampleTable.Hashes values = table.hashes(field);
    return those(pair -> values.shared(pair.one(), pair.other()));
  }

  /** The pairs whose records both have a field. */
  BitSet having(DraftField field) {
    SampleTable.Hashes values = table.hashes(field);
    return those(pair -> values.has(pair.one()) && values.has(pair.other()));
  }

  BitSet those(Predicate<Pair> test) {
    BitSet those = new BitSet();
    IntStream.range(0, pairs.size()).filter(pair -> test.test(pairs.get(pair))).forEach(those::set);
    return those;
  }

  double worth(BitSet some) {
    return some.stream().mapToDouble(pair -> pairs.get(pair).worth()).sum();
  }
}

package org.evenmatch.suggest;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;

/**
 * The blocking rules that fit a budget of pairs, which a random sample tells. A rule gets one more
 * key only while it is costly.
 */
final class RuleCandidates {
  private static final int MOST_COLUMNS = 10;
  private static final int MOST_KEYS = 4;

  /** The pairs of a rule of several keys are counted among so many records. */
  private static final int COUNTED_ROWS = 20_000;

  /** A rule is costly from this share of the budget on. */
  private static final double COSTLY = 0.05;

  /** So many rules find the blocks in which the probable matches of a large data set are sought. */
  private static final int EXPLORING = 12;

  private final SampleTable table;
  private final boolean link;
  private final double budget;

  private RuleCandidates(SampleTable table, boolean link, double budget) {
    this.table = table;
    this.link = link;
    this.budget = budget;
  }

  static List<Rule> of(SampleTable table, List<Feature> features, boolean link, double budget) {
    List<Feature> best =
        features.stream()
            .sorted(Comparator.comparingDouble(feature -> -feature.bits()))
            .limit(MOST_COLUMNS)
            .toList();
    return new RuleCandidates(table, link, budget).list(best);
  }

  private List<Rule> list(List<Feature> features) {
    List<DraftField> keys = features.stream().flatMap(feature -> feature.keys().stream()).toList();
    List<DraftField> wholes = features.stream().map(Feature::whole).toList();
    List<Rule> all = new ArrayList<>(measured(keys.stream().map(List::of).toList()));
    List<DraftField> costly =
        costly(all).stream()
            .map(List::getFirst)
            .filter(key -> !key.name().contains(".rare_"))
            .toList();
    List<List<DraftField>> narrowed = costly.stream().map(List::of).toList();
    for (int size = 2; size <= MOST_KEYS; size++) {
      List<List<DraftField>> longer = new ArrayList<>();
      for (List<DraftField> rule : narrowed) {
        for (DraftField key : costly.subList(costly.indexOf(rule.getLast()) + 1, costly.size())) {
          List<DraftField> both = Stream.concat(rule.stream(), Stream.of(key)).toList();
          if (both.stream().map(DraftField::columns).distinct().count() == size
              && both.stream().filter(this::isList).count() < 2
              && (size == 2 || both.stream().filter(each -> !wholes.contains(each)).count() < 2)) {
            longer.add(both);
          }
        }
      }
      List<Rule> rules = measured(longer);
      all.addAll(rules);
      narrowed = rules.stream().filter(rule -> rule.pairs() > budget / 3).map(Rule::keys).toList();
    }
    return all.stream().filter(rule -> rule.pairs() <= budget).toList();
  }

  private List<List<DraftField>> costly(List<Rule> rules) {
    return rules.stream().filter(rule -> rule.pairs() > COSTLY * budget).map(Rule::keys).toList();
  }

  private boolean isList(DraftField key) {
    return table.hashes(key).values().length > table.rows();
  }

  private List<Rule> measured(List<List<DraftField>> rules) {
    return Parallel.compute(rules, Suggester.THREADS, keys -> new Rule(keys, pairs(keys)));
  }

  /** Pairs that the sample is too small to show count as one. */
  private double pairs(List<DraftField> rule) {
    Waits.checkInterrupt();
    int rows = Math.min(table.rows(), rule.size() == 1 ? Integer.MAX_VALUE : COUNTED_ROWS);
    List<SampleTable.Hashes> fields = rule.stream().map(table::hashes).toList();
    LongArrayList keys = new LongArrayList();
    LongArrayList withSource = new LongArrayList();
    for (int row = 0; row < rows; row++) {
      addKeys(fields, 0, row, 0, keys);
      // A record without a source pairs with all others.
      int source = table.sample.sources()[row];
      for (int key = withSource.size(); link && key < keys.size(); key++) {
        withSource.add(keys.getLong(key) + (source < 0 ? ~row : source));
      }
    }
    double scale = table.records * (table.records - 1.0) / (rows * (rows - 1.0));
    return (equalPairs(keys) - equalPairs(withSource) + (rows < table.records ? 1 : 0)) * scale;
  }

  private static void addKeys(
      List<SampleTable.Hashes> fields, int field, int row, long hash, LongArrayList keys) {
    if (field == fields.size()) {
      keys.add(hash);
      return;
    }
    SampleTable.Hashes own = fields.get(field);
    for (int value = own.starts()[row]; value < own.starts()[row + 1]; value++) {
      addKeys(fields, field + 1, row, HashCommon.mix(hash + own.values()[value]), keys);
    }
  }

  private static long equalPairs(LongArrayList keys) {
    long[] sorted = keys.elements();
    Arrays.sort(sorted, 0, keys.size());
    long pairs = 0;
    for (int key = 1, before = 0; key < keys.size(); key++) {
      before = sorted[key] == sorted[key - 1] ? before + 1 : 0;
      pairs += before;
    }
    return pairs;
  }

  /** Rules that lean on the columns evenly, so that a match is found whichever it differs in. */
  static List<Rule> exploring(List<Rule> candidates) {
    Map<List<String>, Integer> uses = new HashMap<>();
    List<Rule> left = new ArrayList<>(candidates);
    List<Rule> chosen = new ArrayList<>();
    while (chosen.size() < EXPLORING && !left.isEmpty()) {
      Rule best =
          left.stream()
              .min(
                  Comparator.<Rule>comparingInt(
                          rule ->
                              rule.keys().stream()
                                  .mapToInt(key -> 1 + uses.getOrDefault(key.columns(), 0))
                                  .sum())
                      .thenComparingDouble(rule -> -rule.pairs()))
              .orElseThrow();
      left.remove(best);
      chosen.add(best);
      best.keys().forEach(key -> uses.merge(key.columns(), 1, Integer::sum));
    }
    return chosen;
  }
}

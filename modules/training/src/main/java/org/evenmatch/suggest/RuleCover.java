package org.evenmatch.suggest;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;

/**
 * Chooses blocking rules greedily, by the matches that each adds for its pairs. Those are the
 * probable matches, and imagined ones between a record and its copy with one typing error. The
 * imagined ones keep the rules from all needing the column that relatives share.
 */
final class RuleCover {
  private static final int MOST_RULES = 12;

  /** A rule must add this share of the matches. */
  private static final double LEAST_GAIN = 0.0005;

  private static final int IMAGINED = 2000;

  /** What the imagined matches are worth together, beside the probable ones. */
  private static final double IMAGINED_WORTH = 0.5;

  /** An imagined error is in one of so many first characters. */
  private static final int PLACES = 8;

  /** A rule, and the share of the matches that it finds with those before it. */
  record Chosen(Rule rule, double found) {}

  private final SampleTable table;
  private final List<Feature> features;
  private final ProbableMatches probable;

  /** By match. The imagined ones follow the probable ones. */
  private final double[] worths;

  private final Map<DraftField, BitSet> sharing = new HashMap<>();

  RuleCover(SampleTable table, List<Feature> features, ProbableMatches probable) {
    this.table = table;
    this.features = features;
    this.probable = probable;
    double each = IMAGINED_WORTH * probable.worth(probable.those(_ -> true)) / IMAGINED;
    worths =
        IntStream.range(0, probable.pairs.size() + IMAGINED)
            .mapToDouble(n -> n < probable.pairs.size() ? probable.pairs.get(n).worth() : each)
            .toArray();
  }

  List<Chosen> choose(List<Rule> candidates, double budget) {
    BitSet lost = new BitSet();
    lost.set(0, worths.length);
    double all = worth(lost);
    List<Chosen> chosen = new ArrayList<>();
    double left = budget;
    while (chosen.size() < MOST_RULES) {
      Rule best = null;
      BitSet bestFinds = new BitSet();
      double bestYield = 0;
      for (Rule rule : candidates) {
        BitSet finds = (BitSet) lost.clone();
        rule.keys().forEach(key -> finds.and(sharing.computeIfAbsent(key, this::sharing)));
        double gain = worth(finds);
        // A rule also uses up one of the few places, so the cheapest is not always the best.
        double yield = gain / (rule.pairs() + left / 3 + 1);
        if (rule.pairs() <= left && gain > LEAST_GAIN * all && yield > bestYield) {
          best = rule;
          bestFinds = finds;
          bestYield = yield;
        }
      }
      if (best == null) {
        break;
      }
      lost.andNot(bestFinds);
      left -= best.pairs();
      chosen.add(new Chosen(best, 1 - worth(lost) / all));
    }
    return chosen;
  }

  /** The matches whose records share a value of a key. A list outlives one error. */
  private BitSet sharing(DraftField key) {
    BitSet matches = probable.sharing(key);
    Column values = table.values(key);
    for (int n = 0; n < IMAGINED; n++) {
      boolean hit =
          features.get(n % features.size()).columns().equals(key.columns())
              && n / features.size() % PLACES < key.reach();
      matches.set(probable.pairs.size() + n, values.count(n % table.rows()) > (hit ? 1 : 0));
    }
    return matches;
  }

  private double worth(BitSet matches) {
    return matches.stream().mapToDouble(match -> worths[match]).sum();
  }
}

package org.evenmatch.catalogue.review;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.analysis.Key;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;

/**
 * Scores two records by a job's rules, and traces each weight to the loaded fields that cause it.
 *
 * <p>A comparison's name says little: the preset's {@code medium} is derived from a dozen loaded
 * fields, and a level may hold on one field because another differs. So causes are found by trial.
 * A field is a cause against a match if the weight rises once both records have the same value. It
 * is a cause for a match if the weight falls once both lack the field. A trial that leaves the
 * weight alone stays in force, so that of two fields which each suffice, one is named.
 */
public final class PairReasons {
  /**
   * One comparison's weight, and the loaded fields that cause it, of which there is at least one.
   */
  public record Reason(String comparison, List<String> fields, double weight) {}

  /**
   * What the rules say of two records.
   *
   * @param compared whether the records are a pair: they share a blocking key that counts between
   *     their sources
   * @param reasons the comparisons whose weight is not zero
   */
  public record Judged(
      boolean compared, double score, double prior, double threshold, List<Reason> reasons) {}

  private final JobSpec job;
  private final Column ids;
  private final Preparer preparer;
  private final Scorer scorer;
  private final Outcomes outcomes;

  private PairReasons(JobSpec job, Column ids) {
    this.job = job;
    this.ids = ids;
    preparer = new Preparer(job);
    scorer = Scorers.create(job.model());
    outcomes = new Outcomes(job.model());
  }

  /** Judges two published records by the published rules, which outlive their job. */
  public static Judged of(PublishedRecords published, String one, String other) {
    if (one.equals(other)) {
      throw Failure.badInput("give two different records");
    }
    Map<String, RecordChunk> found =
        RecordLookup.find(
            published.holders(),
            published.batches().around(List.of(one, other)),
            List.of(one, other));
    Function<String, RecordChunk> record =
        id ->
            Optional.ofNullable(found.get(id))
                .orElseThrow(() -> Failure.notFound("the latest publication has no record " + id));
    JobSpec job = published.rules().job();
    return of(
        job,
        LinkedSources.of(job, published.batches().outline(job.acrossSources())),
        record.apply(one),
        record.apply(other));
  }

  static Judged of(JobSpec job, LinkedSources sources, RecordChunk one, RecordChunk other) {
    Map<String, Column> pair = new HashMap<>();
    for (String name : job.loadedFields()) {
      if (one.fields().containsKey(name) || other.fields().containsKey(name)) {
        pair.put(name, Column.concatenate(List.of(one.field(name), other.field(name))));
      }
    }
    return new PairReasons(job, Column.concatenate(List.of(one.ids(), other.ids())))
        .judge(pair, sources);
  }

  private Judged judge(Map<String, Column> pair, LinkedSources sources) {
    long outcome = outcome(pair);
    List<Reason> reasons = new ArrayList<>();
    for (int number = 0; number < job.model().comparisons().size(); number++) {
      if (outcomes.weight(outcome, number) != 0) {
        reasons.add(reason(pair, outcome, number));
      }
    }
    Keys keys = prepare(pair).keys();
    return new Judged(
        sources.allowsPair(ids.text(0), ids.text(1))
            && !Collections.disjoint(keysOf(keys, 0), keysOf(keys, 1)),
        outcomes.score(outcome),
        job.model().prior(),
        job.threshold(),
        reasons);
  }

  private Reason reason(Map<String, Column> pair, long outcome, int number) {
    Comparison comparison = job.model().comparisons().get(number);
    double weight = outcomes.weight(outcome, number);
    int level = outcomes.level(outcome, number);
    String tested =
        level < 0 ? comparison.field() : comparison.fieldOf(comparison.levels().get(level));
    // The fields nearest to the tested one are tried last, and so are the ones that are named.
    SequencedSet<String> suspects = new LinkedHashSet<>(job.loadedFields(List.of(tested)));
    suspects.addAll(job.loadedFields(comparison.fields()));

    List<String> causes = new ArrayList<>();
    Map<String, Column> trial = new HashMap<>(pair);
    for (String name : suspects.reversed()) {
      Column both = pair.get(name);
      if (both == null
          || both.values() == 0
          || (weight < 0 && both.texts(0).equals(both.texts(1)))) {
        continue;
      }
      List<String> fuller = both.texts(fullerRow(both));
      trial.put(name, weight < 0 ? Column.of(List.of(fuller, fuller)) : Column.missing(2));
      double tried = outcomes.weight(outcome(trial), number);
      if (tried != weight) {
        trial.put(name, both);
      }
      if (weight < 0 ? tried > weight : tried < weight) {
        causes.addFirst(name);
      }
    }
    return new Reason(
        comparison.field(), causes.isEmpty() ? List.of(likeliest(pair, tested)) : causes, weight);
  }

  /**
   * Where no trial tells: a field behind the tested one that differs, or else that a record has.
   */
  private String likeliest(Map<String, Column> pair, String tested) {
    return Collections.min(
        job.loadedFields(List.of(tested)),
        Comparator.comparingInt(
            name -> {
              Column both = pair.getOrDefault(name, Column.missing(2));
              return both.values() == 0 ? 2 : both.texts(0).equals(both.texts(1)) ? 1 : 0;
            }));
  }

  /** The same record's row, whichever of the two comes first. */
  private int fullerRow(Column both) {
    int order = Integer.compare(both.count(0), both.count(1));
    return (order == 0 ? ids.compare(0, ids, 1) : order) > 0 ? 0 : 1;
  }

  private long outcome(Map<String, Column> pair) {
    Waits.checkInterrupt();
    Column[] compared = prepare(pair).compared();
    long[] outcome = new long[1];
    if (compared.length > 0) {
      scorer.scorePairs(compared, new int[] {0}, new int[] {1}, 1, outcome);
    }
    return outcome[0];
  }

  private PreparedChunk prepare(Map<String, Column> pair) {
    return preparer.prepare(new RecordChunk(ids, Map.copyOf(pair), new BitSet()));
  }

  private static Set<Key> keysOf(Keys keys, int row) {
    return IntStream.range(keys.rowStarts()[row], keys.rowStarts()[row + 1])
        .mapToObj(key -> new Key(keys.high()[key], keys.low()[key]))
        .collect(Collectors.toSet());
  }
}

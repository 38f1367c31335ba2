package org.evenmatch.suggest;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.FieldNames;
import org.evenmatch.train.Sampler;
import org.evenmatch.train.Training;
import org.evenmatch.train.TrainingFlow;
import org.evenmatch.train.TrainingSample;
import org.jspecify.annotations.Nullable;

/**
 * Writes a job file for a table. Random records tell the columns' kinds and what each blocking rule
 * would cost. They hold few duplicates unless they are all records, so a large table's rules are
 * then chosen on a sample of blocks.
 */
public final class Suggester {
  static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int RANDOM_RECORDS = 60_000;
  private static final int MOST_COLUMNS = 100;
  private static final double PAIRS_PER_RECORD = 30;
  private static final double LEAST_PAIRS = 100_000;

  /** For the fields that are derived from a sample, and their index. */
  private static final int HEAP_PER_SAMPLE = 5;

  /** Probable matches agree on a column at least so often, unless it belongs to the row itself. */
  private static final double LEAST_AGREEMENT = 0.005;

  private static final double NEARLY_UNIQUE = 0.9;

  /** What the job file will say. */
  record Plan(
      long records,
      int sources,
      List<Feature> features,
      Map<String, String> leftOut,
      List<RuleCover.Chosen> rules) {}

  /** What the random records tell, and the plan if they were all. */
  private record Survey(
      Columns columns, List<Rule> candidates, double withinSources, @Nullable Plan plan) {}

  private final String dataset;
  private final List<String> names;
  private final boolean link;
  private final boolean stated;
  private final Set<String> mayChange;
  private final Sampler sampler;

  /**
   * Prepares for a data set.
   *
   * @param names its fields
   * @param link whether no source has duplicates of its own, or null if the caller has not said
   * @param mayChange the columns in which duplicates often disagree, as the caller spells them
   */
  public Suggester(
      String dataset,
      List<String> names,
      boolean hasMarc,
      @Nullable Boolean link,
      List<String> mayChange,
      Sampler sampler) {
    NameRules.checkBatch(dataset, null);
    if (hasMarc) {
      throw Failure.badInput(
          "jobs are suggested only for tables; for MARC records, start from 'evenmatch preset marc21'");
    }
    if (names.isEmpty()) {
      throw Failure.badInput(
          "the records have no columns beside their ids, so there is nothing to compare");
    }
    this.mayChange = mayChange.stream().map(FieldNames::canonical).collect(Collectors.toSet());
    for (String column : this.mayChange) {
      if (!names.contains(column)) {
        throw Failure.badInput("--may-change names '%s', which is no column".formatted(column));
      }
    }
    this.dataset = dataset;
    this.names = names;
    this.link = Boolean.TRUE.equals(link);
    stated = link != null;
    this.sampler = sampler;
  }

  /**
   * Writes the job file, and refuses one whose matches are implausible.
   *
   * @param train fits a job file, from labels if {@code labelled}
   */
  public Training suggest(boolean labelled, Function<String, Training> train) {
    List<String> profiled = names.stream().limit(MOST_COLUMNS).toList();
    Survey survey = read(profiled, List.of(), table -> survey(table, profiled));
    Plan plan = survey.plan();
    if (plan == null) {
      plan =
          read(
              survey.columns().features.stream().flatMap(each -> each.columns().stream()).toList(),
              RuleCandidates.exploring(survey.candidates()),
              table -> plan(table, survey.columns(), survey.candidates()));
    }
    Training training = train.apply(JobWriter.suggested(plan, dataset, link, mayChange));
    if (!labelled && !link) {
      Plausibility.require(training, plan.features(), plan.sources());
      if (!stated) {
        Plausibility.requireStatement(training, survey.withinSources());
      }
    }
    return training.withWarnings(survey.columns().warnings);
  }

  /** Draws random records, or else the blocks of some rules. */
  private <T> T read(List<String> columns, List<Rule> rules, Function<SampleTable, T> reader) {
    String job = JobWriter.sampling(dataset, columns, rules);
    return sampler.draw(
        new TrainingFlow.Request(
            job, new int[0], !rules.isEmpty(), rules.isEmpty() ? RANDOM_RECORDS : 0),
        (files, drawn, heap) -> {
          if (link && drawn.sources().size() < 2) {
            throw Failure.badInput(
                "--link finds matches between sources, and the records have only one; give several files, or leave it out");
          }
          TrainingSample sample = TrainingSample.load(files, drawn, JobFile.parse(job), heap);
          heap.accept(HEAP_PER_SAMPLE * sample.heapBytes());
          try (ExecutorService thread = ComputeThreads.executor()) {
            return Waits.result(
                thread.submit(() -> reader.apply(new SampleTable(sample, columns, drawn))));
          }
        });
  }

  private Survey survey(SampleTable table, List<String> profiled) {
    if (table.rows() < 2) {
      throw Failure.badInput(
          "the records are too long to suggest a job for; load fewer columns, or write a job file");
    }
    Columns columns = new Columns(table, names, profiled, link);
    requireSome(columns);
    List<Rule> candidates = RuleCandidates.of(table, columns.features, link, budget(table));
    if (candidates.isEmpty()) {
      throw Failure.badInput(
          "the columns have too few different values to tell records apart; add a column such as a name or a number");
    }
    boolean whole = table.rows() > 0.99 * table.records;
    return new Survey(
        columns,
        candidates,
        table.withinSources(),
        whole ? plan(table, columns, candidates) : null);
  }

  private Plan plan(SampleTable table, Columns columns, List<Rule> candidates) {
    ProbableMatches probable = new ProbableMatches(table, columns.features, link);
    for (Feature feature : List.copyOf(columns.features)) {
      BitSet having = probable.having(feature.whole());
      if (List.of(Feature.Kind.CODE, Feature.Kind.COUNT).contains(feature.kind())
          && columns.features.size() > 1
          && new ValueProfile(table.values(feature.whole())).rarerThan(2) > NEARLY_UNIQUE
          && probable.worth(probable.sharing(feature.whole()))
              < LEAST_AGREEMENT * probable.worth(having)) {
        columns.leave(feature, "similar records hardly ever share it, as with a row's number");
      }
    }
    columns.keepComparable();
    List<List<String>> kept = columns.features.stream().map(Feature::columns).toList();
    List<Rule> usable =
        candidates.stream()
            .filter(rule -> rule.keys().stream().map(DraftField::columns).allMatch(kept::contains))
            .toList();
    List<RuleCover.Chosen> rules =
        new RuleCover(table, columns.features, probable).choose(usable, budget(table));
    if (rules.isEmpty()) {
      throw Failure.badInput(
          "no records look alike, so there are too few duplicates to learn from"
              + leftOut(columns));
    }
    double allPairs = table.records * (table.records - 1.0) / 2;
    if (allPairs <= LEAST_PAIRS) {
      // A few records' rules find hardly any non-matches, and training needs some.
      rules.add(new RuleCover.Chosen(new Rule(List.of(columns.everyRecord()), allPairs), 1));
    }
    return new Plan(table.records, table.sources, columns.compared(), columns.leftOut, rules);
  }

  private static double budget(SampleTable table) {
    return Math.max(LEAST_PAIRS, PAIRS_PER_RECORD * table.records);
  }

  private static void requireSome(Columns columns) {
    if (columns.features.isEmpty()) {
      throw Failure.badInput("no column can tell records apart" + leftOut(columns));
    }
  }

  private static String leftOut(Columns columns) {
    return Stream.concat(
            columns.warnings.stream().map(warning -> "; " + warning),
            columns.leftOut.entrySet().stream()
                .filter(column -> !column.getValue().equals(Columns.HOLDS_IDS))
                .map(
                    column ->
                        "; %s is left out, as %s"
                            .formatted(YamlText.scalar(column.getKey()), column.getValue())))
        .limit(10)
        .collect(Collectors.joining());
  }
}

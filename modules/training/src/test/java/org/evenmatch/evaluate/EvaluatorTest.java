package org.evenmatch.evaluate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.evaluate.Evaluation.Quality;
import org.evenmatch.evaluate.LabelColumns.Kind;
import org.evenmatch.evaluate.WrongPair.Cause;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares every figure with a count over all pairs of random records. */
class EvaluatorTest {
  private static final int RECORDS = 40;
  private static final double THRESHOLD = 2;
  private static final List<String> FORMATS = List.of("csv", "jsonl", "parquet");

  @TempDir private Path temp;

  /** The score of a pair that was never compared is NaN. */
  private record Case(String left, String right, boolean truth, double score, boolean together) {}

  @ParameterizedTest
  @EnumSource
  void allFiguresEqualAPlainCountInEveryFormat(Kind kind) throws IOException {
    for (int seed = 0; seed < 12; seed++) {
      check(kind, new Random(seed), temp.resolve("labels." + FORMATS.get(seed % FORMATS.size())));
    }
  }

  private static void check(Kind kind, Random random, Path file) throws IOException {
    int[] truth = random.ints(RECORDS, 0, 12).toArray();
    List<Integer> found = random.ints(RECORDS, 0, 9).boxed().toList();
    List<List<String>> rows = new ArrayList<>();
    List<Case> labelled = new ArrayList<>();
    List<ListedOutput.Pair> pairs = new ArrayList<>();
    Map<String, String> entities = new HashMap<>();
    for (int i = 0; i < RECORDS; i++) {
      entities.put("s:" + i, "s:" + found.indexOf(found.get(i)));
      if (kind == Kind.ENTITIES && i % 5 > 0) {
        rows.add(List.of("" + i, "e" + truth[i]));
      }
      for (int j = i + 1; j < RECORDS; j++) {
        double score = random.nextInt(3) == 0 ? Double.NaN : random.nextInt(-12, 13) / 2.0;
        boolean match = truth[i] == truth[j];
        pairs.add(new ListedOutput.Pair("s:" + i, "s:" + j, score));
        if (kind == Kind.TRUE_PAIRS || (i % 5 > 0 && j % 5 > 0)) {
          labelled.add(
              new Case("s:" + i, "s:" + j, match, score, found.get(i).equals(found.get(j))));
          if (kind == Kind.LABELLED_PAIRS) {
            rows.add(List.of("" + i, "" + j, "" + match));
          } else if (kind == Kind.TRUE_PAIRS && match) {
            rows.add(List.of("" + i, "" + j));
          }
        }
      }
    }
    write(file, kind, rows);
    JobOutput job = new ListedOutput(pairs, entities);
    Labels labels = new Labels(file, List.of());
    List<WrongPair> errors = new ArrayList<>();
    Evaluation all = Evaluator.evaluate(job, labels, THRESHOLD, true, errors::add);

    assertThat(all.pairs()).isEqualTo(from(labelled, THRESHOLD));
    assertThat(all.entities().pairs()).isEqualTo(quality(labelled, Case::together));
    assertThat(all.entities().largest())
        .isEqualTo(entities.values().stream().filter(all.entities().largestId()::equals).count())
        .isEqualTo(
            found.stream()
                .mapToLong(e -> found.stream().filter(e::equals).count())
                .max()
                .orElseThrow());
    assertThat(all.sweep())
        .hasSizeBetween(5, 21)
        .allSatisfy(at -> assertThat(at.pairs()).isEqualTo(from(labelled, at.threshold())));
    assertThat(all.best().pairs()).isEqualTo(from(labelled, all.best().threshold()));
    assertThat(IntStream.rangeClosed(-12, 12))
        .allMatch(half -> from(labelled, half / 2.0).f1() <= all.best().pairs().f1());
    assertThat(all.lostInBlocking())
        .isEqualTo(
            checkErrors(
                errors, Cause.LOST_IN_BLOCKING, labelled, c -> c.truth && Double.isNaN(c.score)));
    assertThat(all.lostInScoring())
        .isEqualTo(
            checkErrors(
                errors, Cause.LOST_IN_SCORING, labelled, c -> c.truth && c.score < THRESHOLD));
    assertThat(all.pairs().falsePositives())
        .isEqualTo(
            checkErrors(
                errors, Cause.FALSE_MATCH, labelled, c -> !c.truth && c.score >= THRESHOLD));

    errors.clear();
    Evaluation matches = Evaluator.evaluate(job, labels, THRESHOLD, false, errors::add);
    assertThat(matches.pairs()).isEqualTo(all.pairs());
    assertThat(matches.lostInBlocking()).isNull();
    assertThat(matches.pairs().falseNegatives())
        .isEqualTo(
            checkErrors(errors, Cause.MISSED, labelled, c -> c.truth && !(c.score >= THRESHOLD)));
  }

  /** Returns the number of errors with this cause. */
  private static long checkErrors(
      List<WrongPair> errors, Cause cause, List<Case> cases, Predicate<Case> expected) {
    assertThat(
            errors.stream().filter(e -> e.cause() == cause).map(e -> Set.of(e.left(), e.right())))
        .containsExactlyInAnyOrderElementsOf(
            cases.stream().filter(expected).map(c -> Set.of(c.left, c.right)).toList());
    return cases.stream().filter(expected).count();
  }

  private static Quality from(List<Case> cases, double threshold) {
    return quality(cases, pair -> pair.score >= threshold);
  }

  private static Quality quality(List<Case> cases, Predicate<Case> found) {
    long right = cases.stream().filter(found.and(Case::truth)).count();
    return Quality.of(
        right,
        cases.stream().filter(found).count() - right,
        cases.stream().filter(Case::truth).count());
  }

  private static void write(Path file, Kind kind, List<List<String>> rows) throws IOException {
    List<String> header =
        switch (kind) {
          case ENTITIES -> List.of("id", "entity_id");
          case TRUE_PAIRS -> List.of("id_l", "id_r");
          case LABELLED_PAIRS -> List.of("one", "another", "label");
        };
    try (OutputStream out = Files.newOutputStream(file)) {
      RowWriter writer = TableFormat.find(file.toString()).orElseThrow().open(header, null, out);
      for (List<String> row : rows) {
        row.forEach(writer::text);
        writer.endRow();
      }
      writer.finish();
    }
  }
}

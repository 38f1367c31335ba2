package org.evenmatch.embedded;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.JobFile;
import org.evenmatch.train.Training;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** An engine with invented people, for tests of training. */
abstract class TrainingFixture {
  static final String JOB =
      """
      dataset: people
      blocking: [[last], [street], [born]]
      compare:
        - {field: first, levels: &text [{exact: true, weight: 0}, {levenshtein: 1, weight: 0}]}
        - {field: last, levels: *text}
        - {field: born, levels: *text}
        - {field: street, levels: *text}
        - {field: suburb, levels: *text}
        - {field: postcode, levels: [{exact: true, weight: 0}]}
      """;

  static final String CLEAN = "entities: {one_per_source: true}";

  final InventedPeople people = new InventedPeople();
  final Engine engine;
  @TempDir Path temp;

  TrainingFixture() {
    engine = Uncheck.get(Engine::open);
  }

  @AfterEach
  void close() throws IOException {
    engine.close();
  }

  void add(@Nullable String source, List<Map<String, String>> records) {
    Uncheck.run(() -> engine.add(source, records));
  }

  void addAsTwoSources(List<Map<String, String>> records) {
    for (String copy : List.of("0", "1")) {
      add("s" + copy, ofCopy(records, copy));
    }
  }

  static List<Map<String, String>> ofCopy(List<Map<String, String>> records, String copy) {
    return records.stream().filter(record -> id(record).endsWith(copy)).toList();
  }

  Labels labels(String header, Stream<String> rows) throws IOException {
    return new Labels(
        Files.write(temp.resolve("labels.csv"), Stream.concat(Stream.of(header), rows).toList()),
        List.of());
  }

  static String id(Map<String, String> record) {
    return Objects.requireNonNull(record.get("id"));
  }

  /** A field's weights in the printed job file, with its {@code else} last. */
  static List<Double> weights(Training training, String field) {
    return JobFile.parse(training.jobFile()).model().comparisons().stream()
        .filter(comparison -> comparison.field().equals(field))
        .flatMap(
            c ->
                Stream.concat(
                    c.levels().stream().map(Comparison.Level::weight), Stream.of(c.otherwise())))
        .toList();
  }

  /** Of the pairs that share an entity under the trained job. */
  double f1(Training training) {
    JobResult result = engine.run(training.jobFile());
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    result.writeEntities(result.threshold(), TableFormat.CSV, table);
    List<String> rows = table.toString(StandardCharsets.UTF_8).lines().skip(1).toList();
    UnaryOperator<String> entity = row -> row.substring(row.indexOf(','));
    return 2.0
        * pairs(rows, row -> InventedPeople.person(row) + entity.apply(row))
        / (pairs(rows, entity) + pairs(rows, InventedPeople::person));
  }

  private static long pairs(List<String> rows, UnaryOperator<String> group) {
    return rows.stream()
        .collect(Collectors.groupingBy(group, Collectors.counting()))
        .values()
        .stream()
        .mapToLong(size -> size * (size - 1) / 2)
        .sum();
  }
}

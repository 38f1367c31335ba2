package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.ReferenceScorer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins what each revision of a normalizer, a measure and key making gives for fixed inputs. */
class RevisionsTest {
  private static final List<String> INPUTS = lines("revision-inputs.txt");

  private static final List<Condition> CONDITIONS =
      List.of(
          new Condition.Exact(),
          new Condition.Levenshtein(1),
          new Condition.Levenshtein(3),
          new Condition.DamerauLevenshtein(1),
          new Condition.DamerauLevenshtein(2),
          new Condition.JaroWinkler(0.7),
          new Condition.JaroWinkler(0.9),
          new Condition.TokenJaccard(0.5),
          new Condition.TokenOverlap(0.5),
          new Condition.FirstWords(),
          new Condition.Within(BigDecimal.ONE),
          new Condition.Within(BigDecimal.valueOf(1000)));

  static Stream<String> functions() {
    return Stream.of(
            Stream.of(Revisions.FIELDS, Revisions.KEYS),
            CONDITIONS.stream().map(Condition::measure).distinct(),
            Normalizers.names().stream())
        .flatMap(names -> names);
  }

  @ParameterizedTest
  @MethodSource("functions")
  void aRevisionKeepsItsOutputs(String name) {
    int revision = Revisions.current(name);
    List<String> pins =
        lines("revision-pins.txt").stream()
            .filter(pin -> pin.startsWith(name + " " + revision + " "))
            .toList();

    assertThat(pins)
        .as(() -> "add to revision-pins.txt: " + pin(name, revision, INPUTS.size()))
        .isNotEmpty();
    for (String pin : pins) {
      assertThat(pin(name, revision, Integer.parseInt(pin.split(" ", -1)[2])))
          .as("'%s' gives other outputs: raise its revision in Revisions, and keep this pin", name)
          .isEqualTo(pin);
    }
  }

  @Test
  void everyFunctionIsPinnedUnderANameOfItsOwn() {
    assertThat(functions()).doesNotHaveDuplicates();
    assertThat(CONDITIONS.stream().<Class<?>>map(Condition::getClass))
        .containsAll(
            Stream.of(Condition.class, Condition.Edits.class)
                .flatMap(kind -> Stream.<Class<?>>of(kind.getPermittedSubclasses()))
                .filter(Class::isRecord)
                .toList());
  }

  @Test
  void onlyTheFunctionsThatAJobUsesCount() {
    JobSpec job =
        JobFile.parse(
            """
            dataset: d
            fields:
              plain: {from: a, normalize: [fold]}
              key: {from: plain, normalize: [{prefix: 3}]}
              when: {from: b, normalize: [year]}
              unused: {from: c, normalize: [isbn]}
            blocking: [[key]]
            compare: [{field: when, levels: [{within: 1, weight: 1}]}]
            """);

    assertThat(Revisions.current(job).byName())
        .containsOnlyKeys("fields", "keys", "fold", "prefix", "year", "within");
    assertThat(before(job, "isbn").reproduce(job)).isTrue();
    assertThat(before(job, "year").reproduce(job)).isFalse();
    assertThat(before(job, "year").reproduce(job.keysOnly())).isTrue();
    assertThat(before(job, "fold").reproduce(job.keysOnly())).isFalse();
  }

  @Test
  void aResultWithoutLateKeysIsNotBuiltOn() {
    JobSpec job =
        JobFile.parse(
            "{dataset: d, oversized: truncate, blocking: [[a]],"
                + " compare: [{field: a, levels: [{levenshtein: 1, weight: 1}]}]}");
    Revisions stored =
        Revisions.of(job, name -> name.equals(Revisions.TRUNCATE) ? 2 : Revisions.current(name));

    assertThat(stored.reproduce(job.keysOnly())).isFalse();
  }

  /** The revisions of a result that was made before one function's last change. */
  private static Revisions before(JobSpec job, String changed) {
    return Revisions.of(job, name -> Revisions.current(name) - (name.equals(changed) ? 1 : 0));
  }

  /** The name, the revision, how many inputs it covers, and a hash of their outputs. */
  private static String pin(String name, int revision, int inputs) {
    // Most normalizers expect plain words, which must not come from one that may change.
    List<String> values =
        INPUTS.subList(0, inputs).stream()
            .flatMap(
                input ->
                    Stream.of(
                        input,
                        input
                            .toLowerCase(Locale.ROOT)
                            .replaceAll("[ -/:-@\\[-`{-~]+", " ")
                            .strip()))
            .toList();
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    outputs(name, values).forEach(output -> hash.putString(output.toString()));
    return "%s %d %d %016x".formatted(name, revision, inputs, hash.getAsLong());
  }

  private static Stream<?> outputs(String name, List<String> values) {
    Column single = column(values, 1);
    if (Normalizers.names().contains(name)) {
      List<String> texts =
          switch (name) {
            case "extract" -> List.of("(?i)[a-z]\\.? ?(\\pN+)");
            case "date" -> List.of("yyyy-MM-dd", "yyyyMMdd", "ddMMyyyy", "d MMM yy", "MMMM d yyyy");
            default -> List.of("1", "unknown");
          };
      return rows(
          Normalizers.create(new DerivedField.Step(name, 4, texts)).applyToAll(column(values, 2)));
    }
    PreparedChunk prepared =
        new Preparer(
                JobFile.parse(
                    "{dataset: d, fields: {pooled: {from: [a, b]}, joined: {join: [a, b]}},"
                        + " blocking: [[a], [a, b]], compare: [{field: pooled, levels: [{exact: true, weight: 1}]},"
                        + " {field: joined, levels: [{exact: true, weight: 1}]}]}"))
            .prepare(
                new RecordChunk(
                    column(values.stream().map(value -> "r" + value).toList(), 1),
                    Map.of("a", single, "b", column(values.reversed(), 2)),
                    new BitSet()));
    return switch (name) {
      case Revisions.FIELDS -> Stream.of(prepared.compared()).flatMap(RevisionsTest::rows);
      case Revisions.KEYS ->
          Stream.of(
              Arrays.toString(prepared.keys().rowStarts()),
              Arrays.toString(prepared.keys().high()),
              Arrays.toString(prepared.keys().low()));
      default ->
          CONDITIONS.stream()
              .filter(condition -> condition.measure().equals(name))
              .flatMap(condition -> neighbours(condition, single));
    };
  }

  /** The outcomes of each value with the next few, which are often alike. */
  private static Stream<Long> neighbours(Condition condition, Column values) {
    Comparison comparison = new Comparison("a", List.of(new Comparison.Level(condition, 1)), 0);
    ReferenceScorer scorer = new ReferenceScorer(new ScoreModel(0, List.of(comparison)));
    Column[] fields = {values};
    return IntStream.range(0, 5 * values.rows())
        .mapToObj(i -> scorer.outcome(fields, i / 5, fields, (i / 5 + i % 5) % values.rows()));
  }

  /** A row for each value. With lists, every seventh row also has the value before it. */
  private static Column column(List<String> values, int most) {
    return Normalizer.pool(
        Column.of(
            IntStream.range(0, values.size())
                .mapToObj(i -> values.subList(i % 7 == 6 ? i + 1 - most : i, i + 1))
                .toList()));
  }

  private static Stream<List<String>> rows(Column column) {
    return IntStream.range(0, column.rows()).mapToObj(column::texts);
  }

  /** In a line, the sign ␣ stands for a space, which an editor might strip from its end. */
  private static List<String> lines(String resource) {
    try (InputStream in = RevisionsTest.class.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("# "))
          .map(line -> line.replace('␣', ' '))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

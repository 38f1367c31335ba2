package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobFileTest {
  private static final Set<String> FIELDS = Set.of("title", "author", "year", "020");
  private static final String HEAD = "dataset: d\nblocking: [[title]]\n";
  private static final String JOB =
      """
      dataset: catalog
      fields:
        title_n: {from: Title, normalize: [fold]}
        title_key: {from: title_n, normalize: [{prefix: 24}]}
        unused: {from: author}
      blocking:
        - [title_key, id]
        - [020]
      prior: -12
      threshold: 3.5
      compare:
        - field: title_n
          levels:
            - {exact: true, weight: 9}
            - {jaro_winkler: 0.95, weight: 7}
            - {token_jaccard: .5, weight: 1e-1}
            - {levenshtein: 2, weight: +3}
          else: -5
        - field: year
          levels: [{within: 0.10000000000000000001, weight: 2}]
      """;

  @Test
  void readsTheRulesForEntities() {
    assertThat(JobFile.parse(HEAD).entities()).isEqualTo(EntityRules.NONE);
    assertThat(JobFile.parse(HEAD + "entities: {one_per_source: false}").entities())
        .isEqualTo(EntityRules.NONE);
    assertThat(
            JobFile.parse(HEAD + "entities: {apart_below: -20, one_per_source: true}").entities())
        .isEqualTo(new EntityRules(-20, true));
  }

  @Test
  void readsEveryPart() {
    JobSpec job = JobFile.parse(JOB, FIELDS);
    assertThat(job.dataset()).isEqualTo("catalog");
    assertThat(job.threshold()).isEqualTo(3.5);
    assertThat(job.blocking()).containsExactly(List.of("title_key", "id"), List.of("020"));
    assertThat(job.loadedFields()).containsExactlyInAnyOrder("title", "id", "020", "year");
    assertThat(job.model())
        .isEqualTo(
            new ScoreModel(
                -12,
                List.of(
                    new Comparison(
                        "title_n",
                        List.of(
                            new Comparison.Level(new Condition.Exact(), 9),
                            new Comparison.Level(new Condition.JaroWinkler(0.95), 7),
                            new Comparison.Level(new Condition.TokenJaccard(0.5), 0.1),
                            new Comparison.Level(new Condition.Levenshtein(2), 3)),
                        -5),
                    new Comparison(
                        "year",
                        List.of(
                            new Comparison.Level(
                                new Condition.Within(new BigDecimal("0.10000000000000000001")), 2)),
                        0))));
  }

  @Test
  void acceptsAByteOrderMarkAndWindowsLineEnds() {
    assertThat(JobFile.parse(Character.toString(0xFEFF) + JOB.replace("\n", "\r\n")))
        .isEqualTo(JobFile.parse(JOB));
  }

  @Test
  void acceptsJsonAnchorsAndEmptySections() {
    JobSpec plain = JobFile.parse(HEAD);
    assertThat(JobFile.parse("{\"dataset\": \"d\", \"blocking\": [[\"title\"]]}")).isEqualTo(plain);
    assertThat(JobFile.parse(HEAD + "fields:\ncompare:\n")).isEqualTo(plain);
    List<Comparison> shared =
        JobFile.parse(
                HEAD
                    + """
        compare:
          - &first {field: title, levels: [{exact: true, weight: 1}], else: -1}
          - {<<: *first, field: author}
        """)
            .model()
            .comparisons();
    assertThat(shared.getLast())
        .isEqualTo(new Comparison("author", shared.getFirst().levels(), -1));
  }

  @Test
  void aDataSetMayLackOptionalFields() {
    String job = "dataset: d\noptional: [New Field]\nblocking: [[new_field]]";
    assertThat(JobFile.parse(job, Set.of("title")).loadedFields()).containsExactly("new_field");
  }

  @Test
  void reportsAllErrorsInLineOrder() {
    String text =
        JOB.replace("from: Title", "from: titel")
            .replace("threshold", "treshold")
            .replace("0.95", "95")
            .replace("[fold]", "[flod]")
            .replace("field: year", "field: isbn");
    assertThat(errors(text))
        .isEqualTo(
            """
        the job file has 5 mistakes:
          line 3: unknown normalizer 'flod'; did you mean 'fold'?
          line 3: the data set has no field 'titel'; did you mean 'title'?
          line 10: unknown key 'treshold' in the job; did you mean 'threshold'?
          line 15: 'jaro_winkler' must be a number from 0 to 1, but is '95'
          line 19: the data set has no field 'isbn'; choose from '020', 'author', 'id', 'title', 'title_key', 'title_n', 'unused', 'year'""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "dataset: e|'dataset' appears twice",
        "prior: .nan|'prior' must be a finite number",
        "prior: -.inf|'prior' must be a finite number",
        "prior: 1e999|'prior' must be a finite number",
        "prior: '3'|is the quoted text '3'",
        "threshold:|but is empty",
        "entities: {apart_below: low}|must be a finite number",
        "entities: {one_per_source: 1}|must be true or false",
        "entities: {apart: -20}|unknown key",
        "threshold: [1]|but is a list",
        "prior: [1|not valid YAML",
        "`\tprior: 1`|not valid YAML",
        "prior: *nowhere|not valid YAML",
        "--- {}|not valid YAML",
        "`prior: \0`|U+0000",
        "fields: {a: {from: b}, b: {from: [title, a]}}|'a' derives from itself through a cycle",
        "fields: {a: {from: a}}|no field 'a'",
        "fields: {a: {from: title}, A: {from: title}}|'A' appears twice",
        "fields: {a: {normalize: [fold]}}|needs 'from' or 'join'",
        "fields: {a: {from: title, join: [title]}}|not both",
        "fields: {a: {from: title, normalize: [missing]}}|'missing' needs values",
        "compare: [{field: title, levels: [{field: titel, exact: true, weight: 1}]}]|no field 'titel'",
        "fields: {a: {from: []}}|must not be empty",
        "fields: {a: title}|must be a mapping",
        "fields: {a: {from: title, normalize: fold}}|a list such as [fold]",
        "fields: {a: {from: title, normalize: [prefix]}}|needs a count",
        "fields: {a: {from: title, normalize: [{prefix: 0}]}}|a whole number from 1",
        "fields: {a: {from: title, normalize: [{fold: 1}]}}|takes no value",
        "fields: {a: {from: title, normalize: [{}]}}|one name with a count",
        "fields: &self {a: *self}|contains it",
        "fields: &self {<<: *self}|contains it",
        "compare: [{field: year}]|needs 'levels'",
        "compare: [{field: year, levels: []}]|must not be empty",
        "compare: [{field: year, levels: [{exact: true}]}]|needs 'weight'",
        "compare: [{field: year, levels: [{weight: 1}]}]|exactly one of",
        "compare: [{field: year, levels: [{exact: true, within: 1, weight: 1}]}]|exactly one of",
        "compare: [{field: year, levels: [{exact: false, weight: 1}]}]|must be true",
        "compare: [{field: year, levels: [{levenshtein: 1.5, weight: 1}]}]|a whole number",
        "compare: [{field: year, levels: [{levenshtein: -1, weight: 1}]}]|a whole number",
        "compare: [{field: year, levels: [{within: -1, weight: 1}]}]|at least 0",
        "compare: [{field: year, levels: [{within: 1e999999999, weight: 1}]}]|at least 0",
        "compare: [&c {field: year, levels: [{within: 1, weight: 1e308}]}, *c]|could overflow"
      })
  void namesTheErrorAndItsLine(String thirdLine, String message) {
    assertThat(errors(HEAD + thirdLine)).contains("line 3").contains(message);
  }

  @Test
  void refusesMissingAndMisshapenRules() {
    assertThat(errors("")).contains("empty");
    assertThat(errors("id,title\n1,x")).contains("must be a mapping");
    assertThat(errors("prior: 1")).contains("needs 'dataset'", "needs 'blocking'");
    assertThat(errors("dataset: d\nblocking: []")).contains("must not be empty");
    assertThat(errors("dataset: d\nblocking: [title]")).contains("a list of fields");
  }

  @Test
  void reportsAnUnknownDataSetWithTheOtherErrors() {
    assertThatThrownBy(() -> JobFile.parse(HEAD + "prior: x", _ -> Optional.empty()))
        .hasMessageContainingAll("line 1: there is no data set 'd'", "line 3");
  }

  @Test
  void outcomesMustFitInOneNumber() {
    String comparison =
        "- {field: year, levels: [{exact: true, weight: 1}, {within: 1, weight: 1}]}\n";
    assertThat(JobFile.parse(HEAD + "compare:\n" + comparison.repeat(31)).model().comparisons())
        .hasSize(31);
    assertThat(errors(HEAD + "compare:\n" + comparison.repeat(32))).contains("line 35", "2^62");
    assertThat(
            errors(
                HEAD
                    + "compare: [{field: year, levels: ["
                    + "{within: 1, weight: 1},".repeat(101)
                    + "]}]"))
        .contains("more than 100 levels");
  }

  @Test
  void refusesOversizedFiles() {
    assertThat(errors(HEAD + "#".repeat(YamlTree.MAX_CHARACTERS))).contains("longer than");
    assertThat(errors(HEAD + "prior: " + "[".repeat(100_000))).contains("line 3: nested");
    assertThat(errors("dataset: d\nblocking: [" + "[title],".repeat(251) + "]"))
        .contains("more than 250");
    for (String form :
        List.of(
            "a%d: &a%1$d [*a%d, *a%2$d, *a%2$d]\n",
            "a%d: &a%1$d {<<: [*a%d, *a%2$d, *a%2$d]}\n",
            "a%d: &a%1$d {? [*a%d, *a%2$d, *a%2$d] : 1}\n")) {
      String bomb =
          IntStream.range(1, 80)
              .mapToObj(i -> form.formatted(i, i - 1))
              .collect(Collectors.joining());
      assertThat(errors(HEAD + "a0: &a0 {x: 1}\n" + bomb + "compare: *a79")).contains("line");
    }
  }

  @Test
  void aShortYearNeedsItsCentury() {
    String job = HEAD + "fields: {day: {from: year, normalize: [{date: [%s]}]}}";

    for (String unclear : List.of("dd/MM/yyyy, dd/MM/yy", "dd/MM/yy, ddMMyy")) {
      assertThat(errors(job.formatted(unclear))).contains("dd/MM/yy from 1930");
      assertThat(JobFile.parse(job.formatted(unclear)).dateFormats("day"))
          .as("a stored job's formats")
          .hasSize(2);
    }
    String clear = job.formatted("dd/MM/yyyy, dd/MM/yy from 1930");
    assertThat(JobFile.parse(clear, FIELDS).dateFormats("day")).hasSize(2);
  }

  @Test
  void aPastedSpaceIsNamed() {
    assertThat(errors(HEAD + "threshold:\u00A01")).contains("no-break space");
    assertThat(errors(HEAD + "threshold\u2009: 1")).contains("thin space");
    assertThat(errors(HEAD + "\u200Bthreshold: 1")).contains("zero width space");
    assertThat(errors(HEAD + "treshold: 1 # a\u00A0comment")).doesNotContain("space");

    String job = HEAD + "fields: {day: {from: year, normalize: [{missing: [none,%s]}]}}";
    assertThat(errors(job.formatted("\u00A0n/a"))).contains("no-break space");
    assertThat(JobFile.parse(job.formatted("\u00A0n/a")).fields()).as("stored").hasSize(1);
    assertThat(JobFile.parse(job.formatted("'\u00A0n/a'"), FIELDS).fields()).hasSize(1);
  }

  private static String errors(String text) {
    Failure failure = catchThrowableOfType(Failure.class, () -> JobFile.parse(text, FIELDS));
    assertThat(failure).isNotNull();
    assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
    return failure.getMessage();
  }
}

package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.base.Wire;
import org.evenmatch.job.JobInputs.Input;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JobInputsTest {
  private static final String JOB =
      """
      dataset: d
      fields:
        key: {from: title, normalize: [fold, {prefix: 12}]}
        unused: {from: note, normalize: [fold]}
      blocking: [[key]]
      threshold: 3
      prior: -1
      compare:
        - field: title
          levels: [{levenshtein: 1, weight: 5}, {damerau_levenshtein: 2, weight: 4}, {levenshtein: 3, weight: 2}]
          else: -5
      entities: {apart_below: 2}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "dataset: d | dataset: e | RULES",
        "prefix: 12 | prefix: 11 | RULES",
        "[[key]] | [[key], [title]] | RULES",
        "{levenshtein: 1 | {damerau_levenshtein: 1 | RULES",
        "levenshtein: 3 | levenshtein: 4 | RULES WEIGHTS",
        "[fold, {prefix | [squeeze, {prefix | REVISIONS RULES",
        "weight: 5 | weight: 6 | WEIGHTS",
        "else: -5 | else: -6 | WEIGHTS",
        "prior: -1 | prior: -2 | WEIGHTS",
        "threshold: 3 | threshold: 4 | THRESHOLD",
        "apart_below: 2 | apart_below: 1 | ENTITY_RULES",
        "from: note | from: remark | ''"
      })
  void anEditChangesItsInputs(String text, String edited, String inputs) {
    assertThat(JOB).contains(text);
    assertThat(String.join(" ", of(JOB.replace(text, edited)).unhandledChanges(of(JOB), Set.of())))
        .isEqualTo(inputs);
  }

  @Test
  void handledInputsMayDiffer() {
    JobInputs other = of(JOB.replace("threshold: 3", "threshold: 4"));

    assertThat(other.unhandledChanges(of(JOB), Set.of(Input.THRESHOLD))).isEmpty();
    assertThat(other.nameWithout(Set.of(Input.THRESHOLD)))
        .isEqualTo(of(JOB).nameWithout(Set.of(Input.THRESHOLD)));
    assertThat(other.nameWithout(Set.of(Input.WEIGHTS)))
        .isNotEqualTo(of(JOB).nameWithout(Set.of(Input.WEIGHTS)));
  }

  @Test
  void anInputOfAnotherReleaseHasNoHandler() {
    SortedMap<String, String> more = new TreeMap<>(of(JOB).digests());
    more.put("LOCALE", "00");
    JobInputs stored = Wire.decode(Wire.encode(new JobInputs(more)), JobInputs.class);

    assertThat(of(JOB).unhandledChanges(stored, Set.of(Input.values()))).containsExactly("LOCALE");
    assertThat(stored.unhandledChanges(of(JOB), Set.of(Input.values()))).containsExactly("LOCALE");
  }

  private static JobInputs of(String yaml) {
    return JobInputs.of(JobFile.parse(yaml));
  }
}

package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PlaceholdersTest {
  private static final String JOB =
      """
      dataset: d
      fields:
        email: {from: email, normalize: [lower, {missing: [n/a]}]}
        domain: {from: email, normalize: [{extract: '@(.*)'}, {missing: [example.org]}]}
        folded: {from: [city, town], normalize: [fold]}
        place: {from: folded, normalize: [{missing: [unknown]}]}
        year: {from: born, normalize: [year, {missing: ['1900']}]}
      blocking: [[email], [domain], [place], [year]]
      threshold: 1
      compare: [{field: email, levels: [{exact: true, weight: 5}]}]
      """;

  private final Placeholders placeholders =
      new Placeholders(Placeholders.rules(JobFile.parse(JOB)));

  @Test
  void aValueIsOneIfAMissingStepDropsItInAnySpelling() {
    assertThat(placeholders.areAll("email", List.of("N/A"))).isTrue();
    assertThat(placeholders.areAll("town", List.of("Unknown.", "unknown"))).isTrue();
    assertThat(placeholders.areAll("born", List.of("1900-01-01"))).isTrue();
  }

  @Test
  void aDroppedPartAnUnreadValueAndAListWithARealValueAreNone() {
    assertThat(placeholders.areAll("email", List.of("ada@example.org"))).isFalse();
    assertThat(placeholders.areAll("born", List.of("in spring"))).isFalse();
    assertThat(placeholders.areAll("city", List.of("unknown", "Dover"))).isFalse();
    assertThat(placeholders.areAll("folded", List.of("unknown"))).isFalse();
  }
}

package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentifiersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "v.1 0306406152|9780306406157",
        "v. 2 9780198526636|9780198526636",
        "ISBN10: 080442957X|9780804429573",
        "9722103261 12.50|9789722103268",
        "9780306406157xyz|9780306406157",
        "0 306 40615 2; 0 19 852663 6|9780306406157 9780198526636",
        "978\u20110\u2011306\u201140615\u20117|9780306406157",
        "978\u20130\u2013306\u201340615\u20137 (pbk.)|9780306406157",
        "978\u00A00\u00A0306\u00A040615\u00A07|9780306406157",
        "\uFF10306406152|9780306406157"
      })
  void everyValidIsbnOfAValueIsFound(String value, String isbns) {
    assertThat(Identifiers.isbns(value).stream().filter(isbn -> !isbn.isEmpty()).distinct())
        .containsExactly(isbns.split(" ", -1));
  }

  @Test
  void otherNumbersTakeTypographicDashesToo() {
    assertThat(Identifiers.issn("0378\u20135955")).isEqualTo("03785955");
    assertThat(Identifiers.lccn("85\u20112")).isEqualTo("85000002");
  }
}

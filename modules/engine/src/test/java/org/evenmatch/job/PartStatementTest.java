package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

class PartStatementTest {
  private static final List<String> PIECES =
      List.of(
          "v.|vol|no|T|H|2|02|1990|2a|2nd|I|XL|L|A|one|twenty|first|Suppl.|index|and|to|N.F.|Theory|\u7B2C|\uD840\uDC00|-|/|,|.| | | | "
              .split("\\|"));

  @Test
  void anyStatementHasFewAndShortReadings() {
    Normalizer readings = PartStatement.normalizer(false);
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      String statement =
          random
              .ints(i % 1000 == 0 ? 100_000 : random.nextInt(12), 0, PIECES.size())
              .mapToObj(PIECES::get)
              .collect(Collectors.joining());

      assertThat(
              readings.applyToAll(Normalizer.pool(Column.of(List.of(List.of(statement))))).texts(0))
          .hasSizeLessThanOrEqualTo(81)
          .allMatch(reading -> reading.length() < 2000 && !reading.contains("  "));
    }
  }
}

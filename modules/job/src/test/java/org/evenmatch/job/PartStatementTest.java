package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartStatementTest {
  private static final List<String> CAPTIONS = List.of("vol. ", "Heft ", "ser. ", "", "book ");
  private static final List<String> PIECES =
      List.of(
          "v.|vol|no|T|H|2|02|1990|2a|2nd|I|XL|L|A|one|twenty|first|Suppl.|index|and|to|N.F.|Theory|\u7B2C|\uD840\uDC00|-|/|,|.| | | | "
              .split("\\|"));
  private static final int USUAL = 3;
  private static final int VAGUE = 4;
  private static final int STEPS = 3;

  private record Statement(List<Set<Integer>> kinds, List<Set<String>> readings) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyStatementHasFewAndShortReadings(boolean kinds) {
    Normalizer readings = PartStatement.normalizer(kinds);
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

  @Test
  void statementsAgreeIfEachNumberMayCountTheSame() {
    List<Statement> all = new ArrayList<>();
    for (int code = 0; code < Math.powExact(CAPTIONS.size(), STEPS); code++) {
      int[] captions = {code % 5, code / 5 % 5, code / 25};
      all.add(statement(captions, "%s1, %s2, %s3, Theory"));
      all.add(statement(captions, "Theory, %s1, %s2, %s3"));
    }

    for (Statement one : all) {
      assertThat(one.readings).hasSizeLessThan(6);
      for (Statement other : all) {
        boolean expected =
            IntStream.range(0, STEPS)
                .noneMatch(at -> Collections.disjoint(one.kinds.get(at), other.kinds.get(at)));
        assertThat(liesIn(one, other) || liesIn(other, one))
            .as("%s and %s", one, other)
            .isEqualTo(expected);
      }
    }
  }

  private static boolean liesIn(Statement one, Statement other) {
    return one.readings.stream()
        .anyMatch(words -> other.readings.stream().anyMatch(more -> more.containsAll(words)));
  }

  private static Statement statement(int[] captions, String form) {
    List<Set<Integer>> kinds = new ArrayList<>();
    for (int at = 0; at < STEPS; at++) {
      kinds.add(new HashSet<>(captions[at] < USUAL ? Set.of(captions[at]) : Set.of(0, 1, 2)));
      if (captions[at] == VAGUE && at + 1 < STEPS) {
        kinds.getLast().remove(captions[at + 1]);
      }
    }
    String text = form.formatted(IntStream.of(captions).mapToObj(CAPTIONS::get).toArray());
    Column readings = PartStatement.normalizer(true).applyToAll(Column.of(List.of(List.of(text))));
    return new Statement(
        kinds, readings.texts(0).stream().map(value -> Set.of(value.split(" "))).toList());
  }
}

package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigitFilterTest {
  private static final List<String> PIECES =
      List.of(
          "0306406152",
          "978-0-306-40615-7",
          "306406152",
          "0 306 40615 2",
          "080442957X",
          "9780804429573",
          "0378-5955",
          "03785955",
          "(OCoLC)",
          "ocm",
          "08712629",
          "8,712,629",
          "8.712629E6",
          "8712629.0",
          "85-2",
          "85000002",
          "2001-1114",
          "2001001114",
          "sn ",
          "ISBN-13 ",
          " (pbk. : v. 2)",
          "８７１２６２９",
          "; ",
          " ",
          "-",
          "0",
          "x",
          "&",
          "'");

  @ParameterizedTest
  @ValueSource(strings = {"isbn", "issn", "oclc", "lccn"})
  void itRulesOutMostRowsAndNoneThatMatches(String field) {
    SplittableRandom random = new SplittableRandom(1);
    Supplier<String> text =
        () ->
            random
                .ints(1 + random.nextInt(3), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    ColumnBuilder builder = new ColumnBuilder();
    for (int row = 0; row < 400; row++) {
      Stream.generate(text).limit(random.nextInt(3)).forEach(builder::add);
      builder.endRow();
    }
    Column column = builder.build();
    int matches = 0;
    int ruledOut = 0;
    for (String typed :
        Stream.generate(text).filter(each -> each.matches(".*[0-9].*")).limit(200).toList()) {
      WordQuery query = WordQuery.of(field, typed);
      DigitFilter filter = DigitFilter.of(field, query);
      IntPredicate plain = query.spelling(field, List.of(column));
      for (int row = 0; filter != null && row < column.rows(); row++) {
        if (plain.test(row)) {
          matches++;
          assertThat(filter.mayMatch(column, row)).as("%s in row %d", typed, row).isTrue();
        } else if (!filter.mayMatch(column, row)) {
          ruledOut++;
        }
      }
    }
    assertThat(matches).isGreaterThan(300);
    assertThat(ruledOut).isGreaterThan(200 * 400 / 2);
  }
}

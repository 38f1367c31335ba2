package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Isolated("changes the default locale")
class TextNormalizersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          lower;                          ` Brontë,  STRAßE ΟΔΌΣ ﬁ`; ` brontë,  strasse οδόσ fi`
          sort_words;                     ` b\u00a0a  B a`;          B a a b
          sort_words;                     😀 ﬁ;                      ﬁ 😀
          metaphone;                      smith;                     SM0|XMT
          metaphone;                      knight;                    NT
          metaphone;                      nikolaj;                   NKLJ|NKL
          {date: [yyyyMMdd OOOO, yyyyMMdd O]}; 19700102 GMT+1;       1
          metaphone;                      иван 12;                   ``
          {extract: '[0-9]+'};            no. 12 or 34;              12
          {extract: '@(.+)[.](.+)'};      é😀@é😀.org;               é😀
          {extract: 'a|(b)'};             ab;                        ``
          {extract: x};                   ab;                        ``
          {replace: {bob: robert, ltd: ""}}; bob  ltd bobby bob,;    robert bobby bob,
          {replace: {a: b, b: c d, 01: 1}};  a b 01;                 b c d 1
          {replace: {ltd: null}};         ltd;                       ``
          {date: [yyyy-MM-dd, yyyyMMdd]}; ` 1970-01-02 `;            1
          {date: [yyyy-MM-dd, yyyyMMdd]}; 19691231;                  -1
          {date: [yyyy-MM-dd]};           1970-02-29;                ``
          {date: [yyyy-MM-dd]};           1970-01-02x;               ``
          {date: [M/d/yyyy, d/M/yyyy]};   2/1/1970;                  31
          {date: [M/d/yyyy, d/M/yyyy]};   13/01/1970;                12
          {date: d MMMM uuuu};            1 FEBRUARY 1970;           31
          {date: dd.MM.yy};               01.01.70;                  36525
          {date: dd.MM.yy from 1930};     01.01.70;                  0
          {date: d/M/y};                  2/1/70;                    ``
          {date: d/M/y};                  2/1/1970;                  1
          {date: uMMdd};                  19700102;                  1
          {date: uMMdd};                  701012;                    ``
          {date: d/M/y G};                1/1/1 AD;                  -719162
          {date: d/M/pppyy};              1/1/ 00;                   10957
          {date: d/M/y from 1930};        2/1/70;                    1
          {date: d/M/y from 1930};        2/1/1970;                  1
          {date: d/M/y from 1930};        1/1/2070;                  36525
          {date: yMMdd from 1930};        700102;                    1
          {date: yMMdd from 1930};        19700102;                  1
          {date: ddMMu from 1930};        020170;                    1
          {date: yyMMdd from 1930};       290101;                    21550
          {date: EEE ddMMyy from 1930};   Thu 010170;                0
          {date: "yyyy-MM-dd'T'HH:mmXXX"}; 1970-01-01T23:30-11:00;   0
          """)
  void givesItsValues(String normalizer, String input, String expected) {
    assertThat(String.join("|", values(normalizer, input))).isEqualTo(expected);
  }

  @Test
  void theMachinesLocaleAndZoneChangeNothing() {
    Locale locale = Locale.getDefault();
    TimeZone zone = TimeZone.getDefault();
    try {
      Locale.setDefault(Locale.forLanguageTag("tr-TR-u-ca-buddhist-nu-arab"));
      TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Kiritimati"));
      assertThat(values("lower", "IRIS")).containsExactly("iris");
      assertThat(values("metaphone", "iris")).containsExactly("ARS");
      assertThat(values("{date: d MMMM yyyy}", "1 APRIL 1970")).containsExactly("90");
    } finally {
      Locale.setDefault(locale);
      TimeZone.setDefault(zone);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          extract;                     needs one pattern
          {extract: [0-9]};            in single quotes
          {extract: '(a'};             missing closing )
          {extract: '(a)\\1'};         is not valid in RE2
          {extract: '(a{100}){100}'};  too large
          {extract: '((a{1000}){1000}){1000}'}; too large
          {replace: [bob, robert]};    needs words and their replacements
          {replace: {}};               needs words and their replacements
          {replace: {new york: ny}};   'new york' has a space
          {replace: {a: [b]}};         must be a text
          {replace: {a: b, a: c}};     appears twice
          date;                        as in {date: [yyyy-MM-dd]}
          {date: []};                  must not be empty
          {date: yyyy-MM};             needs a year as yyyy
          {date: YYYY-MM-dd};          needs a year as yyyy
          {date: yyyy-mm-dd};          needs a year as yyyy
          {date: yyyy-MM-DD};          needs a year as yyyy
          {date: '%Y-%m-%d'};          needs a year as yyyy
          {date: yyyy-MM-dd hh:mm};    needs its time as in HH:mm:ss
          {date: yyyy-MM-dd HH:MM};    needs its time as in HH:mm:ss
          {date: yyyyMMddHHMMss};      needs its time as in HH:mm:ss
          {date: yyyy-MM-ddTHH};       Unknown pattern letter: T
          {lower: true};               takes no value
          """)
  void refusesBadArguments(String normalizer, String message) {
    assertThatThrownBy(() -> job(normalizer, "fold"))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll("line 3", message);
  }

  @Test
  void takesLongWordListsUpToALimit() {
    String words =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "w" + i + ": " + i)
            .collect(Collectors.joining(","));
    String first = "&words {replace: {" + words + "}}";

    assertThat(values(first, "w9999 w0")).containsExactly("9999 0");
    assertThatThrownBy(() -> job(first + ", *words".repeat(5), "fold"))
        .hasMessageContaining("more than 50000 words");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          {extract: a};                 {extract: b};                 ab
          {replace: {a: b}};            {replace: {b: a}};            a b
          {replace: {a: 'b, c, d'}};    {replace: {a: b, c: d}};      a
          {date: [M/d/yyyy, d/M/yyyy]}; {date: [d/M/yyyy, M/d/yyyy]}; 1/2/2000
          """)
  void otherArgumentsGiveAnotherFieldAndAnotherFamily(String one, String other, String input) {
    PreparedChunk both = prepare(job(one, other), input);

    assertThat(both.field("one").texts(0)).isEqualTo(values(one, input));
    assertThat(both.field("other").texts(0))
        .isEqualTo(values(other, input))
        .isNotEqualTo(values(one, input));
    assertThat(JobInputs.of(job(one, one))).isNotEqualTo(JobInputs.of(job(other, one)));
  }

  @Test
  void theOrderOfAWordListDoesNotChangeTheFamily() {
    assertThat(JobInputs.of(job("{replace: {a: b, c: d}}", "fold")))
        .isEqualTo(JobInputs.of(job("{replace: {c: d, a: b}}", "fold")));
  }

  private static List<String> values(String normalizer, String input) {
    return prepare(job(normalizer, "fold"), input).field("one").texts(0);
  }

  private static JobSpec job(String one, String other) {
    return JobFile.parse(
        """
        dataset: d
        fields:
          one: {from: a, normalize: [%s]}
          other: {from: a, normalize: [%s]}
        blocking: [[one], [other]]
        """
            .formatted(one, other));
  }

  private static PreparedChunk prepare(JobSpec job, String input) {
    return new Preparer(job)
        .prepare(
            new RecordChunk(
                Column.of(List.of(List.of("r"))),
                Map.of("a", Column.of(List.of(List.of(input)))),
                new BitSet()));
  }
}

package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SruSearchTest {
  private final FakeCatalogue catalogue = new FakeCatalogue();
  private final Sru sru = new Sru(catalogue, "d");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dc.title = "a \\"b\\"\\?"               | title=a "b"?
          TITLE any "a & b"                       | title=a, title=b, or
          title=a OR title=b and bath.isbn==0-1   | title=a, title=b, or, isbn=0-1, and
          title=a not (title=b or rec.id="x y")   | title=a, title=b, entity_id=x y, or, not
          and                                     | title=and, names=and, or
          "a b"                                   | title=a, names=a, or, title=b, names=b, or, and
          dc.creator cql.all "a b"                | names=a b
          """)
  void aQueryBecomesTermsAndOperators(String query, String postfix) {
    assertThat(String.join(", ", Cql.parse(query))).isEqualTo(postfix);
  }

  @ParameterizedTest
  @CsvSource({
    "query=(a, 10",
    "query=a b, 10",
    "query=title=, 10",
    "query=%22a, 10",
    "query=notes=a, 16",
    "query=title<a, 19",
    "query=title adj %22a b%22, 19",
    "query=title adj dog-bites, 19",
    "query=title=/stem a, 20",
    "query=title=%22%22, 27",
    "query=a*, 28",
    "query=a prox b, 39",
    "query=a and/x b, 46",
    "query=a sortBy title, 80",
    "query=a&startRecord=0, 6",
    "query=a&startRecord=2, 61",
    "query=a&recordSchema=mods, 66",
    "query=a&version=1.2&recordPacking=json, 71",
    "query=a&version=3, 5",
    "query=a&colour=red, 8",
    "operation=searchRetrieve, 7",
    "operation=scan, 4"
  })
  void aRequestGetsItsDiagnostic(String query, int number) {
    assertThat(XmlAnswer.of(sru, query).text("uri")).isEqualTo("info:srw/diagnostic/1/" + number);
  }

  @Test
  void anyWhiteSpacePartsTheWordsOfATerm() {
    XmlAnswer.of(sru, "query=" + URLEncoder.encode("title any \"こころ\u3000雪国\"", UTF_8));
    assertThat(catalogue.lastQuery).containsExactly("title=こころ", "title=雪国", "or");
  }

  @Test
  void largeQueriesAreRefusedBeforeTheClusterIsAsked() {
    Map.of(
            "(".repeat(900) + "a" + ")".repeat(900),
            13,
            "a or ".repeat(300) + "a",
            38,
            "a".repeat(2001),
            12)
        .forEach(
            (query, number) ->
                assertThat(XmlAnswer.of(sru, "query=" + query).text("uri")).endsWith("/" + number));
    assertThat(catalogue.lastQuery).isEmpty();
  }

  @Test
  void anyTextGivesADiagnosticOrASoundQuery() {
    List<String> pieces =
        List.of(
            "(",
            ")",
            "\"",
            "\\",
            " ",
            " ",
            " and ",
            " or ",
            " not ",
            " any ",
            "=",
            "==",
            "<",
            ">",
            "/",
            "*",
            "a",
            "b c",
            "title",
            "rec.id",
            "0123456789",
            "é",
            "\0",
            "\uFFFF",
            "&");
    SplittableRandom random = new SplittableRandom(1);
    int sound = 0;
    for (int round = 0; round < 3_000; round++) {
      String query =
          random
              .ints(1 + random.nextInt(7), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      if (XmlAnswer.of(sru, "query=" + URLEncoder.encode(query, UTF_8))
          .all("diagnostic")
          .isEmpty()) {
        sound++;
        int operands = 0;
        for (String word : catalogue.lastQuery) {
          operands += word.contains("=") ? 1 : -1;
          assertThat(operands).as(query).isPositive();
        }
        assertThat(operands).as(query).isOne();
      }
    }
    assertThat(sound).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource({
    "1.2, recordPacking, http://www.loc.gov/zing/srw/",
    "2.0, recordXMLEscaping, http://docs.oasis-open.org/ns/search-ws/sruResponse"
  })
  void resultsComeInPagesAsXmlOrAsText(String version, String escaping, String namespace) {
    String title = "é<&>".repeat(9_000);
    IntStream.range(0, 5).forEach(id -> catalogue.publish("e1-" + id, title));
    String query = "query=a&maximumRecords=2&version=" + version;

    XmlAnswer second = XmlAnswer.of(sru, query + "&startRecord=3");
    XmlAnswer last = XmlAnswer.of(sru, query + "&startRecord=5&" + escaping + "=string");

    assertThat(second.root().getNamespaceURI()).isEqualTo(namespace);
    assertThat(second.text("numberOfRecords")).isEqualTo("5");
    assertThat(second.texts("recordPosition")).containsExactly("3", "4");
    assertThat(second.text("nextRecordPosition")).isEqualTo("5");
    assertThat(second.texts("subfield")).containsExactly(title, title);
    assertThat(last.all("nextRecordPosition")).isEmpty();
    assertThat(XmlAnswer.parse(last.text("recordData").getBytes(UTF_8)).text("subfield"))
        .isEqualTo(title);
    assertThat(XmlAnswer.of(sru, "version=" + version).texts("name"))
        .contains("id", "title", "isbn");
  }

  @Test
  void anEnvelopeGivesParametersUnlessItHasADoctype() {
    String envelope =
        "<Envelope><Body><searchRetrieveRequest><query>a &amp; b</query></searchRetrieveRequest></Body></Envelope>";

    assertThat(Soap.parameters(envelope.getBytes(UTF_8)))
        .isEqualTo(Map.of("operation", List.of("searchRetrieve"), "query", List.of("a & b")));
    assertThat(Soap.parameters(("<!DOCTYPE a [<!ENTITY b 'c'>]>" + envelope).getBytes(UTF_8)))
        .isNull();
  }
}

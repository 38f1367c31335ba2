package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Element;

class OaiPmhTest {
  private static final String LIST = "verb=ListRecords&metadataPrefix=marc21";

  private final FakeCatalogue catalogue = new FakeCatalogue();

  private OaiPmh server(int pageSize) {
    return new OaiPmh(catalogue, "d", "a@example.org", pageSize);
  }

  /** It goes on from the date of its last page, which is the hardest case. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aHarvestEndsWithTheLatestRecordsOnAnyServerAndThroughThousandsOfPublications(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Runnable change =
        () ->
            catalogue.publish(
                "e1-" + random.nextInt(900),
                random.nextInt(5) == 0
                    ? null
                    : "Title " + "é&".repeat(random.nextInt(300)) + random.nextInt());
    IntStream.range(0, 900).forEach(_ -> change.run());
    catalogue.mostRead = seed == 1 ? Integer.MAX_VALUE : 11 * seed;
    List<OaiPmh> servers = Arrays.asList(server(7), server(20));
    Map<String, String> copy = new HashMap<>();
    String from = "";
    for (int list = 0; list < 4; list++) {
      Set<String> seen = new HashSet<>();
      String query = LIST + from;
      for (String token = "first";
          !token.isEmpty();
          query = "verb=ListRecords&resumptionToken=" + token) {
        int which = random.nextInt(8) / 7;
        if (random.nextInt(20) == 0) {
          servers.set(which, server(1 + random.nextInt(20))).close();
        }
        XmlAnswer page = XmlAnswer.of(servers.get(which), query);
        assertThat(page.all("header")).isNotEmpty();
        for (XmlAnswer header : page.all("header")) {
          String id = header.text("identifier").substring("oai:d:".length());
          XmlAnswer record = new XmlAnswer((Element) header.root().getParentNode());
          assertThat(seen.add(id)).isTrue();
          assertThat(record.all("metadata").isEmpty())
              .isEqualTo(header.root().hasAttribute("status"));
          copy.compute(
              id, (_, _) -> record.all("metadata").isEmpty() ? null : record.text("subfield"));
        }
        token = page.text("resumptionToken");
        from = "&from=" + page.text("responseDate");
        IntStream.range(0, list < 3 ? 15 : 0).forEach(_ -> change.run());
      }
    }
    servers.forEach(OaiPmh::close);

    assertThat(copy).isEqualTo(catalogue.titles());
  }

  @ParameterizedTest
  @CsvSource({
    "'', badVerb",
    "verb=Identify&verb=Identify, badVerb",
    "verb=identify, badVerb",
    "verb=Identify&x=1, badArgument",
    "verb=ListRecords, badArgument",
    "verb=GetRecord&metadataPrefix=marc21, badArgument",
    "verb=GetRecord&metadataPrefix=marc21&identifier=a%22b, badArgument",
    "verb=GetRecord&metadataPrefix=marc21&identifier=oai:d:e9-9, idDoesNotExist",
    "verb=ListMetadataFormats&identifier=oai:other:e1-1, idDoesNotExist",
    "verb=GetRecord&metadataPrefix=mods&identifier=oai:d:e1-1, cannotDisseminateFormat",
    "verb=ListSets&resumptionToken=x, badResumptionToken",
    "verb=ListRecords&resumptionToken=%00%3C, badResumptionToken",
    "LIST&resumptionToken=x, badArgument",
    "LIST&metadataPrefix=marc21, badArgument",
    "LIST&set=a b, badArgument",
    "LIST&set=a, ''",
    "LIST&set=~61, noRecordsMatch",
    "LIST&set=a~, noRecordsMatch",
    "LIST&set=~FF:a, noRecordsMatch",
    "LIST&from=2023-02-30, badArgument",
    "LIST&from=2023-11-14T24:00:00Z, badArgument",
    "LIST&from=2023-11-14&until=2023-11-15T00:00:00Z, badArgument",
    "LIST&from=2023-11-15&until=2023-11-14, badArgument",
    "LIST&until=2023-11-13, noRecordsMatch",
    "LIST&from=2023-11-14T22:13:21Z, noRecordsMatch",
    "LIST&from=1900-01-01&until=2023-11-14, ''",
    "LIST&from=2023-11-14T22:13:20Z&until=2023-11-14T22:13:20Z, ''"
  })
  void aRequestGetsTheProtocolsError(String query, String code) {
    catalogue.publish("e1-1", "One");

    XmlAnswer answer = XmlAnswer.of(server(5), query.replace("LIST", LIST));

    assertThat(answer.attribute("error", "code")).isEqualTo(code);
    assertThat(answer.attribute("request", "verb").isEmpty())
        .isEqualTo(code.matches("badVerb|badArgument"));
  }

  @Test
  void anImportedIdOfAnyTextLeadsBackToItsRecord() {
    catalogue.publish("a b+%41<é>#", "Odd & long /");
    String identifier =
        XmlAnswer.of(server(5), "verb=ListIdentifiers&metadataPrefix=oai_dc").text("identifier");

    XmlAnswer answer =
        XmlAnswer.of(
            server(5),
            "verb=GetRecord&metadataPrefix=oai_dc&identifier="
                + URLEncoder.encode(identifier, UTF_8));

    assertThat(identifier).isEqualTo("oai:d:a%20b+%2541%3C%C3%A9%3E%23");
    assertThat(answer.texts("title")).containsExactly("Odd & long");
    assertThat(answer.texts("type")).containsExactly("Text");
  }

  @Test
  void aSourceOfAnyNameIsASetThatCanBeHarvested() {
    catalogue.source = "Musée (main) ~41%+";
    catalogue.publish("e1-1", "One");
    catalogue.publish("e1-2", null);
    XmlAnswer sets = XmlAnswer.of(server(1), "verb=ListSets");
    String set = sets.text("setSpec");

    XmlAnswer first = XmlAnswer.of(server(1), LIST + "&set=" + set);
    XmlAnswer second =
        XmlAnswer.of(
            server(1), "verb=ListRecords&resumptionToken=" + first.text("resumptionToken"));

    assertThat(set).isEqualTo("Mus~C3~A9e~20(main)~20~7E41~25~2B");
    assertThat(sets.text("setName")).isEqualTo(catalogue.source);
    assertThat(List.of(first.text("setSpec"), second.text("setSpec"))).containsOnly(set);
  }

  @Test
  void aTokenThatIsCutOrChangedOrOfAnotherDataSetIsRefused() {
    ListPosition position =
        new ListPosition(new ListPosition.Harvest("marc21", "a", -5, Long.MAX_VALUE, 7, 8), 9, -10);
    String token = position.token("d");

    assertThat(ListPosition.parse(token, "d")).contains(position);
    assertThat(ListPosition.parse(token, "e")).isEmpty();
    for (int at = 0; at < token.length(); at++) {
      assertThat(ListPosition.parse(token.substring(0, at), "d")).isEmpty();
      String changed =
          token.substring(0, at) + (token.charAt(at) == 'A' ? 'B' : 'A') + token.substring(at + 1);
      assertThat(ListPosition.parse(changed, "d")).isEmpty();
    }
  }
}

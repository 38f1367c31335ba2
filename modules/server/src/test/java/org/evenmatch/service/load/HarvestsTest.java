package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.service.load.BatchCountsTest.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OAI-PMH harvests. Page n of three holds the record n. */
class HarvestsTest extends DatasetsFixture {
  private static final ReadOptions OPTIONS =
      ReadOptions.DEFAULT.withSource("s").withOaiPrefix("oai:x.org:1");

  @ParameterizedTest
  @ValueSource(strings = {"tokens", "cursor", "size"})
  void aHarvestThatLacksAPageRemovesNothing(String evidence) throws IOException {
    load("s", false, rows(0, 4));
    assertThatThrownBy(() -> replace(evidence, 0, 1)).hasMessageContaining("harvest broke off");
    assertHolds(replace(evidence, 0, 2), 2, "is missing");
    assertHolds(replace(evidence, 1, 2), 2, "is missing");
    assertThat(current()).hasSize(4);
    load("s", false, rows(0, 4));
    assertThat(replace(evidence, 0, 1, 2).removed()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tokens", "cursor", "size"})
  void ofTwoListsEachMustBeWhole(String evidence) throws IOException {
    load("s", false, rows(0, 4));
    assertHolds(replace(evidence, 0, 1, 2, 0, 2), 1, "is missing");
    assertThat(replace(evidence, 0, 1, 2, 0, 1, 2).removed()).isOne();
  }

  @Test
  void aChainOfTokensHoldsInAnyOrderButNotAgainstTheServersCount() throws IOException {
    load("s", false, rows(0, 4));
    assertThat(replace("tokens", 2, 0, 1).removed()).isOne();
    load("s", false, rows(0, 4));
    assertHolds(replace("tokens estimate", 2, 0, 1), 1, "the server counts 9");
  }

  @Test
  void pagesAgainstTheirTokensAreRefusedIfTheirOrderDecidesARecord() throws IOException {
    String first = page("tokens", 0);
    String again = page("tokens", 1).replace("x.org:11", "x.org:10");
    String deletion = again.replace("<header>", "<header status='deleted'>");
    for (String later : new String[] {again, deletion}) {
      assertThatThrownBy(() -> harvest(null, later, first))
          .hasMessageContaining("in the order of the harvest");
    }
    assertThat(harvest(null, first, deletion).live()).isZero();
  }

  @Test
  void theFirstPageOfAnotherSetDoesNotEndAListThatBrokeOff() throws IOException {
    load("s", false, rows(0, 4));
    String first = page("none", 0).replace("<request ", "<request set='a'");
    String last = page("none", 2);
    String otherSet = last.replace("<request ", "<request set='b'");
    String emptySet = "<OAI-PMH><request set='b'/><error code='noRecordsMatch'/></OAI-PMH>";
    for (String other : new String[] {otherSet, emptySet}) {
      assertHolds(
          harvest(Replacement.DEFAULT, first, other),
          other.equals(otherSet) ? 2 : 3,
          "next page is missing");
      load("s", false, rows(0, 4));
    }
    String sameSet = last.replace("<request ", "<request set='a'");
    assertThat(harvest(Replacement.DEFAULT, first, sameSet, otherSet).removed()).isEqualTo(2);
  }

  @Test
  void aHarvestThatCannotBeShownWholeRemovesNothing() throws IOException {
    load("s", false, rows(0, 3));
    var pages = List.of(file("1.xml", page("none", 0)), file("3.xml", page("none", 2)));
    assertHolds(
        datasets.load("d", caller("x"), OPTIONS, Replacement.DEFAULT, pages.iterator(), null),
        1,
        "before 3.xml");
  }

  @Test
  void aServerMayCountItsCursorFromOne() throws IOException {
    load("s", false, rows(0, 4));
    String[] pages = new String[3];
    Arrays.setAll(
        pages,
        n ->
            page("cursor", n)
                .replace("cursor='" + n, "cursor='" + (1 + 2 * n))
                .replaceFirst("(?s)<record>.*</record>", "$0$0"));
    assertHolds(harvest(Replacement.DEFAULT, pages[0], pages[2]), 2, "is missing");
    load("s", false, rows(0, 4));
    assertThat(harvest(Replacement.DEFAULT, pages).removed()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "recordPosition", "nextRecordPosition"})
  void anSruSearchThatLacksAPageRemovesNothing(String leftOut) throws IOException {
    load("s", false, rows(0, 4));
    String[] pages = new String[3];
    Arrays.setAll(pages, n -> sruPage(n).replaceAll("<" + leftOut + ">.*?>", ""));
    for (int lacking = 0; lacking < pages.length; lacking++) {
      List<String> others = new ArrayList<>(List.of(pages));
      others.remove(lacking);
      try {
        assertHolds(search(others.toArray(String[]::new)), 2, "harvest");
      } catch (Failure failure) {
        assertThat(failure).hasMessageContaining("harvest broke off");
      }
      load("s", false, rows(0, 4));
    }
    String fault = "<diagnostics><diagnostic><message>Busy</message></diagnostic></diagnostics>";
    assertHolds(
        search(pages[0], pages[1], pages[2].replace("</records>", "</records>" + fault)),
        1,
        "Busy");
    assertThat(search(pages).removed()).isOne();
  }

  @Test
  void neitherChangesNorNothingIsAWholeHolding() throws IOException {
    load("s", false, rows(0, 3));
    String changes = page("none", 2).replace("<request ", "<request from='2027-01-08'");
    assertHolds(harvest(Replacement.DEFAULT, changes), 2, "only the changes");
    assertHolds(
        harvest(Replacement.DEFAULT, "<OAI-PMH><error code='noRecordsMatch'/></OAI-PMH>"),
        3,
        "without any record");
    assertThatThrownBy(() -> harvest(Replacement.DEFAULT)).hasMessageContaining("has no file");
  }

  private static String sruPage(int number) {
    return """
      <searchRetrieveResponse xmlns='http://www.loc.gov/zing/srw/'><numberOfRecords>3</numberOfRecords>
      <records><record><recordData><record xmlns='http://www.loc.gov/MARC21/slim'>
      <leader>00000nam a2200000 a 4500</leader><controlfield tag='001'>%d</controlfield></record>
      </recordData><recordPosition>%d</recordPosition></record></records>
      <nextRecordPosition>%d</nextRecordPosition></searchRetrieveResponse>"""
        .formatted(number, number + 1, number + 2);
  }

  private BatchReceipt search(String... pages) throws IOException {
    return datasets.load(
        "d",
        caller("k" + keys++),
        ReadOptions.DEFAULT.withSource("s"),
        Replacement.DEFAULT,
        files("a.xml", pages),
        null);
  }

  @Test
  void aPageAloneAddsItsRecords() throws IOException {
    assertThat(harvest(null, page("tokens", 1)).live()).isOne();
  }

  @Test
  void anErrorIsNamedUnlessItIsANightWithoutChanges() throws IOException {
    String error = "<OAI-PMH><request/><error code='%s'>It has expired.</error></OAI-PMH>";
    assertThatThrownBy(
            () -> harvest(null, page("tokens", 0), error.formatted("badResumptionToken")))
        .hasMessageContainingAll("badResumptionToken", "It has expired.");
    assertThat(harvest(null, error.formatted("noRecordsMatch")).records()).isZero();
    assertThat(
            harvest(
                    Replacement.DEFAULT,
                    page("size", 0).replace("3", "1"),
                    error.formatted("noRecordsMatch"))
                .live())
        .isOne();
  }

  @Test
  void aDeletionRemovesWhatFollowsThePrefix() throws IOException {
    load("s", false, "42,v\n142,v\nsn 8+é,v\n");
    String deletion =
        "<OAI-PMH><record><header status='deleted'><identifier>%s</identifier></header></record></OAI-PMH>";
    harvest(
        null, deletion.formatted("oai:x.org:142"), deletion.formatted("oai:x.org:1sn%208+%C3%A9"));
    assertThat(current()).containsOnlyKeys("s:142");
    for (String other :
        new String[] {"oai:x.org:2142", "oai:x.org:1", "oai:x.org:1%E9", "oai:x.org:1%"}) {
      assertThatThrownBy(() -> harvest(null, deletion.formatted(other)))
          .hasMessageContaining(other);
    }
  }

  /** The record 3 has slipped when one was deleted, and the new record 2 fills the count. */
  @ParameterizedTest
  @ValueSource(strings = {"2026-05-02T10:00:30Z", "2026-05-02"})
  void aListThatChangedBetweenItsPagesRemovesNothing(String changed) throws IOException {
    load("s", false, rows(0, 4));
    String old = "2026-04-01";
    assertHolds(
        harvest(Replacement.DEFAULT, dated(0, old), dated(1, old), dated(2, changed)),
        1,
        "may have slipped");
    load("s", false, rows(0, 4));
    assertThat(
            harvest(Replacement.DEFAULT, dated(0, changed), dated(1, old), dated(2, old)).removed())
        .isOne();
  }

  private static String dated(int number, String datestamp) {
    return page("size", number)
        .replace(
            "<request", "<responseDate>2026-05-02T10:0" + number + ":00Z</responseDate><request")
        .replace("</identifier>", "</identifier><datestamp>" + datestamp + "</datestamp>");
  }

  private static String page(String evidence, int number) {
    return """
        <OAI-PMH xmlns='http://www.openarchives.org/OAI/2.0/'><request %s/><ListRecords>
        <record><header><identifier>oai:x.org:1%d</identifier></header><metadata>
        <record xmlns='http://www.loc.gov/MARC21/slim'><leader>00000nam a2200000 a 4500</leader>
        <datafield tag='245'><subfield code='a'>Salt</subfield></datafield></record>
        </metadata></record><resumptionToken %s>%s</resumptionToken></ListRecords></OAI-PMH>"""
        .formatted(
            evidence.startsWith("tokens") && number > 0 ? "resumptionToken='t" + number + "'" : "",
            number,
            switch (evidence) {
              case "cursor" -> "cursor='" + number + "'";
              case "size" -> "completeListSize='3'";
              case "tokens estimate" -> "completeListSize='9'";
              default -> "";
            },
            number < 2 ? "t" + (number + 1) : "");
  }

  private BatchReceipt replace(String evidence, int... pages) throws IOException {
    return harvest(
        Replacement.DEFAULT,
        IntStream.of(pages).mapToObj(page -> page(evidence, page)).toArray(String[]::new));
  }

  private BatchReceipt harvest(@Nullable Replacement replacement, String... pages)
      throws IOException {
    return datasets.load(
        "d", caller("k" + keys++), OPTIONS, replacement, files("a.xml", pages), null);
  }
}

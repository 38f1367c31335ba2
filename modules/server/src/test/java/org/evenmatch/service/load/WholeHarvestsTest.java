package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.service.load.HarvestPages.deletion;
import static org.evenmatch.service.load.HarvestPages.page;
import static org.evenmatch.service.load.HarvestPages.records;
import static org.evenmatch.service.load.HarvestPages.token;

import java.io.IOException;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which harvests are a source's whole holding. It has the records 1 to 5 before each. */
class WholeHarvestsTest extends DatasetsFixture {
  private static final ReadOptions OPTIONS =
      ReadOptions.DEFAULT.withSource("s").withOaiPrefix("oai:x.org:");
  private static final String RESUMED = "resumptionToken='t'";

  @ParameterizedTest
  @ValueSource(strings = {"until='2027-01-08'", "from='2020-01-01'"})
  void aPeriodRemovesNothingHoweverOftenItComes(String period) throws IOException {
    start("");
    for (String night : new String[] {"2027-01-09", "2027-01-10", "2027-01-11"}) {
      assertHolds(dump(page(night, period, records(1, 2, 4, 5))), 1, "only the changes");
    }
  }

  @Test
  void otherSetsRemoveOnlyWhenTheyComeAgain() throws IOException {
    start("set='a'");
    assertThat(dump(page("set='a'", records(1, 2, 3, 4))).removed()).isOne();
    assertHolds(dump(page("set='b'", records(2, 3, 4))), 1, "other sets");
    assertHolds(dump(page("set='c'", records(2, 3, 4))), 1, "other sets");
    assertThat(dump(page("2027-01-10", "set='c'", records(2, 3, 4))).removed()).isOne();
    assertThat(dump(page("", records(2, 3))).removed()).isOne();
  }

  @Test
  void aSetThatIsLeftOutIsNoWithdrawal() throws IOException {
    String maps = page("set='maps'", records(3));
    String books = page("set='books'", records(1, 2, 4, 5));
    dump(books, maps);
    assertThat(dump(maps, books).held()).isZero();
    assertHolds(dump(books), 1, "other sets");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", RESUMED})
  void aRecordThatComesTwiceCountsOnce(String request) throws IOException {
    start("");
    String first = page("", records(1, 2) + token("t", 5));
    String overlapping = page(request, records(2, 4, 5) + token("", 5));
    assertHolds(dump(first, overlapping), 1, "4 different records");
    assertHolds(dump(first.replace("01-09", "01-10"), overlapping), 1, "4 different records");
  }

  @Test
  void alsoIfThePagesAreShuffled() throws IOException {
    start("");
    String first = page("", records(1, 2) + token("t", 5));
    String second = page("2027-01-09T03:00:01Z", RESUMED, records(2, 4, 5) + token("", 5));
    assertHolds(dump(second, first), 1, "4 different records");
  }

  @Test
  void aLaterPageCannotLowerTheCount() throws IOException {
    start("");
    String first = page("", records(1, 2) + token("t", 5));
    assertHolds(dump(first, page(RESUMED, records(4, 5) + token("", 4))), 1, "the server counts 5");
  }

  @Test
  void aRepeatedPageShowsWithoutACount() throws IOException {
    start("");
    String first = page("", records(1, 2) + "<resumptionToken>t</resumptionToken>");
    String again = page(RESUMED, records(1, 2) + "<resumptionToken>u</resumptionToken>");
    String last = page("resumptionToken='u'", records(4, 5));
    assertHolds(dump(first, again, last), 1, "repeats a page");
    assertHolds(
        dump(first, page(RESUMED, records(4, 5)), page(RESUMED, records(4, 5))),
        1,
        "repeats a page");
  }

  @Test
  void setsMayShareRecordsAndDeletionsCount() throws IOException {
    String[] pages = {
      page("set='a'", records(1, 2) + token("t", 3)),
      page(RESUMED, deletion(9, "2026-01-01") + token("", 3)),
      page("set='b'", records(2, 1) + token("u", 5)),
      page("resumptionToken='u'", records(3, 4, 5) + token("", 5))
    };
    dump(pages);
    pages[2] = page("set='b'", records(2, 1) + token("u", 4));
    pages[3] = page("resumptionToken='u'", records(3, 4) + token("", 4));
    assertThat(dump(pages).removed()).isOne();
  }

  @Test
  void anEmptyLastPageEndsAWholeList() throws IOException {
    start("");
    assertThat(
            dump(page("", records(1, 2, 3, 4) + token("t", 4)), page(RESUMED, token("", 4)))
                .removed())
        .isOne();
  }

  private void start(String request) throws IOException {
    dump(page(request, records(1, 2, 3, 4, 5)));
  }

  private BatchReceipt dump(String... pages) throws IOException {
    return datasets.load(
        "d", caller("k" + keys++), OPTIONS, Replacement.DEFAULT, files("a.xml", pages), null);
  }
}

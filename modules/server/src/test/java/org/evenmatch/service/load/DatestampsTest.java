package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.service.load.HarvestPages.deletion;
import static org.evenmatch.service.load.HarvestPages.page;
import static org.evenmatch.service.load.HarvestPages.record;
import static org.evenmatch.service.load.HarvestPages.records;
import static org.evenmatch.service.load.HarvestPages.token;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dates of a harvest decide between a record's versions, whatever the order of its files. */
class DatestampsTest extends DatasetsFixture {
  private static final ReadOptions OPTIONS =
      ReadOptions.DEFAULT.withSource("s").withOaiPrefix("oai:x.org:");

  @ParameterizedTest
  @CsvSource({
    "2026-01-01, 2027-01-09",
    "2027-01-09, 2027-01-09T00:00:01Z",
    "2027-01-09T10:00:00+02:00, 2027-01-09T09:00:00Z",
    "2027-01-09 09:00:00, 2027-01-09T10:00:00.5+0000"
  })
  void theLaterDatestampWins(String older, String newer) throws IOException {
    for (boolean deletedLast : new boolean[] {true, false}) {
      String live = page("set='a'", record(5, deletedLast ? older : newer, "Salt"));
      String gone = page("set='b'", deletion(5, deletedLast ? newer : older));
      assertThat(harvest(List.of(live, gone))).isEqualTo(deletedLast ? 0 : 1);
      assertThat(harvest(List.of(gone, live))).isEqualTo(deletedLast ? 0 : 1);
    }
  }

  @Test
  void withinADayTheLaterResponseWins() throws IOException {
    String live = page("2027-01-09T03:00:00Z", "set='a'", record(5, "2027-01-09", "Salt"));
    String gone = page("2027-01-09T04:00:00Z", "set='b'", deletion(5, "2027-01-09"));
    assertThat(harvest(List.of(gone, live))).isZero();
    assertThat(harvest(List.of(live, gone))).isZero();
  }

  @Test
  void pagesAgainstTheirTokensOrNumbersLoadUnlessDatesTie() throws IOException {
    String first = page("", records(1, 2) + token("t", 4));
    String second =
        page("resumptionToken='t'", records(3) + deletion(1, "2026-02-02") + token("", 4));
    assertThat(harvest(List.of(second, first))).isEqualTo(2);
    var misnumbered = List.of(file("p-10.xml", first), file("p-9.xml", second));
    assertThat(datasets.load("d", caller("x"), OPTIONS, null, misnumbered.iterator(), null).live())
        .isEqualTo(2);
    assertThatThrownBy(() -> harvest(List.of(second.replace("2026-02-02", "2026-01-01"), first)))
        .hasMessageContaining("in the order of the harvest");
  }

  /** So many records that their dates leave the memory. */
  @Test
  void shuffledPagesGiveEachRecordsLastState() throws IOException {
    Random random = new Random(3);
    Map<Integer, Boolean> live = new HashMap<>();
    List<String> pages = new ArrayList<>();
    for (int day = 0; day < 40; day++) {
      String date = LocalDate.of(2026, 1, 1).plusDays(day).toString();
      StringBuilder changes = new StringBuilder();
      for (int id : random.ints(0, 40_000).distinct().limit(1000).toArray()) {
        boolean stays = random.nextInt(3) > 0;
        live.put(id, stays);
        changes.append(stays ? record(id, date, "Salt") : deletion(id, date));
      }
      pages.add(page("", changes.toString()));
    }
    Collections.shuffle(pages, random);
    harvest(pages);
    live.values().removeIf(stays -> !stays);
    assertThat(current().keySet())
        .isEqualTo(live.keySet().stream().map(id -> "s:" + id).collect(Collectors.toSet()));
  }

  @Test
  void anEmptyListChangesNothing() throws IOException {
    assertThat(harvest(List.of(page("", records(1))))).isOne();
    assertThat(harvest(List.of(page("from='2027-01-08'", "")))).isOne();
  }

  private long harvest(List<String> pages) throws IOException {
    return datasets
        .load(
            "d",
            caller("k" + keys++),
            OPTIONS,
            null,
            files("a.xml", pages.toArray(String[]::new)),
            null)
        .live();
  }
}

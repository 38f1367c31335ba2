package org.evenmatch.client.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A harvest skips no record, whatever its server does. */
class HarvesterTest {
  private static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7, 8);
  private static final String SIZE = " completeListSize=\"8\"";

  private final FakeRepository server = new FakeRepository(ALL.size());
  private final Map<String, String> marks = new HashMap<>();
  private final StringBuilder text = new StringBuilder();
  private String set = "books";
  private boolean dump;

  HarvesterTest() throws IOException {}

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void onlyTheFirstOfAListIsADumpAndNoChangeComesTwice() throws IOException {
    assertThat(harvest()).isEqualTo(ALL);
    assertThat(dump).isTrue();
    assertThat(harvest()).isEmpty();
    server.put(2, "Second");
    assertThat(harvest()).containsExactly(2);
    assertThat(dump).isFalse();
    assertThat(harvest()).isEmpty();
    // In the same second, so only its content tells.
    server.put(2, "Third");
    assertThat(harvest()).containsExactly(2);
    set = "maps";
    assertThat(harvest()).hasSameElementsAs(ALL);
    assertThat(dump).isTrue();
  }

  @Test
  void itGoesOnAfterErrorsBrokenAnswersAndEmptyPages() throws IOException {
    Queue<String> faults =
        new ArrayDeque<>(
            List.of(
                "503",
                "<html>down</html>",
                "<OAI-PMH><ListRecords><record>",
                server.envelope("<error code='badResumptionToken'/>"),
                server.envelope(
                    "<ListRecords><resumptionToken>03</resumptionToken></ListRecords>")));
    server.alter((offset, page) -> offset == 3 && !faults.isEmpty() ? faults.remove() : page);
    assertThat(harvest()).isEqualTo(ALL);
    assertThat(faults).isEmpty();
  }

  @Test
  void aFailedHarvestGivesNothing() {
    server.alter((offset, page) -> offset == 6 ? "500" : page);
    assertThatThrownBy(this::harvest).hasMessageContaining("HTTP status 500");
    server.alter((_, _) -> server.envelope("<error code='noSetHierarchy'>none</error>"));
    assertThatThrownBy(this::harvest).hasMessageContaining("noSetHierarchy (none)");
  }

  @Test
  void tokensInACircleEndItAndOnlyTheCountShowsItWhole() throws IOException {
    server.alter((_, page) -> page.replace(">6 <", ">3 <"));
    assertThatThrownBy(this::harvest).hasMessageContaining("lead to no further records");
    server.alter((_, page) -> page.replace("></resumptionToken>", ">6 </resumptionToken>"));
    assertThat(harvest()).isEqualTo(ALL);
    assertThat(text).endsWith("\"8\"></resumptionToken></ListRecords></OAI-PMH>");
  }

  @Test
  void aRecordThatSlipsBetweenPagesIsFetchedByAnotherPass() throws IOException {
    for (boolean counts : List.of(true, false)) {
      AtomicBoolean due = new AtomicBoolean(true);
      server.alter(
          (offset, page) -> {
            if (offset == 0 && due.getAndSet(false)) {
              server.put(counts ? 1 : 2, "Edited");
            }
            return counts ? page : page.replace(SIZE, "");
          });
      marks.clear();
      assertThat(harvest()).containsExactlyInAnyOrderElementsOf(ALL);
    }
  }

  @Test
  void aNewRecordDoesNotMakeUpForOneThatSlips() throws IOException {
    server.alter(
        (_, page) -> {
          server.forget(1);
          server.put(9, "New");
          return page;
        });
    assertThat(harvest()).containsExactly(2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void aDumpHasTheEditedRecordThatOnlyItsSecondPassSaw() throws IOException {
    server.put(5, "Edited");
    AtomicInteger passes = new AtomicInteger();
    server.alter(
        (offset, page) -> {
          int pass = offset == 0 ? passes.incrementAndGet() : passes.get();
          // Each pass has one identifier twice, in the place of an edited record.
          return page.replaceAll(" completeListSize=.10.", "")
              .replace(pass == 1 ? "x:5<" : "x:9<", "x:1<");
        });
    server.put(9, "Edited");
    server.put(10, "Edited");

    harvest();

    assertThat(passes).hasValueGreaterThan(2);
    assertThat(text).contains("x:5<");
  }

  @Test
  void afterAShortListTheNextHarvestCoversItsTime() throws IOException {
    server.alter((_, page) -> page.replace(">6 <", "><"));
    assertThat(harvest()).hasSize(6);
    assertThat(harvest()).isEmpty();
    server.alter((_, page) -> page);
    assertThat(harvest()).isEqualTo(ALL);
    assertThat(dump).isTrue();
  }

  @Test
  void whatXmlForbidsIsRepaired() throws IOException {
    server.put(8, "a\u000Bb&#x1B;c&#0;d&#xD800;e & f &amp; $1 &#233;<![CDATA[&]]>");
    assertThat(harvest()).isEqualTo(ALL);
    assertThat(text).contains("a\uFFFDb\uFFFDc\uFFFDd\uFFFDe &amp; f &amp; $1 &#233;<![CDATA[&]]>");
  }

  @Test
  void aPageIsDecodedAsItDeclaresAndNoEncodingIsAssumed() throws Exception {
    server.put(8, "\u00E9");
    server.alter((_, page) -> page.replace("UTF-8", "x-none"));
    assertThatThrownBy(this::harvest).hasMessageContaining("unknown encoding X-NONE");
    byte[] latin = server.envelope("<a>\u00E9</a>").getBytes(StandardCharsets.ISO_8859_1);
    assertThat(new OaiResponse(latin, null).repairs).isOne();
    assertThat(new OaiResponse(latin, StandardCharsets.ISO_8859_1).xml).contains("\u00E9");
  }

  /** The ids on the pages that are to be loaded, whose marks are then kept. */
  private List<Integer> harvest() throws IOException {
    Feed.Repository list = new Feed.Repository(server.address(), "marc21", set);
    Feed feed =
        new Feed("s", Map.of(), null, list, ReadOptions.DEFAULT, Map.of(), null, null, null);
    try (Harvester harvester = new Harvester(list, feed, Duration.ZERO)) {
      Harvester.Pages pages = harvester.harvest(marks, false);
      text.setLength(0);
      for (UploadBody.Held page : pages.files()) {
        text.append(new String(page.bytes().get().readAllBytes(), StandardCharsets.UTF_8));
        marks.putAll(pages.marks());
      }
      dump = pages.dump();
    }
    List<Integer> ids = new ArrayList<>();
    Pattern.compile("oai:x:(\\d+)")
        .matcher(text)
        .results()
        .forEach(found -> ids.add(Integer.valueOf(found.group(1))));
    return ids;
  }
}

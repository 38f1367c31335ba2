package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.job.Presets;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** What the preset must and must not merge. Blocking is left out, as it can only lose matches. */
class MarcPresetTest {
  private static final JobSpec JOB = JobFile.parse(Presets.jobFile("marc21", "a: b"));
  private static final String TITLE = "245 10$aA natural history of the northern islands";
  private static final String SMITH = "100 1 $aSmith, Ann.";
  private static final String PAGES = "300   $axii, 310 p.";
  private static final String[] IDENTIFIERS = {
    "010   $a85-2", "020   $a0306406152", "035   $a(OCoLC)77"
  };

  private static String imprint(String publisher, int year) {
    return "260   $aLondon :$b" + publisher + ",$c" + year + ".";
  }

  /** A fully described book, with these fields in place of those that have their tags. */
  private static Record full(String id, String... changes) {
    Map<String, String> fields = new TreeMap<>();
    Stream.of(
            new String[] {SMITH, TITLE, imprint("Lantern Press", 1990), PAGES},
            IDENTIFIERS,
            changes)
        .flatMap(Stream::of)
        .forEach(field -> fields.put(field.substring(0, 3), field));
    return book(id, fields.values().toArray(String[]::new));
  }

  private static List<String> matches(Record... records) throws IOException {
    Loaded loaded = Loaded.withRejects("a.mrc", MarcSamples.utf8(records), "source", "s");
    RecordChunk chunk = loaded.chunks.getFirst();
    assertThat(chunk.rows()).isEqualTo(records.length);
    assertThat(JOB.loadedFields())
        .filteredOn(field -> !field.equals(JobSpec.ID))
        .isSubsetOf(chunk.fields().keySet());
    Column[] columns = new Preparer(JOB).prepare(chunk).compared();
    ReferenceScorer scorer = new ReferenceScorer(JOB.model());
    Outcomes outcomes = new Outcomes(JOB.model());
    List<String> matches = new ArrayList<>();
    for (int a = 0; a < records.length; a++) {
      for (int b = a + 1; b < records.length; b++) {
        if (outcomes.score(scorer.outcome(columns, a, columns, b)) >= JOB.threshold()) {
          matches.add(records[a].getControlNumber() + "=" + records[b].getControlNumber());
        }
      }
    }
    return matches;
  }

  @Test
  void anyDataSetNameStaysText() {
    assertThat(JOB.dataset()).isEqualTo("a: b");
  }

  @Test
  void twoCataloguersDescriptionsOfOneEditionMatch() throws IOException {
    assertThat(
            matches(
                book(
                    "a",
                    "100 1 $aBjørn, Åse,$d1950-",
                    "245 14$aThe fjords & their people :$ba history.",
                    "250   $a2nd ed.",
                    "260   $aOslo :$bJ. Wiley & Sons,$cc1990.",
                    PAGES),
                book(
                    "b",
                    "100 1 $aBjorn, Ase",
                    "245 10$aFjords and their people /$cAse Bjorn.",
                    "250   $aSecond edition",
                    "264  1$a[Oslo] :$bWiley,$c[1990]",
                    "300   $a310 pages")))
        .containsExactly("a=b");
  }

  @Test
  void anOclcNumberMakesUpForGaps() throws IOException {
    assertThat(matches(full("a"), book("b", TITLE, "035   $a(OCoLC)ocm00000077")))
        .containsExactly("a=b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "245 10$aThe geology of Wales",
        "260   $aLondon :$bLantern Press,$c1995.",
        "008 900101s1990    enk     b     000 0 eng d",
        "008 900101s1990    enk     o     000 0 eng d",
        "338   $aonline resource"
      })
  void sharedIdentifiersDoNotOutweighAnotherTitleYearOrCarrier(String change) throws IOException {
    assertThat(matches(full("a"), full("same"), full("b", change))).containsExactly("a=same");
  }

  @Test
  void sharedIdentifiersDoNotJoinEditionsOrParts() throws IOException {
    assertThat(matches(full("a", "250   $a2nd ed."), full("b", "250   $a3rd ed."))).isEmpty();
    assertThat(matches(full("a", TITLE + ".$nPart I"), full("b", TITLE + ".$nPart II"))).isEmpty();
  }

  @Test
  void poemsOfDifferentPoetsAndBarePoemsStayApart() throws IOException {
    String poems = "245 10$aPoems";
    assertThat(
            matches(
                book("smith", SMITH, poems, imprint("Lantern", 1920), PAGES),
                book("jones", "100 1 $aJones, Bo", poems, imprint("Lantern", 1995), PAGES),
                book("lee", "100 1 $aLee, Cy", poems, imprint("Lantern", 1920), PAGES),
                book("bare", poems),
                book("bare2", poems)))
        .isEmpty();
  }

  @Test
  void sparseRecordsDoNotBridgeEditions() throws IOException {
    Record first =
        book("first", SMITH, TITLE, imprint("Lantern", 1990), PAGES, "020   $a0306406152");
    Record second =
        book(
            "second",
            SMITH,
            TITLE,
            "250   $a2nd ed.",
            imprint("Lantern", 2001),
            "300   $a350 p.",
            "020   $a0306406152");
    for (Record sparse :
        List.of(
            book("x", TITLE),
            book("x", SMITH, TITLE),
            book("x", SMITH, TITLE, "260   $bLantern"),
            book("x", SMITH, TITLE, "020   $a0306406152"))) {
      assertThat(matches(first, second, sparse)).isEmpty();
    }
    Record sameYear =
        book("second", SMITH, TITLE, "250   $a2nd ed.", imprint("Lantern", 1990), "300   $a350 p.");
    assertThat(matches(first, sameYear, book("x", SMITH, TITLE, "260   $aLondon$c1990")))
        .containsExactly("first=x");
  }

  @Test
  void sparseRecordsDoNotBridgeEditionsOfOneYearThatStateNone() throws IOException {
    Record british = book("uk", SMITH, TITLE, imprint("Lantern", 1990), PAGES);
    Record american =
        book("us", SMITH, TITLE, "260   $aBoston :$bHarbor,$c1990.", "300   $a350 p.");
    assertThat(matches(british, american, book("x", SMITH, TITLE, "260   $c1990"))).isEmpty();
    assertThat(matches(british, american, book("x", SMITH, TITLE, "260   $c1990", PAGES)))
        .containsExactly("uk=x");
    assertThat(matches(british, american, book("x", SMITH, TITLE, "260   $aBoston$c1990")))
        .containsExactly("us=x");
  }

  @Test
  void collectedWorksThatDifferInAnythingStayApart() throws IOException {
    List<Record> records = new ArrayList<>();
    for (String publisher :
        List.of("Oxford University Press", "Cambridge University Press", "Press 1", "Press 2")) {
      for (int i = 0; i < 25; i++) {
        records.add(
            book(
                "r" + records.size(),
                "100 0 $aAnonymous.",
                "245 10$aCollected works /$cAnonymous.",
                imprint(publisher, 1900 + i / 5),
                "300   $a" + (200 + i % 5) + " p."));
      }
    }
    assertThat(matches(records.toArray(Record[]::new))).isEmpty();
  }

  @Test
  void lookAlikeReportsOfAnAgencyStayApart() throws IOException {
    List<Record> records = new ArrayList<>();
    for (String town : List.of("Ashby", "North Ashby", "Dunmore", "Ashby Falls", "")) {
      String title =
          "245 10$aFlood insurance study"
              + (town.isEmpty() ? "" : " :$btown of " + town + ", Vermont, Essex County.");
      records.add(
          book(
              "r" + records.size(),
              "110 1 $aUnited States.$bFlood Office.",
              title,
              imprint("Flood Office", 1980),
              town.isEmpty() ? "300   $av." : "300   $a20 p."));
    }
    assertThat(matches(records.toArray(Record[]::new))).isEmpty();
  }
}

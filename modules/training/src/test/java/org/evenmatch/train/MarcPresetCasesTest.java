package org.evenmatch.train;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.train.LookAlikes.keys;
import static org.evenmatch.train.MarcCase.BOOK;
import static org.evenmatch.train.MarcCase.changed;
import static org.evenmatch.train.MarcCase.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.job.Presets;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the cases of marc-cases.txt, whose first lines explain them. */
class MarcPresetCasesTest {
  private static final String YAML = Presets.jobFile("marc21", "d");
  private static final JobSpec JOB = JobFile.parse(YAML);
  private static final Set<String> NEWER_FIELDS =
      Set.of(
          "computer_medium",
          "disc_format",
          "doi",
          "document_former",
          "document_scheme",
          "multipart",
          "other_carrier",
          "recording_format");

  static Stream<Arguments> cases() {
    return MarcCase.all().stream().map(books -> Arguments.argumentSet(books.name(), books));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void matchesTheRecordsThatShareALetter(MarcCase books) {
    PreparedChunk prepared = new Preparer(JOB).prepare(books.load());
    for (int b = 1; b < books.judged(); b++) {
      for (int a = 0; a < b; a++) {
        double score = score(prepared, a, prepared, b);
        boolean same = books.same(a, b);
        boolean compared =
            !Collections.disjoint(keys(prepared.keys(), a), keys(prepared.keys(), b));
        assertThat(compared && score >= JOB.threshold())
            .as("records %d and %d score %s", a, b, score)
            .isEqualTo(same);
        assertThat(!books.bridged() || same || score < JOB.entities().apartBelow())
            .as("kept apart at %s", score)
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"'[between 1900 and 1999]-', false", "'[1900-1999?]', false", "1900., true"})
  void sheetsShareABlockByAYearButNotByACentury(String date, boolean share) throws IOException {
    List<List<Long>> keys = new ArrayList<>();
    for (String sheet : List.of("14", "15")) {
      String row =
          "a 008 040506m19009999|-100|245 $aCharts.$nSheet %s|260 $c%s|300 $amaps"
              .formatted(sheet, date);
      byte[] file = MarcSamples.utf8(record(sheet, changed(BOOK, row)));
      keys.add(keys(prepare(file, "s", true).keys(), 0));
    }
    assertThat(Collections.disjoint(keys.getFirst(), keys.getLast())).isNotEqualTo(share);
  }

  @ParameterizedTest
  @ValueSource(strings = {"880 $6\u200f245-01$aSalt", "086/0_ $zA 13.28:S 3"})
  void whatRelease05DidNotReadStaysOutOfTheFingerprint(String field) throws IOException {
    byte[] file =
        MarcSamples.utf8(record("7", changed(BOOK, "a")), record("8", changed(BOOK, "a " + field)));
    Column fingerprints = load(file, "s", false).field("fingerprint");
    assertThat(fingerprints.text(1)).isEqualTo(fingerprints.text(0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      value = {
        "245 $aCounty business patterns~245 $aCounty business patterns :$bVermont~-100",
        "245 $aThe mills of Virginia~245 $aThe mills of West Virginia~LDR am1|008 040506s1904|260 $aNew York :$bWrenfield,$c1904",
        "250 $aEd. India.~250 $aEd. Indiana.~LDR am",
        "250 $a2., durchges. Nachdr.~250 $a3. Aufl.~020 $a9781900000611|035 $a(OCoLC)7001001"
      })
  void theLookAlikesThatTheManualListsAsErrorsMatch(String one, String other, String both)
      throws IOException {
    assertThat(scoreOfChanged(one, other, both)).isNotNegative();
  }

  @Test
  @KnownIssue(value = "the first year of any imprint counts", failsAt = "the year")
  void aCorrectedYearCountsHoweverItIsSpelled() throws IOException {
    List<String> fields = changed(BOOK, "a -008|260 $c2003 [ie.2004]");
    Column years = load(MarcSamples.utf8(record("7", fields)), "s", false).field("year");
    assertThat(years.text(0)).as("the year").isEqualTo("2004");
  }

  @Test
  void aShortenedVariantMissesItsCopyAsTheManualSays() throws IOException {
    assertThat(scoreOfChanged("250 $aInt'l ed.", "250 $aInternational ed.", "020 $a9781900000611"))
        .isNegative();
  }

  @Test
  void aRewordedVolumeMissesItsCopyAsTheManualSays() throws IOException {
    String volume = "245 $aMills.$nVol. 2,$p";
    assertThat(
            scoreOfChanged(
                volume + "Civil War", volume + "American Civil War", "020 $a9781900000611"))
        .isNegative();
  }

  private static double scoreOfChanged(String one, String other, String both) throws IOException {
    List<String> base = changed(BOOK, "* " + both);
    byte[] file =
        MarcSamples.utf8(
            record("1", changed(base, "a " + one)), record("2", changed(base, "b " + other)));
    PreparedChunk prepared = prepare(file, "s", false);
    return score(prepared, 0, prepared, 1);
  }

  @Test
  void runsOnTheFieldsThatRelease05Stored() throws IOException {
    byte[] file = MarcSamples.utf8(record("7", changed(BOOK, "a")));
    Set<String> older = load(file, "a", true).fields().keySet();
    assertThat(JobFile.parse(YAML, older)).isEqualTo(JOB);
  }

  @Test
  void aRecordWithAnyGapsMatchesItsCopyWhicheverReleaseLoadedThem() throws IOException {
    for (int gaps = 0; gaps < 1 << (BOOK.size() - 1); gaps++) {
      List<String> fields = new ArrayList<>(List.of("001 7"));
      for (int field = 1; field < BOOK.size(); field++) {
        if ((gaps >> (field - 1) & 1) == 0) {
          fields.add(BOOK.get(field));
        }
      }
      fields.add(BOOK.getFirst());
      byte[] file = MarcSamples.utf8(record("7", fields));
      for (int older = 0; older < 3; older++) {
        PreparedChunk one = prepare(file, "a", older > 0);
        PreparedChunk copy = prepare(file, "b", older > 1);
        assertThat(keys(one.keys(), 0))
            .as("%s", fields)
            .containsAnyElementsOf(keys(copy.keys(), 0));
        assertThat(score(one, 0, copy, 0)).as("%s", fields).isNotNegative();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aRecordThatRelease05StoredScoresTheSameWithAnOldOrANewCopy(MarcCase books)
      throws IOException {
    List<String> base = books.base();
    for (String row : books.rows()) {
      PreparedChunk older = prepare(MarcSamples.utf8(record("7", changed(base, row))), "a", true);
      byte[] copy = MarcSamples.utf8(record("8", changed(base, row)));
      assertThat(score(older, 0, prepare(copy, "b", false), 0))
          .as(row)
          .isEqualTo(score(older, 0, prepare(copy, "b", true), 0));
    }
  }

  @ParameterizedTest
  @CsvSource({"40, 1", "200, 1", "1, 200000"})
  void noRecordFailsTheJobOrMissesItsCopy(int repeats, int words) throws IOException {
    StringBuilder text = new StringBuilder("=LDR  00000nam a2200000 a 4500\n=001  1\n");
    text.append("=245  10$a").append("Annualé ".repeat(words)).append("report, volume 2\n");
    text.append("=035  \\\\$a(OCoLC)7\n");
    for (int i = 0; i < repeats; i++) {
      text.append("=880  10$6245-00$aAnnual report, volume ").append(i + 2);
      text.append("\n=700  1\\$aLee").append(i).append("\n=300  \\\\$a").append(100 + i);
      text.append(" p.\n=260  \\\\$c1380 [").append(1800 + i).append("]\n");
    }
    PreparedChunk prepared =
        new Preparer(JOB)
            .prepare(
                Loaded.withRejects("a.mrk", text.toString().getBytes(UTF_8), "source", "s")
                    .chunks
                    .getFirst());
    assertThat(keys(prepared.keys(), 0)).isNotEmpty();
    assertThat(score(prepared, 0, prepared, 0)).isNotNegative();
  }

  @Test
  void noAgreementLiftsAVetoAboveApartBelow() {
    List<DoubleSummaryStatistics> weights =
        JOB.model().comparisons().stream()
            .map(
                comparison ->
                    DoubleStream.concat(
                            comparison.levels().stream().mapToDouble(Comparison.Level::weight),
                            DoubleStream.of(0, comparison.otherwise()))
                        .summaryStatistics())
            .toList();
    double best = weights.stream().mapToDouble(DoubleSummaryStatistics::getMax).sum();
    double veto = weights.stream().mapToDouble(DoubleSummaryStatistics::getMin).min().orElseThrow();

    assertThat(JOB.model().prior() + best + veto).isLessThan(JOB.entities().apartBelow());
  }

  @Test
  void leavesRoomForAUsersComparison() {
    String more = "  - {field: size, levels: [{exact: true, weight: 1}]}\n";
    assertThat(JobFile.parse(YAML + more).model().fields()).contains("size");
  }

  private static PreparedChunk prepare(byte[] file, String source, boolean older)
      throws IOException {
    return new Preparer(JOB).prepare(load(file, source, older));
  }

  private static RecordChunk load(byte[] file, String source, boolean older) throws IOException {
    RecordChunk chunk = Loaded.withRejects("a.mrc", file, "source", source).chunks.getFirst();
    Map<String, Column> fields = new HashMap<>(chunk.fields());
    fields.keySet().removeIf(field -> older && NEWER_FIELDS.contains(field));
    return new RecordChunk(chunk.ids(), fields, chunk.deletions());
  }

  private static double score(PreparedChunk left, int a, PreparedChunk right, int b) {
    return new Outcomes(JOB.model())
        .score(new ReferenceScorer(JOB.model()).outcome(left.compared(), a, right.compared(), b));
  }
}

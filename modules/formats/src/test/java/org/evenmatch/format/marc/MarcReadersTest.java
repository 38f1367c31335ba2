package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.MarcSamples.book;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;

class MarcReadersTest {
  private static final String FIELDS =
      "s:7 author=[Müller, Łucja] carrier=[microform] country=[nyu] date=[©1987.] description=[full] edition=[2nd ed.] extent=[xii, 310 p.] fingerprint=[x4dnGhOwwzA] format=[microfiche]"
          + " isbn=[0306406152 (pbk.), 9780140449136] language=[rus] level=[m] names=[Müller, Łucja, Bjørn & Co. Press office]"
          + " oclc=[ocm00123] place=[New York] publisher=[Lantern] responsibility=[by Ł. Müller.] title=[T͡sar : a life. Part 2]"
          + " title_main=[T͡sar] title_original=[Царь 傲慢] title_part=[Part 2] type=[a] year=[1987]";

  private static Record full() {
    return book(
        " 7 ",
        "008 870101s1987    nyu     b     000 0 rus d",
        "020   $a0306406152 (pbk.)$z0000000000",
        "020   $a9780140449136",
        "035   $a(OCoLC)ocm00123",
        "035   $a(Local)55",
        "100 1 $aMu\u0308ller, Łucja,$d1900-",
        "245 10$aT\uFE20s\uFE21ar :$ba life.$nPart 2$h[microform] /$cby Ł. Müller.",
        "250   $a2nd ed.",
        "260   $aNew York :$bLantern,$c©1987.",
        "264  3$aLeeds :$bA printer",
        "300   $axii, 310 p. ;",
        "500   $aA note.",
        "710 2 $aBjørn & Co.$bPress office",
        "880 10$6245-01$aЦарь 傲慢");
  }

  @ParameterizedTest
  @CsvSource({
    "print, 300   $a312 pages +$e1 computer disc|338   $avolume$bnc|338   $acomputer disc$bcd",
    "print, 300   $a312 p. + 1 CD-ROM",
    "print, 300   $a312 p. +$e2 microfiches|007 he bmb024baca",
    "disc, 300   $a1 computer disc +$e1 CD-ROM|338   $acomputer disc$bcd",
    "microform, 300   $a12 + 312 p. on 3 microfiches",
    "microform, 300   $a312 p. +$e2 microfiches|533   $aMicrofilm.",
    "online, 245 10$aSalt$h[computer file]",
    "online, 245 10$aSel$h[ressource électronique]"
  })
  void theCarrierIsThatOfTheItemItself(String carrier, String fields) throws IOException {
    byte[] file =
        MarcSamples.utf8(
            book("1", (fields.startsWith("245") ? fields : "245 10$aSalt|" + fields).split("\\|")));
    assertThat(read("a.mrc", file).getFirst()).contains("carrier=[" + carrier + "]");
  }

  private static List<String> read(String name, byte[] bytes) throws IOException {
    return Loaded.records(name, bytes, "source", "s");
  }

  private static byte[] edited(byte[] bytes, UnaryOperator<String> edit) {
    return edit.apply(new String(bytes, ISO_8859_1)).getBytes(ISO_8859_1);
  }

  @Test
  void everyFormGivesTheSameFields() throws IOException {
    assertThat(read("a.mrc", MarcSamples.utf8(full()))).containsExactly(FIELDS);
    assertThat(read("a.xml", MarcSamples.xml(full()))).containsExactly(FIELDS);
    assertThat(read("a.marc.json", MarcSamples.json(full(), full())))
        .containsExactly(FIELDS, FIELDS);
    assertThat(
            read(
                "a.marc.json",
                edited(MarcSamples.json(full()), json -> "[\n" + json + "," + json + "]")))
        .containsExactly(FIELDS, FIELDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "a", "x"})
  void theLeadersEncodingLabelDoesNotMatter(String label) throws IOException {
    UnaryOperator<String> relabel = text -> text.substring(0, 9) + label + text.substring(10);
    assertThat(read("a.mrc", edited(MarcSamples.utf8(full()), relabel))).containsExactly(FIELDS);
    assertThat(read("a.mrc", edited(MarcSamples.marc8(full()), relabel))).containsExactly(FIELDS);
    assertThat(
            read("a.mrc", edited(MarcSamples.marc8(book("1", "245 10$a©1957")), relabel))
                .getFirst())
        .contains("title=[©1957]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u001Bzz", "  \u001B", "\u001B  "})
  void aStrayEscapeInChineseTextIsPassedOver(String ending) throws IOException {
    byte[] file =
        edited(
            MarcSamples.marc8(book("1", "245 10$a傲慢")), text -> text.replace("\u001B(B", ending));
    assertThat(new String(file, ISO_8859_1)).contains(ending);
    assertThat(read("a.mrc", file).getFirst()).contains("title=[傲慢");
  }

  @Test
  void everyJumbleOfEscapesIsReadOrRejected() throws IOException {
    String[] pieces = {
      "\u001B", "\u001B$1", "\u001B(B", "\u001B$", "$", "(", " ", "!2H", "s", "\u001Fa", "a$1!"
    };
    Random random = new Random(1);
    StringBuilder file = new StringBuilder();
    for (int record = 0; record < 5000; record++) {
      String title =
          random.ints(8, 0, pieces.length).mapToObj(i -> pieces[i]).collect(Collectors.joining());
      file.append("00000nam  2200049   4500001000200000245000000002\u001E1\u001E10\u001Fa")
          .append(title)
          .append("\u001E\u001D");
    }
    Loaded loaded =
        Loaded.withRejects("a.mrc", file.toString().getBytes(ISO_8859_1), "source", "s");
    assertThat(loaded.rows()).hasSize(5000 - loaded.rejects.size()).hasSizeGreaterThan(2500);
  }

  @Test
  void latin1MustBeNamed() throws IOException {
    byte[] file =
        edited(MarcSamples.utf8(book("1", "245 10$aMXller")), text -> text.replace('X', 'ü'));
    assertThatThrownBy(() -> read("a.mrc", file)).hasMessageContaining("--encoding latin1");
    assertThat(Loaded.records("a.mrc", file, "source", "s", "encoding", "latin1").getFirst())
        .contains("[Müller]");
  }

  @Test
  void wrongLengthsAndShortLeadersAreRepaired() throws IOException {
    int length = MarcSamples.utf8(full()).length;
    List<UnaryOperator<String>> faults =
        List.of(
            text -> "%05d".formatted(length + 1) + text.substring(5),
            text -> "%05d".formatted(length - 1) + text.substring(5),
            text -> "     " + text.substring(5),
            text -> text.substring(1),
            text -> text.substring(0, 20) + text.substring(24),
            text -> text.substring(0, 9) + " " + text.substring(9),
            text -> text.substring(0, 12) + "00000" + text.substring(17),
            text -> text.replace("A note.", "A longer note."),
            text -> text.substring(0, length - 1),
            text -> "\r\n" + text + "\n");
    List<String> clean = read("a.mrc", MarcSamples.utf8(book("1"), full(), book("2")));
    for (UnaryOperator<String> fault : faults) {
      assertThat(read("a.mrc", between(edited(MarcSamples.utf8(full()), fault))))
          .as("fault %d", faults.indexOf(fault))
          .isEqualTo(clean);
    }
  }

  @Test
  void damageToOneRecordNeverReachesAnother() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      byte[] record = trial % 2 == 0 ? MarcSamples.utf8(full()) : MarcSamples.marc8(full());
      int at = random.nextInt(record.length - 1);
      int cut = Math.min(random.nextInt(30), record.length - 1 - at);
      String added = random.nextBoolean() ? "" : Character.toString(random.nextInt(256));
      Loaded loaded =
          Loaded.withRejects(
              "a.mrc",
              between(
                  edited(record, text -> text.substring(0, at) + added + text.substring(at + cut))),
              "source",
              "s");
      assertThat(loaded.ids()).startsWith("s:1").endsWith("s:2");
      assertThat(loaded.ids().size() + loaded.rejects.size()).isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void aRecordMayExceedTheFormatsLength() throws IOException {
    String[] fields = new String[3000];
    Arrays.fill(fields, "974   $a" + "holding ".repeat(10));
    fields[fields.length - 1] = "700 1 $aLast, The";
    assertThat(read("a.mrc", between(MarcSamples.utf8(book("big", fields)))).get(1))
        .contains("names=[Last, The]");
  }

  @Test
  void theFirstOfTwoIdsCountsAndSubfieldCodesHaveNoCaseInAnyForm() throws IOException {
    Record record = book("first", "245 10$AMüller");
    record.getControlFields().add(MarcFactory.newInstance().newControlField("001", "second"));
    List<String> expected = read("a.mrc", MarcSamples.utf8(book("first", "245 10$aMüller")));
    assertThat(read("a.mrc", MarcSamples.utf8(record))).isEqualTo(expected);
    assertThat(read("a.mrc", MarcSamples.marc8(record))).isEqualTo(expected);
    assertThat(read("a.xml", MarcSamples.xml(record))).isEqualTo(expected);
    record.getDataFields().getFirst().getSubfields().getFirst().setCode('a');
    byte[] json = edited(MarcSamples.json(record), text -> text.replace("\"a\"", "\"A\""));
    assertThat(read("a.marc.json", json)).isEqualTo(expected);
  }

  @Test
  void aFileCutInsideARecordIsRefused() {
    byte[] file = MarcSamples.utf8(book("1"), full());
    assertThatThrownBy(() -> read("a.mrc", Arrays.copyOf(file, file.length - 40)))
        .hasMessage(
            "a.mrc, record 2 at byte %d: the file ends inside this record",
            MarcSamples.utf8(book("1")).length);
  }

  @Test
  void aDeletedRecordDeletesAndOneWithoutIdIsRejected() throws IOException {
    Record deleted = full();
    deleted.getLeader().setRecordStatus('d');
    Record[] records = {book(" "), deleted};
    for (var file :
        Map.of(
                "a.mrc",
                MarcSamples.utf8(records),
                "a.xml",
                MarcSamples.xml(records),
                "a.marc.json",
                MarcSamples.json(records))
            .entrySet()) {
      Loaded loaded = Loaded.withRejects(file.getKey(), file.getValue(), "source", "s");
      assertThat(loaded.rows()).containsExactly("s:7 deleted");
      assertThat(loaded.rejects).singleElement().asString().contains("no id in field 001");
    }
  }

  @Test
  void marcNeedsASource() {
    assertThatThrownBy(() -> Loaded.records("a.mrc", MarcSamples.utf8(full())))
        .hasMessageContaining("--source");
  }

  @Test
  void xmlNeverResolvesAnEntity(@TempDir Path temp) throws IOException {
    Path outside = Files.writeString(temp.resolve("outside"), "hidden");
    String xml =
        "<!DOCTYPE r [<!ENTITY e SYSTEM '"
            + outside.toUri()
            + "'>]><record><controlfield tag='001'>&e;</controlfield></record>";
    assertThatThrownBy(() -> read("a.xml", xml.getBytes(UTF_8)))
        .hasMessage("a.xml, line 1: a DOCTYPE is not allowed in MARCXML; remove it");
  }

  @Test
  void xmlMayHaveAnEnvelopeShortLeadersAndManyAmpersands() throws IOException {
    String record =
        "<record><header/><metadata><m:record xmlns:m='http://www.loc.gov/MARC21/slim'><m:leader>nam a22</m:leader>"
            + "<m:controlfield tag='001'>1</m:controlfield><m:datafield tag='245'><m:subfield code='a'>A"
            + "&amp;".repeat(100)
            + "</m:subfield></m:datafield></m:record></metadata></record>";
    String xml =
        "<OAI-PMH xmlns='http://www.openarchives.org/OAI/2.0/'>"
            + record.repeat(1100)
            + "</OAI-PMH>";
    assertThat(read("a.xml", xml.getBytes(UTF_8)))
        .hasSize(1100)
        .allMatch(row -> row.contains("title=[A&&"));
    assertThatThrownBy(() -> read("a.xml", xml.substring(0, 5000).getBytes(UTF_8)))
        .hasMessageContaining("not well-formed");
    assertThatThrownBy(() -> read("a.xml", "<html/>".getBytes(UTF_8)))
        .hasMessageContaining("no MARC records");
  }

  private static byte[] between(byte[] record) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(MarcSamples.utf8(book("1")));
    file.writeBytes(record);
    file.writeBytes(MarcSamples.utf8(book("2")));
    return file.toByteArray();
  }
}

package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.MarcSamples.book;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

class MarcRecordsTest {
  private static final String TITLE = "245 10$aSalt orchards";

  private static Loaded load(String name, String id, Record... records) throws IOException {
    return Loaded.withRejects(name, MarcSamples.file(name, records), "source", "s", "id", id);
  }

  private static Record withLeader(Record record, char status, char type) {
    record.getLeader().setRecordStatus(status);
    record.getLeader().setTypeOfRecord(type);
    return record;
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json"})
  void theIdMayStandInAnyField(String name) throws IOException {
    Record koha = book("x", "009 nine", TITLE, "999   $d1$c 7 ");
    koha.removeVariableField(koha.getControlNumberField());
    assertThat(load(name, "id", koha).rejects).singleElement().asString().contains("001", "--id");
    for (String place : List.of("999$c", "999c", "999 $C")) {
      assertThat(load(name, place, koha).ids()).containsExactly("s:7");
    }
    assertThat(load(name, "009", koha).ids()).containsExactly("s:nine");
    assertThatThrownBy(() -> load(name, "999", koha)).hasMessageContaining("single quotes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json"})
  void holdingsNeitherReplaceNorDeleteARecord(String name) throws IOException {
    Record holdings = withLeader(book("1", "852 0 $bmain"), 'n', 'x');
    Loaded loaded = load(name, "id", book("1", TITLE), holdings, withLeader(book("1"), 'd', 'y'));
    assertThat(loaded.rows()).isEqualTo(load(name, "id", book("1", TITLE)).rows());
    assertThat(loaded.rejects).isEmpty();
    assertThatThrownBy(() -> load(name, "id", holdings)).hasMessageContaining("only holdings");
    assertThat(load(name, "id", withLeader(book("1"), 'd', 'z')).rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json"})
  void aContinuationAddsToItsRecord(String name) throws IOException {
    String author = "700 1 $aQuorn, Ilse";
    assertThat(load(name, "id", book("1", TITLE), book("1", "999   $i31234")).rows())
        .isEqualTo(load(name, "id", book("1", TITLE)).rows());
    assertThat(load(name, "id", book("1", TITLE), book("1", author)).rows().getLast())
        .isEqualTo(load(name, "id", book("1", TITLE, author)).rows().getLast());
    assertThat(load(name, "id", book("1", TITLE, author), book("1", TITLE)).rows().getLast())
        .doesNotContain("Quorn");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void aContinuationWithoutItsStartEmptiesNoRecord(String name) throws IOException {
    Record items = book("1", "949   $aItem 4001");
    Record names = book("1", "700 1 $aQuorn, Ilse");
    Record unreadable = withLeader(book("1", TITLE), 'n', 'q');
    Loaded loaded = load(name, "id", book("0", TITLE), unreadable, items, names, book("2", TITLE));
    assertThat(loaded.ids()).containsExactly("s:0", "s:2");
    assertThat(loaded.rejects).hasSize(3);
    assertThat(load(name, "id", withLeader(book("1", TITLE), 'd', 'a'), items).rows())
        .containsExactly("s:1 deleted");
    assertThat(load(name, "id", unreadable, book("2", "700 1 $aQuorn")).ids())
        .containsExactly("s:2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void aSparseRecordMayStartAFile(String name) throws IOException {
    for (Record sparse :
        List.of(
            book("1", "500   $aA note"),
            book("1", "035   $a(OCoLC)7"),
            book("1", "949   $aItem 4001"),
            book("1", "020   $a9780000000002", "949   $aItem 4001"),
            book("1", "100 1 $aQuorn, Ilse", "700 1 $aVelloway"))) {
      assertThat(load(name, "id", sparse).ids()).containsExactly("s:1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.xml", "a.marc.json", "a.mrk"})
  void everyIndicatorCountsInEveryForm(String name) throws IOException {
    Record record = book("1", "024 1 $a012345678905", "024 8 $a7", TITLE, "264  3$bA printer");
    assertThat(load(name, "id", record).rows())
        .isEqualTo(load("a.mrc", "id", record).rows())
        .allMatch(row -> row.contains("barcode=[012345678905]") && !row.contains("printer"));
  }

  @Test
  void noBreakSpacesInALeaderAreBlanks() throws IOException {
    String clean = new String(MarcSamples.json(book("1", TITLE)), UTF_8);
    assertThat(
            Loaded.records(
                "a.marc.json", clean.replace(" a 4500", "\u00A0a\u00A04500"), "source", "s"))
        .isEqualTo(Loaded.records("a.marc.json", clean, "source", "s"));
  }

  @Test
  void aNumberInBracesIsText() throws IOException {
    assertThat(load("a.mrk", "id", book("1", "245 10$aThe set {12} or {41}")).rows().getFirst())
        .contains("[The set {12} or {41}]");
  }

  @Test
  void mnemonicRecordsThatRunTogetherAreNotMerged() throws IOException {
    String text = new String(MarcSamples.mrk(book("1", TITLE), book("2", TITLE)), UTF_8);
    assertThatThrownBy(
            () -> Loaded.records("a.mrk", text.replaceAll("\n\n=LDR.*", ""), "source", "s"))
        .hasMessageContaining("a second record with no leader");
  }

  @Test
  void mnemonicsForNewerLettersAreRead() throws IOException {
    assertThat(load("a.mrk", "id", book("1", "245 10$aStra{szlig}e Ma{eszett} 5 {euro}")).rows())
        .isEqualTo(load("a.mrc", "id", book("1", "245 10$aStraße Maß 5 €")).rows());
  }

  @Test
  void mnemonicTextThatIsCutLooksSoAndInventsNoRecord() throws IOException {
    byte[] file = MarcSamples.mrk(book("1", TITLE), book("12", TITLE));
    for (int length = file.length / 2 + 1; length < file.length; length++) {
      Loaded loaded = Loaded.withRejects("a.mrk", Arrays.copyOf(file, length), "source", "s");
      assertThat(loaded.ids()).doesNotHaveDuplicates();
      if (file[length - 1] != '\n' || !loaded.rejects.isEmpty()) {
        assertThat(loaded.looksCut).as("%d bytes", length).isTrue();
      }
    }
    assertThat(Loaded.withRejects("a.mrk", file, "source", "s").looksCut).isFalse();
  }

  @Test
  void mnemonicTextThatIsCutAtALineEndLooksSoByItsLeader() throws IOException {
    Record first = book("1", "245 10$aŁódź");
    Record last = book("2", "100 1 $aQuorn", TITLE, "300   $a9 p.", "949   $a7");
    // Writing them sets their lengths.
    MarcSamples.utf8(first, last);
    String text = new String(MarcSamples.mrk(first, last), UTF_8);
    for (int end = text.lastIndexOf("=LDR"); (end = text.indexOf('\n', end) + 1) > 0; ) {
      assertThat(
              Loaded.withRejects("a.mrk", text.substring(0, end).getBytes(UTF_8), "source", "s")
                  .looksCut)
          .as(text.substring(0, end))
          .isEqualTo(end < text.length() - 1);
    }
    // Lengths that an editor has left behind show nothing.
    byte[] edited = text.replace("Łódź", "Lodz").replace("=949  \\\\$a7\n\n", "").getBytes(UTF_8);
    assertThat(Loaded.withRejects("a.mrk", edited, "source", "s").looksCut).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json"})
  void unimarcIsNamed(String name) throws IOException {
    Loaded loaded = load(name, "id", book("1", "200 1 $aLes vergers", "700  1$aVelloway"));
    assertThat(loaded.rows()).isEmpty();
    assertThat(loaded.rejects).singleElement().asString().contains("UNIMARC");
  }

  @Test
  void unimarcIsNamedInAnyEncoding() {
    byte[] file = MarcSamples.utf8(book("1", "200 1 $aCaf? d? l?"));
    byte[] latin1 = new String(file, ISO_8859_1).replace('?', 'ÿ').getBytes(ISO_8859_1);
    assertThatThrownBy(() -> Loaded.records("a.mrc", latin1, "source", "s"))
        .hasMessageContaining("UNIMARC");
  }

  /** Each entry is "IDENTIFIER 001", or the identifier of a deletion. */
  private static List<String> harvest(String id, String... entries) throws IOException {
    String xml =
        Arrays.stream(entries)
            .map(entry -> entry.split(" ", -1))
            .map(
                parts ->
                    parts.length == 1
                        ? "<header status='deleted'><identifier>%s</identifier></header>"
                            .formatted(parts[0])
                        : """
                          <header><identifier>%s</identifier></header><metadata>
                          <record xmlns='http://www.loc.gov/MARC21/slim'>
                          <leader>00000nam a2200000 a 4500</leader>
                          <controlfield tag='001'>%s</controlfield></record>
                          <record xmlns='http://www.loc.gov/MARC21/slim'>
                          <leader>00000nx  a2200000 a 4500</leader>
                          <controlfield tag='001'>h</controlfield></record></metadata>"""
                            .formatted(parts[0], parts[1]))
            .map(record -> "<record>" + record + "</record>")
            .collect(
                Collectors.joining(
                    "\n", "<OAI-PMH xmlns='http://www.openarchives.org/OAI/2.0/'>", "</OAI-PMH>"));
    String prefix = id.equals("oai-end") ? "oai:a.org:" : null;
    return Loaded.records("a.xml", xml, "source", "s", "id", id, "oai_prefix", prefix).stream()
        .map(row -> row.endsWith(" deleted") ? row : row.split(" ", -1)[0])
        .toList();
  }

  @Test
  void anOaiDeletionDeletesItsRecord() throws IOException {
    assertThat(harvest("oai-end", "oai:a.org:1", "oai:a.org:2 7"))
        .containsExactly("s:1 deleted", "s:2");
    assertThat(harvest("id", "oai:a.org:bib/1", "oai:a.org:bib/2 2", "oai:a.org:bib/2"))
        .containsExactly("s:1 deleted", "s:2", "s:2 deleted");
  }

  @Test
  void anOaiEndNeedsItsPrefix() throws IOException {
    assertThatThrownBy(() -> Loaded.options("id", "oai-end")).hasMessageContaining("--oai-prefix");
    assertThatThrownBy(() -> Loaded.options("oai_prefix", "a:")).hasMessageContaining("oai-end");
    for (String entry : List.of("KOHA:1 1", "KOHA:1")) {
      assertThatThrownBy(() -> harvest("oai-end", entry))
          .hasMessageContainingAll("KOHA:1", "--oai-prefix");
    }
    assertThat(harvest("oai", "KOHA:1 1")).containsExactly("s:KOHA:1");
  }

  @Test
  void anOaiDeletionIsRefusedUnlessARecordShowsItsId() {
    for (String[] entries :
        List.of(new String[] {"oai:a:1"}, new String[] {"oai:a:bib/2 2", "oai:a:1"})) {
      assertThatThrownBy(() -> harvest("id", entries))
          .hasMessageContainingAll("oai:a:1", "--id oai-end");
    }
  }

  @Test
  void anOaiDeletionIsNeverGuessedAgainstTheHarvest() throws IOException {
    for (String[] entries :
        List.of(
            new String[] {"oai:a:1", "oai:a:11 1"},
            new String[] {"oai:a:2 2", "oai:a:1", "oai:a:3 1"})) {
      assertThatThrownBy(() -> harvest("id", entries)).hasMessageContaining("--id oai");
    }
    assertThat(harvest("id", "oai:a:2 7")).containsExactly("s:7");
    assertThat(harvest("oai", "oai:a:1", "oai:a:2 1"))
        .containsExactly("s:oai:a:1 deleted", "s:oai:a:2");
  }

  @Test
  void mnemonicTextGivesTheSameFields() throws IOException {
    String text =
        """
        =LDR  00000nam\\a2200000 a 4500
        =001  1
        =008  040506s2004\\\\\\\\nyu
        =245  10$aCaf{eacute} {acute}etude Łódź {lcub}x{rcub} {unknown} {copy}
        =264  \\1$bPress

        =LDR  00000nam a2200000 a 4500
        stray
        =LDR  00000nam a2200000 a 4500
        =001  3
        =245  10$aUS{dollar}5""";
    Loaded loaded =
        Loaded.withRejects("a.mrk", text.replace("\n", "\r\n").getBytes(UTF_8), "source", "s");
    Record same =
        book(
            "1",
            "008 040506s2004    nyu",
            "245 10$aCafé étude Łódź {x} {unknown} ©",
            "264  1$bPress");
    assertThat(loaded.rows()).hasSize(2).startsWith(load("a.mrc", "id", same).rows().getFirst());
    assertThat(loaded.rows().getLast()).contains("title=[US$5]");
    assertThat(loaded.rejects).singleElement().asString().contains("record 2 at line 7", "line 8");
  }

  @Test
  void textBeforeTheFirstSubfieldIsNotDroppedButAThirdIndicatorIs() throws IOException {
    Record book = book("1", "245 10$aSalt orchards$cVelloway");
    Map<String, byte[]> files =
        Map.of("a.mrc", MarcSamples.utf8(book), "a.mrk", MarcSamples.mrk(book));
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      String text = new String(file.getValue(), UTF_8);
      String name = file.getKey();
      assertThatThrownBy(
              () -> Loaded.records(name, text.replaceFirst(".aSalt", "  Salt"), "source", "s"))
          .hasMessageContaining("field 245 has text, but no subfield");
      assertThat(Loaded.records(name, text.replaceFirst("(.a)Salt ", "0$1Salt"), "source", "s"))
          .singleElement()
          .asString()
          .contains("Saltorchards");
    }
  }

  @Test
  void wordsOutsideTheSubfieldsOfMarcXmlAreNotDropped() throws IOException {
    String xml =
        "<record><leader>00000nam a2200000 a 4500</leader><controlfield tag='001'>1</controlfield>"
            + "<datafield tag='245'>%s<subfield code='a'>Salt</subfield>%s</datafield></record>";
    for (String spoiled : List.of(xml.formatted("The", ""), xml.formatted("", "orchards"))) {
      assertThatThrownBy(() -> Loaded.records("a.xml", spoiled, "source", "s"))
          .hasMessageContaining("field 245 has text, but no subfield");
    }
    assertThat(
            Loaded.records("a.xml", xml.formatted(">&amp;#13;&amp;nbsp;", "\\n "), "source", "s"))
        .hasSize(1);
  }

  @Test
  void aBlankLineInsideARecordLeavesNoStub() throws IOException {
    String file =
        new String(
            MarcSamples.mrk(book("1", TITLE), book("2", "100 1 $aAusten", TITLE), book("3", TITLE)),
            UTF_8);
    for (String gap : List.of("\n", "\n\n", "\n\nof Steventon", "\n\nof Steventon\n")) {
      byte[] split = file.replace("Austen", "Austen" + gap).getBytes(UTF_8);
      Loaded loaded = Loaded.withRejects("a.mrk", split, "source", "s");
      assertThat(loaded.ids()).containsExactly("s:1", "s:3");
      assertThat(loaded.rejected).singleElement().matches(reject -> reject.id() == null);
    }
  }

  @Test
  void aBlankLineInsideTheLastFieldDoesNotCutIt() throws IOException {
    String file = new String(MarcSamples.mrk(book("1", TITLE, "700 1 $aAusten")), UTF_8);
    byte[] split = file.replace("Austen", "Austen,\n\nJane").getBytes(UTF_8);
    assertThat(Loaded.withRejects("a.mrk", split, "source", "s").ids()).isEmpty();
  }

  @Test
  void aFieldThatCannotBePlacedEmptiesNoRecord() throws IOException {
    String binary = new String(MarcSamples.utf8(book("1", TITLE)), UTF_8);
    assertThatThrownBy(() -> Loaded.records("a.mrc", binary.replace('\u001F', '$'), "source", "s"))
        .hasMessageContaining("field 245 has text, but no subfield");
    String start = "{'leader':'00000nam a2200000 a 4500','fields':[{'001':'1'},{'245':";
    for (String title : List.of("{'subfields':[{'code':'a','value':'Salt'}]}", "{'a':'Salt'}")) {
      byte[] file = (start + title + "}]}").replace('\'', '"').getBytes(UTF_8);
      assertThat(Loaded.withRejects("a.marc.json", file, "source", "s").rejects).hasSize(1);
    }
    String xml =
        """
        <all xmlns='urn:envelope'><m:record xmlns:m='http://www.loc.gov/MARC21/slim'>
        <m:leader>00000nam a2200000 a 4500</m:leader><m:controlfield tag='001'>1</m:controlfield>
        <datafield tag='245'><subfield code='a'>Salt orchards</subfield></datafield></m:record></all>""";
    assertThat(Loaded.records("a.xml", xml, "source", "s"))
        .isEqualTo(Loaded.records("a.mrc", binary, "source", "s"));
  }

  @Test
  void marcInPlainJsonNamesItsFormat() {
    assertThatThrownBy(() -> Loaded.records("a.jsonl", MarcSamples.json(book("1"))))
        .hasMessageContaining("--format marc-json");
  }

  @Test
  void mnemonicTextWithoutLengthsMayBeCutAtALineEnd() throws IOException {
    String text = new String(MarcSamples.mrk(book("1", TITLE), book("2", TITLE)), UTF_8);
    assertThat(Loaded.withRejects("a.mrk", text.getBytes(UTF_8), "source", "s").mayBeCut).isFalse();
    byte[] cut = (text.strip() + "\n").getBytes(UTF_8);
    assertThat(Loaded.withRejects("a.mrk", cut, "source", "s").mayBeCut).isTrue();
  }
}

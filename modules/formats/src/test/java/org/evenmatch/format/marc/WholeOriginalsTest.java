package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.MarcSamples.book;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.whole.WholeRecords;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.MarcStreamWriter;
import org.marc4j.marc.Record;

/** An original has all that its file had, or the load says so. */
class WholeOriginalsTest {
  private static final String PART = "=LDR  00000nam a2200000 a 4500\n=001  1\n";
  private static final String FIRST_PART = PART + "=245  10$aGazette\n=852  01$aMain\n";

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void anyPartOfAContinuedRecordMayHaveItsId(String name) throws IOException {
    for (int place = 0; place < 3; place++) {
      List<Record> parts = new ArrayList<>();
      List<String> all = new ArrayList<>();
      for (String field : List.of("245 10$aGazette", "952   $pitem", "700 1 $aQuorn")) {
        List<String> own = parts.size() == place ? List.of(field, "999   $c42") : List.of(field);
        parts.add(book("x1", own.toArray(String[]::new)));
        all.addAll(own);
      }
      Loaded joined = koha(name, parts.toArray(Record[]::new));
      Loaded whole = koha(name, book("x1", all.toArray(String[]::new)));
      assertThat(joined.rejects).isEmpty();
      assertThat(joined.rows().getLast()).isEqualTo(whole.rows().getLast());
      assertThat(lastFields(joined)).isEqualTo(lastFields(whole));
    }
  }

  @Test
  void alsoWithoutA001IfItsFirstPartIsFull() throws IOException {
    List<String> fields = new ArrayList<>(List.of("245 10$aGazette"));
    IntStream.range(0, 2000).forEach(n -> fields.add("952   $pon the shelves of the room " + n));
    Record[] parts = {book("", fields.toArray(String[]::new)), book("", "999   $c42")};
    Arrays.stream(parts).forEach(part -> part.removeVariableField(part.getControlNumberField()));
    Loaded joined = koha("a.mrc", parts);
    assertThat(joined.rejects).isEmpty();
    assertThat(lastFields(joined)).hasSize(2002);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void aRecordWhoseIdNeverComesIsRejectedInItsPlace(String name) throws IOException {
    Loaded loaded =
        koha(
            name,
            book("1", "245 10$aA"),
            book("2", "999   $c2"),
            book("3", "245 10$aB"),
            book("4", "245 10$aC"));
    assertThat(loaded.ids()).containsExactly("s:2");
    assertThat(loaded.rejected)
        .map(each -> each.reject().position().split(" ", -1)[1])
        .containsExactly("1", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"C++", "v. 7", "下"})
  void shortTextBesideSubfieldsIsText(String text) throws IOException {
    String field = "<datafield tag='%s'><subfield code='a'>In</subfield> " + text + "</datafield>";
    assertThat(xml(field.formatted("245")).rejects).hasSize(1);
    assertThat(lastFields(xml(field.formatted("852"))).getLast()).endsWith("In " + text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<datafield tag='245'><subfield code='a'>C</subfield>++</datafield>",
        "<datafield tag='852'><subfield code='ab'>Shelf</subfield></datafield>",
        "Bound with<datafield tag='852'><subfield code='a'>Shelf</subfield></datafield>",
        "Bound with"
      })
  void whatHasNoPlaceIsCounted(String fields) throws IOException {
    assertThat(xml(fields).lossy).isNotNull();
  }

  @Test
  void soDoesAnUnknownMemberOfAFieldInJson() throws IOException {
    String json =
        new String(MarcSamples.json(book("1", "245 10$aA")), UTF_8)
            .replace("\"ind1\"", "\"b\":\"more\",\"ind1\"");
    assertThat(Loaded.withRejects("a.marc.json", json.getBytes(UTF_8), "source", "s").lossy)
        .isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "Bound with | 887   $aBound with",
        "Bound with<datafield tag='852'><subfield code='a'>A</subfield></datafield> | 887   $aBound with",
        "<datafield tag='245'><subfield code='a'>C</subfield>++</datafield> | 887   $a++$2field 245",
        "<datafield tag='852'><subfield code='ab'>A</subfield></datafield> | 887   $ab$2field 852",
        "<datafield tag='852' ind1='01'><subfield code='a'>A</subfield></datafield> | 887   $a1$2field 852"
      })
  void strayTextIsKeptInAn887(String fields, String kept) throws IOException {
    assertThat(lastFields(xml(fields))).endsWith(kept).containsOnlyOnce(kept);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "['x', {'y': 1.50}] | ['x',{'y':1.50}]",
        "{'a': 'x'} | a: x",
        "{'subfields': 'x'} | x",
        "{'subfields': [['x'], {'a': 'y'}]} | ['x']",
        "{'ind1': ['0'], 'subfields': [{'a': 'y'}]} | ['0']",
        "{'ind2': '0x', 'subfields': [{'a': 'y'}]} | x",
        "{'subfields': [{'ab': 'x'}]} | b"
      })
  void soIsAMalformedPartOfJson(String note, String kept) throws IOException {
    String json =
        "{'leader': '00000nam a2200000 a 4500', 'fields': [{'001': '7'}, {'500': %s}, {'590': {'subfields': [{'a': 'z'}]}}]}"
            .formatted(note)
            .replace('\'', '"');
    assertThat(lastFields(Loaded.withRejects("a.marc.json", json.getBytes(UTF_8), "source", "s")))
        .endsWith("590   $az", "887   $a" + kept.replace('\'', '"') + "$2field 500");
  }

  @Test
  void aDelimiterInsideAChineseCharacterIsStillMended() throws IOException {
    assertThat(binary(' ', "245 10$aA", "590   $a\u001B~1!0^\u001B(B").getLast())
        .isEqualTo(binary(' ', "245 10$aA", "590   $a\u001B~1!0|\u001B(B").getLast());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "=003  DLC\n=007  ta\n"})
  void onlyTheWholeOpeningCountsAsSaidAgain(String again) throws IOException {
    String first = PART + "=003  DLC\n=007  ta\n=245  10$aGazette\n";
    String rest = "=852  01$aAnnex\n=007  ta\n";
    assertThat(lastFields(text(first + "\n" + PART + again + rest)))
        .isEqualTo(lastFields(text(first + rest)));
    assertThat(lastFields(text(first + "\n" + PART + "=007  ta\n" + rest)))
        .isEqualTo(lastFields(text(first + "=007  ta\n" + rest)));
  }

  @Test
  void aSubjectThatReadsBothWaysNeedsItsEncoding() {
    assertThatThrownBy(() -> binary(' ', "245 10$aA history", "650  0$aPérez"))
        .hasMessageContaining("--encoding latin1");
  }

  @Test
  void aSubscriptInMnemonicsIsConverted() throws IOException {
    byte[] text = MarcSamples.mrk(book("1", "520   $aCO{esc}b2{esc}s at {dollar}5"));
    assertThat(lastFields(Loaded.withRejects("a.mrk", text, "source", "s")).getLast())
        .endsWith("CO₂ at $5");
  }

  @Test
  void escapesInAnyFieldShowMarc8() throws IOException {
    assertThat(binary('a', "245 10$aWater", "520   $aH\u001Bb2\u001BsO").getLast()).endsWith("H₂O");
  }

  @Test
  void lostEscapesAreMendedInAllFields() throws IOException {
    List<String> fields =
        binary('a', "245 10$a~1!2H!?5(B", "590   $a~15.00/yr (Box)", "700 1 $a~1'=G!K>(B.");
    assertThat(fields.get(2)).endsWith("$15.00/yr (Box)");
    assertThat(fields.get(3)).endsWith("张玲.");
  }

  @Test
  void capitalCodesStayInAFieldWithAnotherScript() throws IOException {
    assertThat(
            binary(' ', "245 10$aA", "952   $aPG$b\u001B(NDAR\u001B(B^A^aHall^AMain^BTop")
                .getLast())
        .isEqualTo("952   $aPG$bдар$aHall$AMain$BTop");
    assertThat(binary('a', "245 10$a~1!2H!?5(B", "880 1 $a~1'=G!K>(B^BStack").getLast())
        .endsWith("张玲$BStack");
  }

  @Test
  void aCapitalCodeEndsAScriptThatWasLeftOpen() throws IOException {
    assertThat(binary(' ', "245 10$aA", "952   $a\u001B(NDAR^B\u001B(BStack").getLast())
        .as("the subfields")
        .isEqualTo("952   $aдар$BStack");
    assertThat(binary(' ', "245 10$aA", "500   $a\u001B(NDAR^BStack^aHall").getLast())
        .isEqualTo("500   $aдар$BStack$aHall");
  }

  @Test
  void equalControlFieldsOfHoldingsStayInAContinuation() throws IOException {
    Loaded joined = text(FIRST_PART + "=007  ta\n\n" + PART + "=852  01$aAnnex\n=007  ta\n");
    assertThat(lastFields(joined))
        .filteredOn(field -> field.startsWith("007"))
        .isNotEmpty()
        .as("the fields")
        .hasSize(2);
  }

  @Test
  void aCarrierMayStandInAContinuation() throws IOException {
    Loaded joined = text(FIRST_PART + "\n" + PART + "=007  cr\n");
    Loaded whole = text(FIRST_PART + "=007  cr\n");
    assertThat(joined.rejects).isEmpty();
    assertThat(joined.rows().getLast()).as("the fields").isEqualTo(whole.rows().getLast());
  }

  private static Loaded text(String records) throws IOException {
    return Loaded.withRejects("a.mrk", (records + "\n").getBytes(UTF_8), "source", "s");
  }

  @Test
  void aMarkFollowsTheWholeReferenceThatItStoodBefore() throws IOException {
    String note = "590   $aM&#x0254;\u0303n 23\u0304";
    assertThat(
            binary(' ', "245 10$aH\u001Bb2\u001BsO", "590   $aM\u00E4&#x0254;n 2\u00E53").getLast())
        .isEqualTo(note);
    byte[] text = MarcSamples.mrk(book("1", "590   $aM{tilde}&#x0254;n 2{macr}3"));
    assertThat(lastFields(Loaded.withRejects("a.mrk", text, "source", "s")).getLast())
        .isEqualTo(note);
  }

  @Test
  void anUndefinedByteInChineseLeavesTheRestConverted() throws IOException {
    String note = "590   $a\u00EBt\u00ECs \u001B~1!2H\u00FC!?5\u001B(B \u00FF";
    assertThat(binary(' ', "245 10$aH\u001Bb2\u001BsO", note).getLast())
        .contains("傲\uEFFC慢", "<U+00FF>");
  }

  @Test
  void anUndecodableByteInATagCounts() throws IOException {
    String xml =
        new String(MarcSamples.file("a.xml", book("1", "590   $aA")), UTF_8).replace("590", "59ü");
    assertThat(Loaded.withRejects("a.xml", xml.getBytes(ISO_8859_1), "source", "s").lossy)
        .isNotNull();
  }

  /** Each character is a byte, a tilde stands for a dollar sign, and a caret for a delimiter. */
  private static List<String> binary(char coding, String... fields) throws IOException {
    Record record = book("1", fields);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new MarcStreamWriter(out, "ISO8859_1").write(record);
    byte[] bytes =
        out.toString(ISO_8859_1).replace('~', '$').replace('^', '\u001F').getBytes(ISO_8859_1);
    bytes[9] = (byte) coding;
    return lastFields(Loaded.withRejects("a.mrc", bytes, "source", "s"));
  }

  private static Loaded xml(String fields) throws IOException {
    String text =
        "<record><leader>00000nam a2200000 a 4500</leader><controlfield tag='001'>1</controlfield>"
            + fields
            + "</record>";
    return Loaded.withRejects("a.xml", text.getBytes(UTF_8), "source", "s");
  }

  private static Loaded koha(String name, Record... records) throws IOException {
    return Loaded.withRejects(name, MarcSamples.file(name, records), "source", "s", "id", "999$c");
  }

  private static List<String> lastFields(Loaded loaded) {
    RecordChunk chunk = loaded.chunks.getLast();
    return WholeRecords.lines(MarcOriginal.read(chunk.originals().get(chunk.rows() - 1)));
  }
}

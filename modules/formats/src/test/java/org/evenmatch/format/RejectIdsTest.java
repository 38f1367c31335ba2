package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** A reject tells its id, so that a dump can keep the stored version. */
class RejectIdsTest {
  private static final String TITLE = "245 10$aSalt";

  @Test
  void aRowTellsItFromEitherEnd() throws IOException {
    assertThat(unread("a.csv", "id,t\n1,é\n2,a,b\n3\n4,sound\n"))
        .containsExactly("1", "2", "a", "3");
    assertThat(unread("a.csv", "t,id\né,1\na,b,2\n3\na,4,\n"))
        .containsExactly("1", "b", "2", "3", "4");
    assertThat(unread("a.csv", "t,id\na,1,note\n")).containsExactly("1", "note");
    assertThat(unread("a.csv", "id,t\nx,1,a\n")).containsExactly("x", "1");
    assertThat(unread("a.tsv", "t\tid\ty\na\tb\t1\ty\na\t2\ty\tz\n3\ty\n"))
        .containsExactly("b", "1", "2", "y", "3", "y");
    assertThat(unread("a.csv", "t,id,y\na,b,1,c,d\n")).containsExactly("b", "1", "c");
    String id = "x".repeat(1000);
    assertThat(unread("a.csv", "t,id\né," + id + "\n")).containsExactly(id);
    assertThat(unread("a.csv", "t,id\na,b," + id + "\n")).containsExactly("b", id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id,t\n5,é,b\n", "id,t\n5,#REF!,b\n", "t,id\na,é,5\n", "t,id,y\na,café,5,1990\n"})
  void aWideRowTellsItBesideASpoiledCell(String table) throws IOException {
    assertThat(unread("a.csv", table)).contains("5");
    assertThat(isUnidentified("a.csv", table)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":4217,\"t\":\"a b\",\"by\":[{\"id\":9},{\"n\":1}],\"y\":1}",
        "{\"t\":\"a b\",\"by\":[{\"id\":9},{\"n\":1}],\"id\":\"4217\",\"y\":{\"id\":9}}"
      })
  void aSplitLineTellsItUnlessItIsSplitThere(String line) throws IOException {
    assertSplits("a.jsonl", "id", line + "\n", "{\"id\":8}\n", "\n");
  }

  @ParameterizedTest
  @CsvSource({"a.mrc,001", "a.mrc,999$c", "a.marc.json,001"})
  void aSplitBookTellsItUnlessItIsSplitThere(String name, String place) throws IOException {
    boolean first = place.equals("001");
    Record book = book(first ? "4217" : "1", "003 Lib", TITLE, "999   $c" + (first ? 1 : 4217));
    assertSplits(
        name,
        place,
        new String(MarcSamples.file(name, book), UTF_8),
        new String(MarcSamples.file(name, book("8", TITLE, "999   $c8")), UTF_8),
        name.equals("a.mrc") ? "\u001D" : "\n");
  }

  private static void assertSplits(String name, String place, String text, String next, String end)
      throws IOException {
    int id = text.indexOf("4217");
    for (int at = 1; at < text.length() - 1; at++) {
      String file = next + text.substring(0, at) + end + text.substring(at) + next;
      Loaded loaded = Loaded.withRejects(name, file.getBytes(UTF_8), "source", "s", "id", place);
      if (loaded.unidentified == null) {
        assertThat(Stream.concat(loaded.ids().stream(), loaded.unread.stream()))
            .as(file)
            .contains("s:4217");
      } else {
        assertThat(at).as(file).isBetween(id - "\"001\":".length(), id + 4);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":12",
        "{\"id\":12x3}",
        "{\"id\":\"12\"3\"}",
        "{\"by\":{\"id\":9}",
        "{\"t\":\"cu{\"id\":13}",
        "\"t\":{\"u\":1},\"id\":102.0}",
        "{\"ié\":1}",
        "{\"t\":\"é\",\"id\":\"#REF!\"}"
      })
  void aCutOrNestedValueDoesNotPassForIt(String line) throws IOException {
    assertThat(isUnidentified("a.jsonl", "{\"id\":1}\n" + line + "\n")).isTrue();
  }

  @Test
  void quotesThatLackTheirEscapesDoNotHideIt() throws IOException {
    assertThat(isUnidentified("a.jsonl", "{\"t\":\"{\"a\":1}\",\"id\":5}\n")).isFalse();
  }

  @Test
  void aTerminatorInPlaceOfAByteTakesNoBookAway() throws IOException {
    byte[] sound = MarcSamples.utf8(book("4217", "003 Lib", TITLE));
    for (int at = 0; at < sound.length; at++) {
      byte[] split = sound.clone();
      split[at] = 0x1D;
      Loaded loaded = Loaded.withRejects("a.mrc", split, "source", "s");
      if (loaded.unidentified == null) {
        assertThat(Stream.concat(loaded.ids().stream(), loaded.unread.stream()))
            .as("byte %d: %s", at, loaded.rejects)
            .contains("s:4217");
      }
    }
  }

  @Test
  void aLineThatRunsIntoTheNextTellsBoth() throws IOException {
    assertThat(unread("a.jsonl", "{\"id\":12,\"t\":\"cu{\"id\":13}\n")).containsOnly("12", "13");
  }

  @Test
  void aFieldThatRunsIntoTheNextDoesNotPassForIt() throws IOException {
    String book = new String(MarcSamples.utf8(book("42", "003 Lib", TITLE)), UTF_8);
    assertThat(isUnidentified("a.mrc", book.replace("\u001ELib", "Lib"))).isTrue();
  }

  @Test
  void nullsAndLinesThatAreNoRecordsHideNone() throws IOException {
    for (String line : List.of("\u001A", "Export terminé", "\u001B[1m30 rows", "done {\"n\":3}")) {
      assertThat(isUnidentified("a.csv", "id,t\n1,a\n" + line + "\n")).as(line).isFalse();
      assertThat(isUnidentified("a.jsonl", "{\"id\":1}\n" + line + "\n")).as(line).isFalse();
    }
    for (String members : List.of("\"id\":null,\"t\":\"é\"", "\"t\":\"é\"", "\"id\":null,\"t")) {
      assertThat(isUnidentified("a.jsonl", "{" + members + "}\n")).as(members).isFalse();
    }
    String book = new String(MarcSamples.utf8(book("1", TITLE)), UTF_8);
    assertThat(isUnidentified("a.mrc", book + "20270108 the export is slow\n" + book)).isFalse();
  }

  @Test
  void jsonTellsItBehindTheFault() throws IOException {
    String badByte = "{\"t\":[\"é\"],\"by\":{\"id\":9},\"ID\":1}";
    assertThat(unread("a.json", "[" + badByte + ",{\"id\":2}]")).containsExactly("1");
    assertThat(unread("a.jsonl", badByte + "\n{\"t\":\"7\" disc\",\"id\":\"2\"}\n{\"id\":3,\"t\n"))
        .containsOnly("1", "2", "3");
    assertThat(unread("a.jsonl", "{\"by\":{\"id\":9}\"t\":1,\"id\":4}\n")).containsOnly("4");
    String marc = "{\"leader\":\"00000nam a2200000 a 4500\" \"fields\":[{\"001\":\"5\"}]}\n";
    assertThat(unread("a.marc.json", marc + marc.replace("nam", "dam").replace("\"5", "\"6")))
        .containsOnly("5");
    assertThat(unread("a.marc.json", marc.replace("\"5", "\"{5}"))).containsOnly("{5}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "meta.id | \"meta\":{\"id\":\"102\"}",
        "_id.$oid | \"_id\":{\"$oid\":\"102\"}",
        "id | \"id\":102.0",
        "Sys No | \"Sys No\":102"
      })
  void jsonTellsItInAnySpellingBehindABadValue(String column, String member) throws IOException {
    String record = "{\"t\":[{\"u\":\"é\"}]," + member + "}";
    for (String text : List.of(record + "\n", "[" + record + "]")) {
      Loaded loaded = Loaded.withRejects("a.json", text.getBytes(ISO_8859_1), "id", column);
      assertThat(loaded.unread).containsOnly("102");
    }
  }

  @Test
  void aLineThatIsTooLongTellsItFromItsStart() throws IOException {
    for (int length : new int[] {InputLimits.RECORD_BYTES, 3 * InputLimits.RECORD_BYTES}) {
      String value = "x".repeat(length);
      assertThat(unread("a.jsonl", "{\"id\":1,\"t\":\"" + value + "\"}\n")).containsExactly("1");
      String marc = "{\"fields\":[{\"001\":\"2\"},{\"009\":\"" + value + "\"}]}\n";
      assertThat(unread("a.marc.json", marc)).containsExactly("2");
      assertThat(
              isUnidentified("a.jsonl", "{\"by\":{\"id\":9},\"t\":\"" + value + "\",\"id\":1}\n"))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void onlyALiveBookTellsIt(String name) throws IOException {
    Record deleted = book("2", TITLE);
    deleted.getLeader().setRecordStatus('d');
    Record authority = book("3", TITLE);
    authority.getLeader().setTypeOfRecord('z');
    String text =
        new String(MarcSamples.file(name, book("1", TITLE), deleted, authority), UTF_8)
            .replaceAll("[$\u001F]aSalt", "  Salt")
            .replace(" code=\"a\"", "")
            .replace("\"subfields\"", "\"parts\"");
    Loaded loaded = Loaded.withRejects(name, text.getBytes(UTF_8), "source", "s");
    assertThat(loaded.rejects).hasSize(3);
    assertThat(loaded.unread).containsOnly("s:1");
  }

  @Test
  void aBookThatDoesNotFitItsDirectoryTellsIt() throws IOException {
    String cut = new String(MarcSamples.utf8(book("1", TITLE)), UTF_8);
    String next = new String(MarcSamples.utf8(book("2", TITLE)), UTF_8);
    assertThat(unread("a.mrc", cut.substring(0, cut.length() - 5) + next)).containsExactly("1");
  }

  @Test
  void aBookWithADamagedDirectoryTellsAnIdInASubfield() throws IOException {
    String text =
        new String(MarcSamples.utf8(book("1", TITLE, "999   $c7")), UTF_8)
            .replace("Salt", "Sa\u001Elt");
    assertThat(
            Loaded.withRejects("a.mrc", text.getBytes(UTF_8), "source", "s", "id", "999$c").unread)
        .containsExactly("s:7");
  }

  @ParameterizedTest
  @CsvSource({"a.mrc,001", "a.mrc,999$c", "a.marc.json,001", "a.marc.json,999$c"})
  void noLostByteOrStrayTerminatorTakesABookAwayUnnoticed(String name, String place)
      throws IOException {
    Record book = book("42", "003 Lib", TITLE, "260   $c1990", "999   $c42$d9");
    byte[] sound = MarcSamples.file(name, book);
    byte[] next = MarcSamples.file(name, book("8", TITLE, "999   $c8"));
    String text = new String(sound, ISO_8859_1);
    int id = place.equals("001") ? text.indexOf("42") : text.lastIndexOf("42");
    // Damage to the id and what names it, or to the record's kind, can give a sound other record.
    for (int at = 8; at < sound.length - 1; at++) {
      byte[] stray = sound.clone();
      stray[at] = 0x1E;
      for (byte[] damaged : List.of(stray, ArrayUtils.remove(sound, at))) {
        byte[] file = ArrayUtils.addAll(ArrayUtils.addAll(next, damaged), next);
        Loaded loaded = Loaded.withRejects(name, file, "source", "s", "id", place);
        if (Math.abs(at - id) > 2 && loaded.unidentified == null && !lacksId(loaded)) {
          assertThat(Stream.concat(loaded.ids().stream(), loaded.unread.stream()))
              .as("byte %d: %s", at, loaded.rejects)
              .contains("s:42");
        }
      }
    }
  }

  @Test
  void aShiftedDirectoryOrALostStartDoesNotPassForAMissingId() throws IOException {
    String book = new String(MarcSamples.utf8(book("42", "003 Lib", TITLE)), UTF_8);
    assertThat(unread("a.mrc", book + book.substring(0, 39) + "\n" + book.substring(39)))
        .containsExactly("42");
    String line = new String(MarcSamples.file("a.marc.json", book("42", TITLE)), UTF_8).strip();
    assertThat(
            isUnidentified("a.marc.json", line + "\n" + line.substring(line.indexOf("245")) + "\n"))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "a.mrk, (?s)^.*(?==003)",
    "a.mrk, (?s)^.*(?==260)",
    "a.mrc, (?s)^.{12}",
    "a.marc.json, (?<=r2)\""
  })
  void aBookWithoutItsStartOrItsIdsEndIsKeptOrUnidentified(String name, String lost)
      throws IOException {
    Record whole =
        book(
            "r2",
            "003 Lib",
            TITLE,
            "260   $c1990",
            "300   $a9 p.",
            "500   $aA",
            "500   $aB",
            "500   $aC");
    String sound = new String(MarcSamples.file(name, book("r1", TITLE)), UTF_8) + "\n";
    String book = new String(MarcSamples.file(name, whole), UTF_8);
    byte[] file = (sound + book.replaceFirst(lost, "")).getBytes(UTF_8);
    Loaded loaded = Loaded.withRejects(name, file, "source", "s");
    assertThat(loaded.unidentified != null || loaded.unread.contains("s:r2"))
        .as("%s", loaded.rejects)
        .isTrue();
  }

  @Test
  void aSecondParagraphOfANoteHidesNoBook() throws IOException {
    String file =
        new String(MarcSamples.mrk(book("1", TITLE, "520   $aOne. Two.", "700 1 $aOther")), UTF_8);
    assertThat(isUnidentified("a.mrk", file.replace("One. ", "One.\n\n"))).isFalse();
  }

  private static boolean lacksId(Loaded loaded) {
    return loaded.rejects.stream().anyMatch(reject -> reject.contains("has no id"));
  }

  @Test
  void aRejectWhoseIdDamageHidesIsUnidentified() throws IOException {
    for (String id : List.of("#REF!", "9.91235E+15", "1é")) {
      assertThat(isUnidentified("a.csv", "id,t\n" + id + ",a\n")).as(id).isTrue();
    }
    assertThat(isUnidentified("a.csv", "id,t\n#REF!,a,b\n")).isTrue();
    assertThat(isUnidentified("a.csv", "id,t\n55éa b\n")).isTrue();
    assertThat(isUnidentified("a.csv", "t,id,y\na,b,5é,1990\n")).isTrue();
    assertThat(isUnidentified("a.jsonl", "{\"id\":1}\n{\"t\":\"cut\n")).isTrue();
    assertThat(isUnidentified("a.json", "[{\"id\":1},{\"id\":\"é\"}]")).isTrue();
    String book = new String(MarcSamples.utf8(book("1", TITLE)), UTF_8);
    assertThat(isUnidentified("a.mrc", book.substring(0, 40) + book)).isTrue();
  }

  @Test
  void aRejectThatPlainlyHasNoIdIsNotUnidentified() throws IOException {
    assertThat(isUnidentified("a.csv", "t,id,y\na,,1\nb,NULL,2\n(2 rows)\n")).isFalse();
    assertThat(isUnidentified("a.jsonl", "{\"t\":1}\nexported 1 record\n7\n")).isFalse();
    Record authority = book("3", TITLE);
    authority.getLeader().setTypeOfRecord('z');
    for (String name : List.of("a.mrc", "a.xml", "a.marc.json", "a.mrk")) {
      byte[] file = MarcSamples.file(name, book("", TITLE), authority);
      assertThat(isUnidentified(name, new String(file, UTF_8))).as(name).isFalse();
    }
    String book = new String(MarcSamples.utf8(book("1", TITLE)), UTF_8);
    assertThat(isUnidentified("a.mrc", book + "Warning: the export is slow today\n" + book))
        .isFalse();
  }

  private static boolean isUnidentified(String name, String text) throws IOException {
    Loaded loaded = Loaded.withRejects(name, text.getBytes(ISO_8859_1), "source", "s");
    assertThat(loaded.rejects).isNotEmpty();
    return loaded.unidentified != null;
  }

  private static List<String> unread(String name, String text) throws IOException {
    return Loaded.withRejects(name, text.getBytes(ISO_8859_1), "source", "s").unread.stream()
        .map(id -> id.substring("s:".length()))
        .toList();
  }
}

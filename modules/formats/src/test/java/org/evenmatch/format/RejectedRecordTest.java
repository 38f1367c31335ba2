package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** Which rejects have an id. The files are in Latin-1, so that each é is an undecodable byte. */
class RejectedRecordTest {
  private static final String TITLE = "245 10$aSalt orchards";

  @Test
  void aRowOfTheRightWidthHasItsId() throws IOException {
    assertThat(read("a.csv", "id,t\n1,é\n4,sound\n").unread).containsExactly("s:1");
    String id = "x".repeat(InputLimits.ID_BYTES - 2);
    assertThat(read("a.csv", "t,id\né," + id + "\n").unread).containsExactly("s:" + id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2,a,b", "3", ",a", " ,a", "NULL,a", "NA,é", "#REF!,a", "9.9E+15,a", "5é,a"})
  void anyOtherRowHasNone(String row) throws IOException {
    assertNoIds(read("a.csv", "id,t\n1,a\n" + row + "\n"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "meta.id | \"meta\":{\"id\":\"102\"}",
        "_id.$oid | \"_id\":{\"$oid\":\"102\"}",
        "id | \"by\":{\"id\":9},\"id\":102.0",
        "Sys No | \"Sys No\":102"
      })
  void wholeJsonHasItsIdOnEitherSideOfABadValue(String column, String member) throws IOException {
    String bad = "\"t\":[{\"u\":\"é\"}]";
    for (String record : List.of("{" + bad + "," + member + "}", "{" + member + "," + bad + "}")) {
      for (String text : List.of(record + "\n", "[" + record + "]")) {
        Loaded loaded = Loaded.withRejects("a.json", text.getBytes(ISO_8859_1), "id", column);
        assertThat(loaded.unread).as(text).containsExactly("102");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':2,'t':'cut",
        "{'id':2,'t':'é','u':'cut",
        "{'id':2,'t':'é'}{'id':3}",
        "{'id':2,'t':'7' disc'}",
        "{'id':2,'t':'a','id':3}",
        "{'id':2,'ID':3}",
        "{'id':[2,3]}",
        "{'id':'é'}",
        "{'t':'é'}",
        "'id':2}",
        "exported 1 record"
      })
  void anyOtherLineOfJsonHasNone(String line) throws IOException {
    assertNoIds(read("a.jsonl", "{\"id\":1}\n" + line.replace('\'', '"') + "\n"));
  }

  @Test
  void aLineThatIsTooLongHasNoId() throws IOException {
    String line = "{\"id\":1,\"t\":\"" + "x".repeat(InputLimits.RECORD_BYTES) + "\"}\n";
    assertThat(read("a.jsonl", line).rejected)
        .singleElement()
        .matches(reject -> reject.id() == null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void ofMarcOnlyALiveBookHasIt(String name) throws IOException {
    Record authority = book("3", TITLE);
    authority.getLeader().setTypeOfRecord('z');
    String text = marc(name, book("1", TITLE), authority).replace("Salt", "Salé");
    Loaded loaded =
        Loaded.withRejects(name, text.getBytes(ISO_8859_1), "source", "s", "encoding", "utf-8");
    assertThat(loaded.rejects).hasSize(2);
    assertThat(loaded.unread).containsExactly("s:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.marc.json", "a.mrk"})
  void marcThatBreaksOffHasNone(String name) throws IOException {
    String whole = marc(name, book("1", TITLE));
    String cut = whole.substring(0, whole.indexOf("orchards"));
    assertNoIds(read(name, cut + marc(name, book("2", TITLE)) + "\n"));
  }

  private static void assertNoIds(Loaded loaded) {
    assertThat(loaded.rejected).isNotEmpty().allMatch(reject -> reject.id() == null);
  }

  private static String marc(String name, Record... records) {
    return new String(MarcSamples.file(name, records), ISO_8859_1);
  }

  private static Loaded read(String name, String text) throws IOException {
    return Loaded.withRejects(name, text.getBytes(ISO_8859_1), "source", "s");
  }
}

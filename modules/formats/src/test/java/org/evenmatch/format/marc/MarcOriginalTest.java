package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.input.UndecodedBytes;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

class MarcOriginalTest {
  private static final String TITLE = "245 10$aThe salt road /$cby Ida Lunt.";

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void everyFieldComesBackInItsOrder(String name) throws IOException {
    String[] fields = {
      "005 20240101000000.0",
      "949 1 $aZ 12$x$9local",
      TITLE,
      "500   $aSee Łódź, 東京 & 𠮷 <b>.",
      "856 40$uhttp://example.org/?a=1&amp;b=2",
      "CAT   $ab"
    };
    assertThat(originals(name, MarcSamples.file(name, book("7", fields))))
        .containsExactly("001 7\n" + String.join("\n", fields));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void lengthsBeyondThoseOfIso2709AreKept(String name) throws IOException {
    List<String> fields = new ArrayList<>(List.of(TITLE));
    IntStream.range(0, 2000).forEach(i -> fields.add("852   $a" + i + "-".repeat(60)));
    fields.add("905 0 $a" + "é".repeat(7000));
    assertThat(originals(name, MarcSamples.file(name, book("7", fields.toArray(String[]::new)))))
        .containsExactly("001 7\n" + String.join("\n", fields));
  }

  @ParameterizedTest
  @ValueSource(strings = {TITLE, "245 10$aBu\u0308cher"})
  void marc8ComesBackAsUtf8(String title) throws IOException {
    String[] fields = {
      title, "500   $aMu\u0308ller$Bs", "650  0$aМосква$xH₂O", "856 40$uhttp://example.org/?a&amp;b"
    };
    assertThat(originals("a.mrc", MarcSamples.marc8(book("7", fields))))
        .containsExactly("001 7\n" + String.join("\n", fields));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void undecodableBytesOfUnusedFieldsAreKept(String name) throws IOException {
    for (char raw = 0x80; raw <= 0xFF; raw++) {
      String[] fields = {
        "009 t~z",
        "245 10$aŁódź",
        "590 ~1$aM~ller$qb~",
        "591   $a" + "~-".repeat(raw == 0xE2 ? 70_000 : 1)
      };
      String file = new String(MarcSamples.file(name, book("7", fields)), ISO_8859_1);
      // The samples' writer takes no such code, so q stands for it.
      assertThat(
              originals(
                  name, file.replaceAll("q(?=b|\")", "~").replace('~', raw).getBytes(ISO_8859_1)))
          .containsExactly(
              "001 7\n"
                  + String.join("\n", fields)
                      .replace('q', '~')
                      .replace('~', (char) (0xEF00 + raw)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void soIsEachByteOfACutCharacter(String name) throws IOException {
    String file =
        new String(MarcSamples.file(name, book("7", TITLE, "590   $a~^, é~^")), ISO_8859_1);
    assertThat(originals(name, file.replace("~^", "\u00E6\u009D").getBytes(ISO_8859_1)).getFirst())
        .endsWith("$a\uEFE6\uEF9D, é\uEFE6\uEF9D");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "M~ller",
        "\u001B(Nab~c\u001B(B",
        "\u001B$1!2H~!?5\u001B(B",
        "\u001B$1!2H!~5!?5\u001B(B"
      })
  void soAreThoseThatMarc8Lacks(String note) throws IOException {
    String file =
        new String(
                MarcSamples.utf8(
                    book("7", "245 10$aH\u001Bb2\u001BsO", "590   $a" + note.replace('$', '^'))),
                ISO_8859_1)
            .replace('^', '$');
    List<String> both = new ArrayList<>();
    for (char raw : new char[] {0xFC, 0xFF}) {
      byte[] bytes = file.replace('~', raw).getBytes(ISO_8859_1);
      both.addAll(originals("a.mrc", bytes));
      assertThat(Loaded.withRejects("a.mrc", bytes, "source", "s").lossy).isNotNull();
    }
    assertThat(both)
        .doesNotHaveDuplicates()
        .allMatch(text -> text.contains("傲") == note.contains("!2H"));
  }

  @ParameterizedTest
  @CsvSource({"EUC-JP, 0xA9, 0xA1", "ISO-2022-JP, 0x29, 0x21"})
  void theTextAfterAnUnknownWideCharacterStaysInStep(Charset charset, int first, int second) {
    byte[] bytes = "日本中文".getBytes(charset);
    int at = new String(bytes, ISO_8859_1).startsWith("\u001B") ? 5 : 2;
    bytes[at] = (byte) first;
    bytes[at + 1] = (byte) second;
    assertThat(UndecodedBytes.text(bytes, 0, bytes.length, charset))
        .isEqualTo("日" + UndecodedBytes.mark(first) + UndecodedBytes.mark(second) + "中文");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Shift_JIS", "Big5", "EUC-KR"})
  void whereTheStepIsLostTheBytesAreKeptUpToAscii(Charset charset) {
    byte[] bytes = "..中文 中文".getBytes(charset);
    bytes[0] = (byte) (charset.name().equals("Shift_JIS") ? 0x87 : 0xFF);
    bytes[1] = (byte) (charset.name().equals("Shift_JIS") ? 0x8A : 0xA4);
    StringBuilder expected = new StringBuilder();
    for (int at = 0; at < 6; at++) {
      expected.append(bytes[at] < 0 ? UndecodedBytes.mark(bytes[at]) : (char) bytes[at]);
    }
    assertThat(UndecodedBytes.text(bytes, 0, bytes.length, charset)).isEqualTo(expected + " 中文");
  }

  @Test
  void anEarlierReleasesSignForUndecodableBytesStillReads() {
    byte[] stored =
        "00000nam a2200000 a 4500590  \u001Fa\u00FD\u00C3\u00A9\u00FD\u001E".getBytes(ISO_8859_1);
    assertThat(MarcOriginal.read(stored).fields())
        .map(WholeField::toString)
        .containsExactly("590   $a\uFFFDé\uFFFD");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void recordsWithUndecodableBytesAreCounted(String name) throws IOException {
    byte[] clean =
        MarcSamples.file(
            name,
            book("6", TITLE, "500   $aThe file's own \uFFFD"),
            book("7", TITLE, "500   $aM~ller", "500   $aM~ller"),
            book("7", "852   $aM~ller"),
            book("8", TITLE),
            book("8", "852   $aM~ller"),
            book("9", TITLE));
    byte[] damaged = new String(clean, ISO_8859_1).replace('~', 'ü').getBytes(ISO_8859_1);
    assertThat(Loaded.withRejects(name, clean, "source", "s").lossy).isNull();
    assertThat(Loaded.withRejects(name, damaged, "source", "s").lossy)
        .isEqualTo(new LossyOriginals(2, "s:7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['x']",
        "{'a': 'x'}",
        "{'subfields': 'x'}",
        "{'subfields': [{'a': ['x']}]}",
        "{'subfields': [{'ab': 'x'}]}"
      })
  void recordsWithMalformedJsonPartsAreCounted(String note) throws IOException {
    String json =
        "{'leader': '00000nam a2200000 a 4500', 'fields': [{'001': '7'}, {'500': %s}]}"
            .formatted(note)
            .replace('\'', '"');
    assertThat(Loaded.withRejects("a.marc.json", json.getBytes(UTF_8), "source", "s").lossy)
        .isEqualTo(new LossyOriginals(1, "s:7"));
  }

  @Test
  void theTextsInAListUnderASubfieldsCodeAreKept() throws IOException {
    String json =
        """
        {"leader": "00000nam a2200000 a 4500", "fields": [{"001": "7"},\
         {"590": {"subfields": [{"a": ["x", [1, null], {"#text": "y"}]}, {"b": []}, {"c": "z"}]}}]}
        """;
    assertThat(originals("a.marc.json", json.getBytes(UTF_8)))
        .containsExactly("001 7\n590   $ax$a1$ay$cz");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "10Bound with | 10$?Bound with",
        "10é$aShelf | 10$aShelf",
        "10é | 10$?é",
        "10Bound with$aShelf | 10$?Bound with$aShelf"
      })
  void textBeforeANotesSubfieldsIsWrittenAsMarcXml(String content, String written)
      throws IOException {
    String text =
        new String(MarcSamples.mrk(book("7", "590 10$aX")), UTF_8).replace("10$aX", content);
    RecordChunk chunk =
        Loaded.withRejects("a.mrk", text.getBytes(UTF_8), "source", "s").chunks.getFirst();
    ByteWriter xml = new ByteWriter();
    MarcFormat.MARCXML.write(
        MarcOriginal.read(Objects.requireNonNull(chunk.originals().get(0))), "7", xml);
    assertThat(originals("a.xml", Arrays.copyOf(xml.array(), xml.size())))
        .containsExactly("001 7\n590 " + written);
  }

  @Test
  void textCannotBreakOutOfItsField() throws IOException {
    String json =
        """
        {"fields": [{"FMT": "BK"}, {"001": "7"}, {"245": {"subfields": [{"a": "A\\u001fbB\\u001e500C"}], "ind1": "1"}},\
         {"9999": {"subfields": [{"a": "x"}]}}], "leader": "00000nam a2200000 a 4500"}
        """;
    assertThat(originals("a.marc.json", json.getBytes(UTF_8)))
        .containsExactly("FMT BK\n001 7\n245 1 $aA&#x001F;bB\u001E500C\n9999   $ax");
  }

  @Test
  void theFurtherPartsOfARecordJoinItsOriginalEvenAtAChunksEnd() throws IOException {
    String title = "245 10$a" + "t".repeat(9000);
    List<Record> records = new ArrayList<>();
    for (int id = 0; id < 400; id++) {
      records.add(book("r" + id, title, "852   $a1"));
      records.add(book("r" + id, "852   $a2"));
    }
    records.add(book("r399", "020   $a123", "852   $a3"));
    records.add(book("r399", "852   $a4"));
    byte[] file = MarcSamples.utf8(records.toArray(Record[]::new));

    assertThat(Loaded.withRejects("a.mrc", file, "source", "s").chunks).hasSize(2);
    assertThat(originals("a.mrc", file))
        .hasSize(400)
        .allMatch(original -> original.contains(title + "\n852   $a1\n852   $a2"))
        .last()
        .isEqualTo(
            "001 r399\n" + title + "\n852   $a1\n852   $a2\n020   $a123\n852   $a3\n852   $a4");
  }

  @Test
  void originalsDoNotShortenAChunk() throws IOException {
    Record[] records =
        IntStream.range(0, 2000)
            .mapToObj(id -> book("r" + id, TITLE, "505   $a" + "part ".repeat(1900)))
            .toArray(Record[]::new);
    assertThat(Loaded.withRejects("a.mrc", MarcSamples.utf8(records), "source", "s").chunks)
        .hasSize(1);
  }

  /** The fields of each id's last original, one a line. */
  private static List<String> originals(String name, byte[] file) throws IOException {
    Loaded loaded = Loaded.withRejects(name, file, "source", "s");
    assertThat(loaded.rejects).isEmpty();
    Map<String, String> originals = new LinkedHashMap<>();
    for (RecordChunk chunk : loaded.chunks) {
      for (int row = 0; row < chunk.rows(); row++) {
        WholeRecord record = MarcOriginal.read(Objects.requireNonNull(chunk.originals().get(row)));
        assertThat(record.leader()).matches(".{5}nam .22.{5} a 4500");
        originals.put(
            chunk.ids().text(row),
            record.fields().stream().map(WholeField::toString).collect(Collectors.joining("\n")));
      }
    }
    return List.copyOf(originals.values());
  }
}

package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.MarcStreamWriter;
import org.marc4j.marc.Record;

/** Binary MARC that is not UTF-8 is read rightly or refused, however small the file. */
class Marc8OrLatinTest {
  /** An escape in any field has the whole record converted. */
  @Test
  void fieldsThatSkipTheConversionReadAsThoseThatDoNot() throws IOException {
    Random random = new Random(1);
    String letters = "abc Z9$&;<>#x\\\u001F\u001F\u007F";
    for (int round = 0; round < 500; round++) {
      Record book =
          MarcSamples.book(
              "1", "245 10$aMüller", "250   $aedition one", "300   $a9 p.$c24 cm", "700 1 $aZ");
      byte[] part = MarcSamples.marc8(book);
      for (int left = 3, at = new String(part, StandardCharsets.ISO_8859_1).indexOf("edition");
          left > 0;
          left--) {
        part[at - 4 + random.nextInt(15)] = (byte) letters.charAt(random.nextInt(letters.length()));
      }
      byte[] whole =
          new String(part, StandardCharsets.ISO_8859_1)
              .replace("\u001FaZ\u001E", "\u001FaZ\u001B(B\u001E")
              .getBytes(StandardCharsets.ISO_8859_1);
      assertThat(Loaded.withRejects("a.mrc", part, "source", "s", "encoding", "marc8").rows())
          .isEqualTo(Loaded.withRejects("a.mrc", whole, "source", "s", "encoding", "marc8").rows());
    }
  }

  @Test
  void anUnderscoreInAnAddressIsNoSignOfLatin1() throws IOException {
    Record book = MarcSamples.book("1", "245 10$aLaws", "530   $aAt cgi?db=106_cong_public_laws");
    byte[] file =
        new String(MarcSamples.marc8(book), ISO_8859_1).replace('_', 'ö').getBytes(ISO_8859_1);
    assertThat(read(file)).isEqualTo(read(MarcSamples.utf8(book)));
  }

  private static Record book(String title) {
    return MarcSamples.book("1", "245 10$a" + title);
  }

  private static byte[] marc8(String title) {
    return MarcSamples.marc8(book(title));
  }

  private static byte[] latin1(String title) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new MarcStreamWriter(out, "ISO8859_1").write(book(title));
    byte[] bytes = out.toByteArray();
    bytes[9] = ' ';
    return bytes;
  }

  private static byte[] after(int clearRecords, byte[] last) {
    String clear = new String(marc8("Müller"), ISO_8859_1);
    return (clear.repeat(clearRecords) + new String(last, ISO_8859_1)).getBytes(ISO_8859_1);
  }

  private static List<String> read(byte[] file) throws IOException {
    return Loaded.records("a.mrc", file, "source", "s");
  }

  private static List<String> clean(String title) throws IOException {
    return read(MarcSamples.utf8(book(title)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Café",
        "Pérez",
        "Les Misérables",
        "Québec",
        "García Márquez",
        "López",
        "España",
        "König",
        "Länder",
        "São Paulo",
        "français",
        "Molière",
        "château",
        "Brontë",
        "Sáenz",
        "Guimarães",
        "Søren",
        "på",
        "Linnæus",
        "Émile",
        "Ångström",
        "Çelik",
        "©1999",
        "Nº 5",
        "¡Hola!",
        "km²"
      })
  void latin1IsRefusedUnlessNamed(String title) throws IOException {
    assertThatThrownBy(() -> read(latin1(title))).hasMessageContaining("--encoding latin1");
    assertThat(Loaded.records("a.mrc", latin1(title), "source", "s", "encoding", "latin1"))
        .isEqualTo(clean(title));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Café",
        "Pérez",
        "García",
        "España",
        "König",
        "São Paulo",
        "français",
        "Molière",
        "château",
        "Brontë",
        "Søren",
        "på",
        "Émile",
        "Ångström",
        "Dvořák",
        "Łódź",
        "Čapek",
        "Tōkyō",
        "Tolstoĭ",
        "Erdős",
        "Wałęsa",
        "©1999",
        "Straße",
        "Æsop",
        "Œuvres"
      })
  void oneWordShowsMarc8(String title) throws IOException {
    assertThat(read(marc8(title))).isEqualTo(clean(title));
  }

  @Test
  void textThatReadsBothWaysNeedsAClearRecordOrTheOption() throws IOException {
    byte[] either = marc8("Miloš");
    assertThatThrownBy(() -> Loaded.withRejects("a.mrc", either, "source", "s"))
        .hasMessageContainingAll("record 1", "--encoding latin1", "--encoding marc8");
    assertThat(Loaded.records("a.mrc", either, "source", "s", "encoding", "marc8"))
        .isEqualTo(clean("Miloš"));
    assertThat(read(after(1, either))).endsWith(clean("Miloš").getFirst());
  }

  @Test
  void aLatin1RecordAmongMarc8IsRejected() throws IOException {
    assertThat(Loaded.withRejects("a.mrc", after(3, latin1("Café")), "source", "s").rejects)
        .singleElement()
        .asString()
        .contains("record 4");
    assertThatThrownBy(() -> read(after(50, latin1("Café")))).hasMessageContaining("record 51");
    assertThatThrownBy(() -> read(after(500, latin1("Café à Québec"))))
        .hasMessageContaining("record 501");
  }

  @Test
  void oneMisplacedMarkDoesNotRefuseALargeMarc8File() throws IOException {
    assertThat(read(after(100, latin1("Tuèbner")))).hasSize(101);
  }

  @Test
  void brokenUtf8IsRejectedButAWrittenReplacementCharacterIsText() throws IOException {
    String whole = new String(MarcSamples.utf8(book("Été à X")), ISO_8859_1);
    assertThatThrownBy(() -> read(whole.replace('X', 'é').getBytes(ISO_8859_1)))
        .hasMessageContaining("field 245");
    assertThat(clean("Caf\uFFFD").getFirst()).contains("[Caf\uFFFD]");
  }

  @ParameterizedTest
  @CsvSource({"cze, Počasí", "pol, Wiązanka", "hrv, Kuća i oči", "rum, Pâine", "slv, Učenje"})
  void latin2IsNotTakenForMarc8InItsOwnLanguages(String language, String title) throws IOException {
    Record book = MarcSamples.book("1", "008 " + " ".repeat(35) + language, "245 10$a" + title);
    ByteArrayOutputStream latin2 = new ByteArrayOutputStream();
    new MarcStreamWriter(latin2, "ISO8859_2").write(book);
    assertThatThrownBy(() -> read(latin2.toByteArray())).hasMessageContaining("--encoding latin2");
    assertThat(Loaded.records("a.mrc", latin2.toByteArray(), "source", "s", "encoding", "latin2"))
        .isEqualTo(read(MarcSamples.utf8(book)));
  }

  @Test
  @KnownIssue(value = "it has the bytes of sound MARC-8", failsAt = "title")
  void latin1ThatDeclaresMarc8AndIsValidMarc8KeepsItsTitle() throws IOException {
    assertThat(read(latin1("Tâoism")).getFirst()).as("title").contains("Tâoism");
  }

  @Test
  void latin1ThatIsSpelledLikeMarc8NeedsItsEncodingNamed() throws IOException {
    assertThat(Loaded.records("a.mrc", latin1("Tâoism"), "source", "s", "encoding", "latin1"))
        .singleElement()
        .asString()
        .contains("Tâoism");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bolesław", "Miłosz", "Kanał", "Łowcy", "Prządka"})
  void whatPolishCannotSpellInLatin2ShowsMarc8(String title) throws IOException {
    Record book = MarcSamples.book("1", "008 " + " ".repeat(35) + "pol", "245 10$a" + title);
    assertThat(read(MarcSamples.marc8(book))).isEqualTo(read(MarcSamples.utf8(book)));
  }

  @Test
  void oneSpellingDoesNotOutweighLeadersThatDeclareUnicode() throws IOException {
    assertThatThrownBy(() -> read(declaringUnicode(latin1("Tâoism"), latin1("Tâoists of Tâo"))))
        .hasMessageContainingAll("record 1", "--encoding latin1", "--encoding marc8");
    assertThat(read(declaringUnicode(marc8("Müller"), marc8("García"))))
        .containsExactly(clean("Müller").getFirst(), clean("García").getFirst());
    assertThat(read(declaringUnicode(marc8("López"), marc8("中國"))))
        .startsWith(clean("López").getFirst());
  }

  private static byte[] declaringUnicode(byte[]... records) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (byte[] record : records) {
      record[9] = 'a';
      file.writeBytes(record);
    }
    return file.toByteArray();
  }
}

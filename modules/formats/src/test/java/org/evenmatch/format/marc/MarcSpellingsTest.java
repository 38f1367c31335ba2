package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MARC-8 and mnemonics give the record that UTF-8 gives. A caret stands for the escape. */
class MarcSpellingsTest {
  private static final String LEADER = "00000nam\\a2200000\\a\\4500\n";

  /** YAZ converts these so. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ^$1!04!# !7o^(B         | 中\u3000國
          ^$1!04!uY"*4"39^(B      | 中𡋄𢔛𢱍
          ^(S0Rk}p A41 mal^(B     | «Οθων Α\u0374» και
          ^$)1¡°´¡·ï^)!E          | 中國
          ^$-1¡°´ and ¡·ï         | 中 and 國
          ^$1!04^)!E!7o^(B        | 中國
          ^$1!04â^(Be &#x20000;   | 中é 𠀀
          ^)2à¢´                  | א\u05F44
          """)
  void soundMarc8(String raw, String text) throws IOException {
    assertThat(read("a.mrc", marc8(raw))).isEqualTo(clean(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"^$)1¡°´¡·", "^$1!04^)!E!7", "^$1!04ÿ!7o^(B"})
  void faultyChineseIsUnreadable(String raw) {
    assertThatThrownBy(() -> read("a.mrc", marc8(raw))).hasMessageContaining("MARC-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {yen}500 {sect} 218 m{sup2}        | ¥500 § 218 m²
          {laquo}{frac12}{mdash}{agr}{raquo} | «½—α»
          Vi{dotb}êt s{hooka}ư               | Việt sử
          {acute}{agr} {macr}𐐀               | ά 𐐀\u0304
          {acute}&#x3B1; {other} {CD}        | ά {other} {CD}
          """)
  void mnemonics(String spelled, String text) throws IOException {
    assertThat(read("a.mrk", mrk("=LDR  " + LEADER + "=001  1\n=245  10$a" + spelled + "\n\n")))
        .isEqualTo(clean(text));
  }

  @Test
  void aCyrillicMnemonicIsNotTransliterated() {
    byte[] file = mrk("=LDR  " + LEADER + "=001  1\n=245  10$a{ZHcy}{ucy}{kcy}\n\n");
    assertThatThrownBy(() -> read("a.mrk", file)).hasMessageContaining("{ZHcy}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\\\\$aLocal", "\\\\$aOf twenty-four bytes", "local", "A note without subfields"})
  void aField000CostsItsWholeRecordAndNoOther(String data) throws IOException {
    for (String leader : List.of("=LDR  " + LEADER, "=000  " + LEADER)) {
      String first = leader + "=001  1\n=245  10$aA\n=000  " + data + "\n=700  1\\$aB\n";
      Loaded loaded =
          Loaded.withRejects(
              "a.mrk", mrk(first + leader + "=001  2\n=245  10$aC\n\n"), "source", "s");
      assertThat(loaded.ids()).containsExactly("s:2");
      assertThat(loaded.rejects).singleElement().asString().contains("record 1", "tag 000");
    }
  }

  private static byte[] mrk(String text) {
    return text.getBytes(UTF_8);
  }

  /** Takes the title's bytes as they look in Latin-1. */
  private static byte[] marc8(String title) {
    byte[] blank =
        MarcSamples.marc8(MarcSamples.book("1", "245 10$a" + "#".repeat(title.length())));
    return new String(blank, ISO_8859_1)
        .replace("#".repeat(title.length()), title.replace('^', '\u001B'))
        .getBytes(ISO_8859_1);
  }

  private static List<String> clean(String title) throws IOException {
    return read("a.mrc", MarcSamples.utf8(MarcSamples.book("1", "245 10$a" + title)));
  }

  private static List<String> read(String name, byte[] file) throws IOException {
    return Loaded.records(name, file, "source", "s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ^(3GH &#x200F;GH^(B | \u0627\u0628 \u200F\u0627\u0628
          ^(2`a&#x200f;^(B x  | \u05D0\u05D1\u200F x
          ^(NRU&#x2116;S^(B   | ру№с
          ^(NRU<U+2116>S^(B   | ру№с
          ^(Sab&#x1F00;ab^(B  | αβἀαβ
          """)
  void aReferenceNeedsNoEscapeToAscii(String raw, String text) throws IOException {
    assertThat(read("a.mrc", marc8(raw))).isEqualTo(clean(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#####nam#a22#####3i#4500",
        "^^^^^nam^a22^^^^^^a^4500",
        "00000NAM  2200000 a 4500"
      })
  void leadersWithTheTag000NeedNoBlankLines(String leader) throws IOException {
    String text =
        "=000  %1$s\n=001  1\n=245  10$aA\n=000  %1$s\n=001  2\n=245  10$aB\n\n".formatted(leader);
    assertThat(read("a.mrk", mrk(text))).hasSize(2);
  }
}

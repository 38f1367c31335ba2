package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.Normalizer2;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoldTest {
  private final Fold fold = new Fold();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "  The CAT, in a hat!  |the cat in a hat",
        "Brontë — Ÿvés|bronte yves",
        "Straße ẞ ΟΔΟΣ ς|strasse ss οδοσ σ",
        "İstanbul ı|istanbul ı",
        "ﬁn ½ Ⅻ ＡＢ|fin 1 2 xii ab",
        "Øre Łódź æ|øre łodz æ",
        "Война и МИЙ|воина и мии",
        "한국어 ｶﾞイド、東京|한국어 ガイド 東京",
        "हिन्दी भाषा|हिन्दी भाषा",
        "t︠s︡ar|tsar",
        "a😀𠀀_𐐀|a 𠀀 𐐨",
        "?! …|''"
      })
  void foldsAsDocumented(String text, String expected) {
    assertThat(UnicodeFold.fold(text)).isEqualTo(expected);
    assertThat(byTable(text)).isEqualTo(expected);
  }

  @Test
  void tablesEqualTheDefinitionForEveryCodePointAmongNeighboursThatCompose() {
    String[] before = {"", "a", "- ", "か", "ᄀ", "가", "ا", "ெ", "ᅡ", "אָ", "＝"};
    for (int c = 0; c <= Character.MAX_CODE_POINT; c++) {
      if (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) {
        continue;
      }
      String character = Character.toString(c);
      // Characters beyond 16 bits always take the definition's own path.
      for (int i = 0; i < (c <= Character.MAX_VALUE ? before.length : c % 64 == 0 ? 1 : 0); i++) {
        check(before[i] + character);
        check(before[i] + character + before[(i + c) % before.length]);
      }
    }
  }

  @Test
  void tablesEqualTheDefinitionOnRandomTextOfTroublesomeCharacters() {
    Normalizer2 nfkc = Normalizer2.getNFKCInstance();
    int[] troublesome =
        IntStream.range(0, Character.MIN_SURROGATE)
            .filter(c -> c < 0x1100 && !nfkc.isInert(c))
            .toArray();
    Random random = new Random(1);
    for (int trial = 0; trial < 100_000; trial++) {
      StringBuilder text = new StringBuilder();
      for (int length = random.nextInt(trial % 100 == 0 ? 400 : 7); length > 0; length--) {
        text.appendCodePoint(
            switch (random.nextInt(trial % 2 == 0 ? 3 : 5)) {
              case 0 -> random.nextInt(0x80);
              case 1 -> random.nextInt(0x500);
              case 2 -> random.nextInt(0xFC00, 0xFE00);
              case 3 -> random.nextInt(0x1E00, 0x3400);
              default -> troublesome[random.nextInt(troublesome.length)];
            });
      }
      check(text.toString());
    }
  }

  @Test
  void wordsOfAsciiEqualTheDefinition() {
    Random random = new Random(2);
    for (int trial = 0; trial < 50_000; trial++) {
      StringBuilder text = new StringBuilder();
      for (int length = random.nextInt(40); length > 0; length--) {
        int kind = random.nextInt(30);
        text.append(kind == 0 ? 'É' : kind < trial % 30 ? ' ' : (char) random.nextInt(0x80));
      }
      check(text.toString());
    }
  }

  @Test
  void commonScriptsNeedNoContext() {
    assertThat("éñßøЖйΩ東が한ع́".chars().mapToObj(c -> UnicodeFold.piece((char) c)))
        .doesNotContainNull();
  }

  private void check(String text) {
    String expected = UnicodeFold.fold(text);
    if (!byTable(text).equals(expected)) {
      assertThat(byTable(text))
          .as("%s", text.codePoints().mapToObj(Integer::toHexString).toList())
          .isEqualTo(expected);
    }
  }

  private String byTable(String text) {
    byte[] padded = ("x" + text + "y").getBytes(StandardCharsets.UTF_8);
    FieldBuilder results = new FieldBuilder(Column.missing(1));
    fold.apply(padded, 1, padded.length - 2, results);
    results.endRow();
    String alone = String.join("", results.build().texts(0));
    Column column = Column.of(List.of(List.of("x."), List.of(text), List.of(" y")));
    String inColumn = String.join("", fold.applyToAll(column).texts(1));
    return alone.equals(inColumn) ? alone : alone + " or " + inColumn;
  }
}

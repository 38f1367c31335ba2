package org.evenmatch.format.whole;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.junit.jupiter.api.Test;

class SchemaFieldsTest {
  private static final String VALID =
      "<record><leader>.{24}</leader>(<controlfield tag=\"00[1-9A-Za-z]\">[^<]*</controlfield>"
          + "|<datafield tag=\"(?!00)([0-9A-Z]{3}|[0-9a-z]{3})\" ind1=\"[0-9a-z ]\" ind2=\"[0-9a-z ]\">"
          + "(<subfield code=\"([!-~&&[^@|]]|&[a-z]+;)\">[^<]*</subfield>)+</datafield>)?</record>\n";

  @Test
  void faultsAreMendedWithoutLosingText() {
    WholeRecord faulty =
        WholeRecords.of(
            "245 #A$aTitle$ rest$é!",
            "500 A note",
            "500   Bare$aNote",
            "650  0",
            "650  01$aCats",
            "FMT BK",
            "000 x",
            "Ab1 10$aOdd");
    assertThat(faulty.fields().stream().flatMap(field -> SchemaFields.of(field).stream()))
        .map(WholeField::toString)
        .containsExactly(
            "245  a$aTitle$? rest$?é!",
            "500   $?A note",
            "500   $?Bare$aNote",
            "650  0$aCats",
            "886 1 $aFMT$bBK",
            "886 1 $a000$bx",
            "886 2 $aAb1$b10$aOdd");
    assertThat(SchemaFields.leader("00000n#m#é2200000-a\\4500"))
        .isEqualTo("00000nam  2200000 a 4500");
  }

  @Test
  void anyFieldBecomesValidAndKeepsItsSubfields() {
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 20_000; run++) {
      String tag = text(random.nextInt(8) == 0 ? random.nextInt(5) : 3, "00012Aa é", random);
      WholeField field =
          WholeField.of(tag, text(random.nextInt(9), "\u001F\u001F 1aZ#|@<\té😀", random));
      List<WholeField> valid = SchemaFields.of(field);
      ByteWriter out = new ByteWriter();
      MarcFormat.MARCXML.write(new WholeRecord(WholeRecords.LEADER, valid), "it", out);

      assertThat(new String(out.array(), 0, out.size(), UTF_8)).as("%s", field).matches(VALID);
      for (WholeField.Subfield subfield : field.subfields()) {
        assertThat(valid.getFirst().text()).contains(subfield.code() + subfield.text());
      }
    }
  }

  private static String text(int length, String alphabet, SplittableRandom random) {
    int[] letters = alphabet.codePoints().toArray();
    return Stream.generate(() -> Character.toString(letters[random.nextInt(letters.length)]))
        .limit(length)
        .collect(Collectors.joining());
  }
}

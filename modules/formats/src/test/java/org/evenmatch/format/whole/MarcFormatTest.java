package org.evenmatch.format.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.MarcReader;
import org.marc4j.MarcStreamReader;
import org.marc4j.MarcXmlReader;
import org.marc4j.marc.Record;

/** Reads what is written with MARC4J's strict readers. */
class MarcFormatTest {
  @ParameterizedTest
  @EnumSource
  void everyFieldReadsBack(MarcFormat format) {
    List<String> lines =
        List.of(
            "001 a<1>", "245 10$aTom & \"Jerry\" ]]>$bÆø 東京 \uD840\uDC0B", "500   $aa\tb\r\nc$b");
    List<Record> read = readBack(format, WholeRecords.of(lines), WholeRecords.of("001 b"));
    assertThat(read).map(MarcFormatTest::lines).containsExactly(lines, List.of("001 b"));
    assertThat(read.getFirst().getLeader().getCharCodingScheme()).isEqualTo('a');
  }

  @Test
  void charactersThatTheFormCannotHoldBecomeReferences() {
    WholeRecord record = WholeRecords.of("500   $aa\u001Bb\u001Dc\u001Ed\uFFFF");
    assertThat(lines(readBack(MarcFormat.MARC, record).getFirst()))
        .containsExactly("500   $aa\u001Bb&#x001D;c&#x001E;d\uFFFF");
    assertThat(lines(readBack(MarcFormat.MARCXML, record).getFirst()))
        .containsExactly("500   $aa&#x001B;b&#x001D;c&#x001E;d&#xFFFF;");
  }

  @Test
  void aFieldsLimitCountsBytes() {
    String fits = "505   $a" + "é".repeat(4997);
    assertThat(lines(readBack(MarcFormat.MARC, WholeRecords.of(fits)).getFirst()))
        .containsExactly(fits);
    WholeRecord over = WholeRecords.of(fits + "x");
    assertThatThrownBy(() -> readBack(MarcFormat.MARC, over))
        .hasMessageContainingAll("entity 7", "505", "10000", "MARCXML");
    assertThat(lines(readBack(MarcFormat.MARCXML, over).getFirst())).containsExactly(fits + "x");
  }

  @Test
  void aLongRecordIsContinuedWithItsTitleInTheFirstPart() {
    List<String> lines = new ArrayList<>(List.of("001 e7"));
    for (int i = 0; i < 4000; i++) {
      lines.add("035   $a(library" + i + ")é" + i);
    }
    lines.add("245 10$aTitle");
    for (int i = 0; i < 4000; i++) {
      lines.add("852   $alibrary" + i);
    }
    List<Record> parts = readBack(MarcFormat.MARC, WholeRecords.of(lines));
    assertThat(parts).hasSize(3).allMatch(part -> part.getControlNumber().equals("e7"));
    assertThat(lines(parts.getFirst())).contains("245 10$aTitle");
    assertThat(parts.stream().flatMap(part -> lines(part).stream().skip(1)).sorted().toList())
        .isEqualTo(lines.stream().skip(1).sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"952", "ITM", "240"})
  void alsoIfTheTitleComesLast(String tag) {
    List<String> lines = new ArrayList<>(List.of("001 e7"));
    for (int i = 0; i < 8000; i++) {
      lines.add(tag + "   $alibrary" + i);
    }
    lines.addAll(List.of("245 10$aTitle", "245 10$aAnother"));
    List<Record> parts = readBack(MarcFormat.MARC, WholeRecords.of(lines));
    assertThat(parts).map(part -> part.getVariableFields("245").size()).containsExactly(2, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8002})
  void lateControlFieldsGoIntoTheFirstPartToo(int title) {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 8000; i++) {
      lines.add("952   $alibrary" + i);
    }
    lines.addAll(List.of("001 e7", "008 900101s1990"));
    lines.add(title, "245 10$aTitle");
    List<Record> parts = readBack(MarcFormat.MARC, WholeRecords.of(lines));
    assertThat(parts).map(part -> part.getControlFields().size()).containsExactly(2, 1, 1);
  }

  @Test
  void theControlFieldsOfHoldingsStayInPlace() {
    List<String> lines = new ArrayList<>(List.of("001 e7", "245 10$aTitle"));
    for (int i = 0; i < 4000; i++) {
      lines.addAll(List.of("852   $alibrary" + i, "008 holding" + i));
    }
    List<Record> parts = readBack(MarcFormat.MARC, WholeRecords.of(lines));
    assertThat(parts).hasSizeGreaterThan(1);
    for (Record part : parts) {
      assertThat(part.getVariableFields("008").size())
          .isCloseTo(part.getVariableFields("852").size(), within(1));
    }
  }

  @Test
  void manyControlFieldsLeaveTheTitleInTheFirstPart() {
    List<String> lines = new ArrayList<>(List.of("001 e7"));
    lines.addAll(Collections.nCopies(100, "009 " + "x".repeat(1100)));
    lines.addAll(List.of("008 900101s1990", "245 10$aTitle"));
    Record first = readBack(MarcFormat.MARC, WholeRecords.of(lines)).getFirst();
    assertThat(first.getVariableFields(new String[] {"008", "245"})).hasSize(2);
  }

  @Test
  void linkedHoldingsStayInOnePart() {
    List<String> lines = new ArrayList<>(List.of("001 e7"));
    for (int i = 10; i < 9000; i++) {
      lines.add("852   $6880-" + i + "$a" + "x".repeat(i % 37));
      lines.add("880   $6\u200f852-" + i + "/(2/r$ay");
      lines.add("853   $8" + i + "$av.");
      lines.add("856   $ubetween");
      lines.add("863   $8" + i + ".1$a1");
    }
    List<Record> parts = readBack(MarcFormat.MARC, WholeRecords.of(lines));
    assertThat(parts).hasSizeGreaterThan(10);
    for (Record part : parts) {
      assertThat(part.getVariableFields("880")).hasSameSizeAs(part.getVariableFields("852"));
      assertThat(part.getVariableFields("863")).hasSameSizeAs(part.getVariableFields("853"));
    }
  }

  @Test
  void aGroupThatFitsNoPartIsContinuedToo() {
    List<String> lines = new ArrayList<>(List.of("001 e7", "245 10$aTitle", "853   $81$av."));
    for (int i = 1; i < 5000; i++) {
      lines.add("863   $81." + i + "$a" + i);
    }
    List<Record> parts = readBack(MarcFormat.MARC, WholeRecords.of(lines));
    assertThat(parts).hasSize(3);
    assertThat(parts.stream().flatMap(part -> lines(part).stream().skip(1)).toList())
        .isEqualTo(lines.subList(1, lines.size()));
  }

  @Test
  void fittedFieldsHaveAllTheText() {
    String text = "東".repeat(5000);
    List<WholeField> fields =
        Stream.of(
                WholeField.of("505", "00\u001Ft" + text + "\u001FrMe"),
                WholeField.of("008", text),
                WholeField.of("ITEM", "1 \u001FpBarcode"))
            .flatMap(field -> FittedFields.of(field).stream())
            .toList();
    assertThat(
            lines(
                readBack(MarcFormat.MARC, new WholeRecord(WholeRecords.LEADER, fields)).getFirst()))
        .containsExactly(
            "505 00$t" + "東".repeat(3331),
            "505 00$t" + "東".repeat(1669) + "$rMe",
            "886 1 $a008",
            "886 1 $b" + "東".repeat(3331),
            "886 1 $b" + "東".repeat(1669),
            "886 2 $aITEM$b1 $pBarcode");
  }

  private static List<String> lines(Record record) {
    return record.getVariableFields().stream().map(Object::toString).toList();
  }

  private static List<Record> readBack(MarcFormat format, WholeRecord... records) {
    ByteWriter out = new ByteWriter();
    out.write(format.header());
    for (WholeRecord record : records) {
      format.write(record, "entity 7", out);
    }
    out.write(format.footer());
    InputStream in = new ByteArrayInputStream(out.toArray());
    MarcReader reader =
        format == MarcFormat.MARC ? new MarcStreamReader(in) : new MarcXmlReader(in);
    List<Record> read = new ArrayList<>();
    while (reader.hasNext()) {
      read.add(reader.next());
    }
    return read;
  }
}

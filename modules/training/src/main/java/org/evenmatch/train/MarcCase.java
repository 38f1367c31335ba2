package org.evenmatch.train;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.RecordChunk;
import org.marc4j.MarcStreamWriter;
import org.marc4j.MarcWriter;
import org.marc4j.marc.DataField;
import org.marc4j.marc.Leader;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;

/**
 * Invented records that the MARC preset must match or keep apart. The first lines of marc-cases.txt
 * explain their notation.
 *
 * @param base the fields that each row changes
 * @param cards whether the records were copied from cards
 */
record MarcCase(String name, List<String> base, List<String> rows, boolean cards) {
  static final List<String> BOOK =
      List.of(
          "LDR am",
          "008 040506s2004    nyu                 eng d",
          "100 $aVelloway, Tarn.",
          "245 $aThe salt orchards of the northern coast",
          "260 $aNew York :$bWrenfield Press,$c2004.",
          "300 $a312 p. ;$c24 cm.");

  private static final MarcFactory FACTORY = MarcFactory.newInstance();

  static List<MarcCase> all() {
    String text =
        Uncheck.get(() -> IOUtils.toString(MarcCase.class.getResource("marc-cases.txt"), UTF_8));
    return Stream.of(text.split("\n= ")).skip(1).flatMap(MarcCase::variants).toList();
  }

  private static Stream<MarcCase> variants(String text) {
    List<String> lines = text.lines().toList();
    String name = lines.getFirst();
    boolean common = lines.get(1).startsWith("*");
    List<String> base = common ? changed(BOOK, lines.get(1)) : BOOK;
    List<String> rows = lines.subList(common ? 2 : 1, lines.size());
    MarcCase full = new MarcCase(name, base, rows, false);
    return name.endsWith("in full records")
        ? Stream.of(full)
        : Stream.of(full, new MarcCase(name + ", from cards", base, rows, true));
  }

  /** Whether a last record could join the others, so that they must score below apart_below. */
  boolean bridged() {
    return rows.getLast().startsWith("?");
  }

  /** The number of the first records, whose pairs have an answer. */
  int judged() {
    return rows.size() - (bridged() ? 1 : 0);
  }

  boolean same(int one, int other) {
    return rows.get(one).charAt(0) == rows.get(other).charAt(0);
  }

  /** The records, as a load reads them. */
  RecordChunk load() {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    MarcWriter writer = new MarcStreamWriter(file, UTF_8.name(), true);
    for (int row = 0; row < rows.size(); row++) {
      Record record = record("r" + row, changed(base, rows.get(row)));
      if (cards) {
        record.getLeader().getImplDefined2()[0] = '1';
      }
      writer.write(record);
    }
    writer.close();
    List<RecordChunk> chunks = new ArrayList<>();
    Uncheck.run(
        () ->
            RecordFiles.read(
                "case.mrc",
                new ByteArrayInputStream(file.toByteArray()),
                ReadOptions.DEFAULT.withSource("s"),
                FileUtils.getTempDirectory().toPath(),
                chunks::add));
    return chunks.getFirst();
  }

  /** Applies a row to some fields. The result is sorted, so its leader comes last. */
  static List<String> changed(List<String> fields, String row) {
    List<String> changes = row.length() < 2 ? List.of() : List.of(row.substring(2).split("\\|"));
    List<String> result = new ArrayList<>(fields);
    for (String change : changes) {
      result.removeIf(
          field -> change.startsWith(field.substring(0, 3), change.startsWith("-") ? 1 : 0));
    }
    changes.stream().filter(change -> !change.startsWith("-")).forEach(result::add);
    Collections.sort(result);
    return result;
  }

  /** In order, the fields start with any 001, which replaces the id, and end with the leader. */
  static Record record(String id, List<String> fields) {
    Record record = FACTORY.newRecord("00000nam a2200000 a 4500");
    if (!fields.getFirst().startsWith("001")) {
      record.addVariableField(FACTORY.newControlField("001", id));
    }
    for (String field : fields.subList(0, fields.size() - 1)) {
      record.addVariableField(
          field.startsWith("00")
              ? FACTORY.newControlField(field.substring(0, 3), field.substring(4))
              : dataField(field));
    }
    String codes = fields.getLast().substring(4);
    Leader leader = record.getLeader();
    leader.setTypeOfRecord(codes.charAt(0));
    leader.setImplDefined1(new char[] {codes.charAt(1), ' '});
    if (codes.length() > 2) {
      leader.getImplDefined2()[0] = codes.charAt(2);
    }
    if (codes.length() > 3) {
      leader.getImplDefined2()[2] = codes.charAt(3);
    }
    return record;
  }

  private static DataField dataField(String text) {
    String indicators = text.charAt(3) == '/' ? text.substring(4, 6).replace('_', ' ') : "  ";
    DataField field =
        FACTORY.newDataField(text.substring(0, 3), indicators.charAt(0), indicators.charAt(1));
    for (String subfield : text.substring(text.indexOf('$') + 1).split("\\$", -1)) {
      field.addSubfield(FACTORY.newSubfield(subfield.charAt(0), subfield.substring(1)));
    }
    return field;
  }
}

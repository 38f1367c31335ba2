package org.evenmatch.format;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.marc4j.MarcJsonWriter;
import org.marc4j.MarcStreamWriter;
import org.marc4j.MarcWriter;
import org.marc4j.MarcXmlWriter;
import org.marc4j.converter.impl.UnicodeToAnsel;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;

/** Makes MARC records and files for tests. */
public final class MarcSamples {
  private static final MarcFactory FACTORY = MarcFactory.newInstance();

  private MarcSamples() {}

  /** A book with fields written as {@code "008 data"} or {@code "245 10$aTitle$bsubtitle"}. */
  public static Record book(String id, String... fields) {
    Record record = FACTORY.newRecord("00000nam a2200000 a 4500");
    record.addVariableField(FACTORY.newControlField("001", id));
    for (String text : fields) {
      String tag = text.substring(0, 3);
      if (tag.startsWith("00")) {
        record.addVariableField(FACTORY.newControlField(tag, text.substring(4)));
        continue;
      }
      DataField field = FACTORY.newDataField(tag, text.charAt(4), text.charAt(5));
      for (String subfield : text.substring(7).split("\\$", -1)) {
        field.addSubfield(FACTORY.newSubfield(subfield.charAt(0), subfield.substring(1)));
      }
      record.addVariableField(field);
    }
    return record;
  }

  public static byte[] utf8(Record... records) {
    return write(out -> new MarcStreamWriter(out, "UTF-8", true), records);
  }

  public static byte[] marc8(Record... records) {
    return write(
        out -> {
          MarcWriter writer = new MarcStreamWriter(out, "ISO8859_1");
          writer.setConverter(new UnicodeToAnsel());
          return writer;
        },
        records);
  }

  public static byte[] xml(Record... records) {
    return write(out -> new MarcXmlWriter(out, "UTF-8", true), records);
  }

  public static byte[] json(Record... records) {
    return write(MarcJsonWriter::new, records);
  }

  public static byte[] mrk(Record... records) {
    StringBuilder text = new StringBuilder();
    for (Record record : records) {
      text.append("=LDR  ").append(record.getLeader().marshal()).append('\n');
      record
          .getControlFields()
          .forEach(field -> text.append("=%s  %s\n".formatted(field.getTag(), field.getData())));
      for (DataField field : record.getDataFields()) {
        text.append(
            "=%s  %s%s\n"
                .formatted(
                    field.getTag(),
                    ("" + field.getIndicator1() + field.getIndicator2()).replace(' ', '\\'),
                    field.getSubfields().stream()
                        .map(subfield -> "$" + subfield.getCode() + subfield.getData())
                        .collect(Collectors.joining())));
      }
      text.append('\n');
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** A file in the form that its name tells. */
  public static byte[] file(String name, Record... records) {
    return switch (Format.ofFile(name)) {
      case MARCXML -> xml(records);
      case MARC_JSON -> json(records);
      case MRK -> mrk(records);
      default -> utf8(records);
    };
  }

  private static byte[] write(Function<OutputStream, MarcWriter> open, Record... records) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MarcWriter writer = open.apply(out);
    Arrays.stream(records).forEach(writer::write);
    writer.close();
    return out.toByteArray();
  }
}

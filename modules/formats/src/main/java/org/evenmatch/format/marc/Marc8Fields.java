package org.evenmatch.format.marc;

import static org.evenmatch.format.marc.Marc8Converter.ESCAPE;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.BadRecord;
import org.marc4j.Constants;
import org.marc4j.marc.ControlField;
import org.marc4j.marc.DataField;
import org.marc4j.marc.Record;

/** Has marc4j convert fields of an ISO 2709 record from MARC-8, and mend their usual faults. */
final class Marc8Fields {
  /** Starts a subfield of MARC-8 Chinese from which the escapes were stripped. */
  static final String LOST_ESCAPE = "a$1!";

  /** Such text with any first character, as opposed to a price. */
  private static final Pattern STRIPPED = Pattern.compile("\\$1(?![0-9.,]*+ )[^\\x1F]{3,999}\\(B");

  private static final Pattern TO_OTHER_SET = Pattern.compile("\\e[-(,)$gbp]");

  private final Marc8Converter converter = new Marc8Converter();

  /** Whether any field has an escape of MARC-8, or has lost one. */
  static boolean hasEscapes(byte[] bytes, Iso2709Layout layout) {
    return first(bytes, layout, TO_OTHER_SET.asPredicate()) >= 0
        || withLostEscape(bytes, layout) >= 0;
  }

  /** The first field that shows that escapes were stripped from its record, or -1. */
  static int withLostEscape(byte[] bytes, Iso2709Layout layout) {
    return first(bytes, layout, text -> text.contains(LOST_ESCAPE));
  }

  static boolean mayLackEscapes(String field) {
    return field.contains(LOST_ESCAPE) || STRIPPED.matcher(field).find();
  }

  private static int first(byte[] bytes, Iso2709Layout layout, Predicate<String> test) {
    return IntStream.range(0, layout.fields())
        .filter(field -> test.test(layout.text(bytes, field, StandardCharsets.ISO_8859_1)))
        .findFirst()
        .orElse(-1);
  }

  /**
   * Converts the used fields. With {@code all} false, marc4j is spared those that it would not
   * change.
   */
  MarcRecord convertUsed(byte[] bytes, Iso2709Layout layout, boolean all, boolean lostEscapes) {
    int[] used = layout.used();
    int size = 0;
    for (int field : used) {
      if (layout.length(field) >= 9999 || size + layout.length(field) > 99_900) {
        throw new BadRecord(
            "the record's titles, names and numbers are too long for MARC-8; export it as UTF-8");
      }
      size += 12 + layout.length(field) + 1;
    }
    int[] special = Arrays.stream(used).filter(field -> !isInert(bytes, layout, field)).toArray();
    MarcRecord record = new MarcRecord(MarcRecord.Syntax.MARKUP);
    record.setLeader(layout.leader());
    if (all || Arrays.stream(special).anyMatch(layout::isControl)) {
      Record converted = convert(bytes, layout, used, lostEscapes, true);
      for (ControlField field : converted.getControlFields()) {
        record.addField(
            field.getTag(), field.getData(), MarcRecord.CONTROL + UsedTags.number(field.getTag()));
      }
      converted.getDataFields().forEach(field -> add(field, record));
      return record;
    }
    Iterator<DataField> converted =
        convert(bytes, layout, special, false, true).getDataFields().iterator();
    for (int field : used) {
      if (Arrays.binarySearch(special, field) >= 0) {
        add(converted.next(), record);
      } else {
        layout.copy(bytes, field, record);
      }
    }
    return record;
  }

  private static void add(DataField field, MarcRecord record) {
    record.startField(field.getTag());
    record.addText("" + field.getIndicator1() + field.getIndicator2());
    field
        .getSubfields()
        .forEach(subfield -> record.addSubfield(subfield.getCode(), subfield.getData()));
    record.endField(UsedTags.number(field.getTag()));
  }

  /**
   * The content of any field, with its delimiters. Only a field in another script is mended, and a
   * subfield that does not convert keeps its bytes.
   *
   * @param stripped see {@link #withLostEscape}
   */
  String content(byte[] bytes, Iso2709Layout layout, int field, int stripped) {
    String raw = layout.text(bytes, field, StandardCharsets.ISO_8859_1);
    boolean lostEscapes = stripped >= 0 && mayLackEscapes(raw);
    if ((lostEscapes || Marc8Converter.hasScriptWithBar(raw)) && raw.length() < 9999) {
      try {
        // marc4j mends a field only in a record that shows the loss.
        int[] fields = lostEscapes ? new int[] {stripped, field} : new int[] {field};
        // A used field stays as its values were read. Elsewhere a delimiter is trusted if it can be
        // one.
        boolean mend =
            lostEscapes
                || layout.key(field) != MarcRecord.UNUSED
                || Marc8Converter.cutsACharacter(raw);
        List<DataField> mended = convert(bytes, layout, fields, lostEscapes, mend).getDataFields();
        if (mended.size() == fields.length) {
          MarcRecord record = new MarcRecord(MarcRecord.Syntax.MARKUP);
          converter.restoreCodes(mended.getLast());
          add(mended.getLast(), record);
          String text = record.content(0);
          if (!lostEscapes || raw.contains(LOST_ESCAPE) || wasAllScript(raw, text)) {
            return converter.withUndefinedBytes(raw, text);
          }
        }
      } catch (BadRecord _) {
        // Its other subfields may still convert.
      }
    }
    String[] parts = raw.split("\u001F", -1);
    for (int i = 0; i < parts.length; i++) {
      int code = i > 0 && !parts[i].isEmpty() && parts[i].charAt(0) <= '~' ? 1 : 0;
      parts[i] = parts[i].substring(0, code) + converter.text(parts[i].substring(code));
    }
    return converter.withUndefinedBytes(raw, String.join("\u001F", parts));
  }

  /** marc4j drops what looks like an escape, even where it finds no script after that. */
  private static boolean wasAllScript(String raw, String mended) {
    int stretches = raw.split("\\$1", -1).length - 1;
    return raw.split("\\(B", -1).length - 1 == stretches
        && !raw.matches("(?s).*\\$1[0-9.,].*")
        && mended.codePoints().filter(Character::isIdeographic).count() >= stretches;
  }

  static BadRecord notMarc8() {
    return new BadRecord(
        "the text is neither UTF-8 nor sound MARC-8; name the file's encoding, as in --encoding windows-1252, --encoding latin1, --encoding latin2 or --encoding marc8");
  }

  /**
   * Whether a field is well-formed printable ASCII, without a character that may start a reference.
   */
  private static boolean isInert(byte[] bytes, Iso2709Layout layout, int field) {
    int start = layout.start(field);
    int end = layout.end(field);
    boolean control = layout.isControl(field);
    if (!control && (layout.length(field) < 3 || bytes[start + 2] != Constants.US)) {
      return false;
    }
    for (int at = start; at < end; at++) {
      byte c = bytes[at];
      if (c == Constants.US
          ? control || at < start + 2 || !startsSubfield(bytes, at, end)
          : c < ' ' || c > '~' || c == '&' || c == '<' || c == '\\') {
        return false;
      }
    }
    return true;
  }

  private static boolean startsSubfield(byte[] bytes, int at, int end) {
    int code = at + 2 < end && bytes[at + 2] != Constants.US ? bytes[at + 1] : 0;
    return (code >= 'a' && code <= 'z') || (code >= '0' && code <= '9');
  }

  /** Hands marc4j some fields as a record with true lengths. */
  private Record convert(
      byte[] bytes, Iso2709Layout layout, int[] fields, boolean lostEscapes, boolean mend) {
    StringBuilder directory = new StringBuilder();
    ByteWriter data = new ByteWriter(1024);
    for (int field : fields) {
      directory
          .append(layout.tag(bytes, field))
          .append(digits(layout.length(field) + 1, 4))
          .append(digits(data.size(), 5));
      data.write(bytes, layout.start(field), layout.length(field) + 1);
    }
    directory.append((char) Constants.FT);
    data.writeByte(Constants.RT);
    blankStrayEscapes(data);
    int base = 24 + directory.length();
    // marc4j restores lost escapes only under a UTF-8 label.
    String codes = layout.leader().substring(5, 8) + (lostEscapes ? " a" : "  ");
    ByteWriter record = new ByteWriter(base + data.size());
    record.write(
        (leader(base + data.size(), codes, base) + directory)
            .getBytes(StandardCharsets.ISO_8859_1));
    record.write(data.array(), 0, data.size());
    try {
      return converter.convert(record, mend);
    } catch (RuntimeException e) {
      throw notMarc8();
    }
  }

  /** In Chinese, Japanese or Korean text, marc4j cannot pass an escape that selects nothing. */
  private static void blankStrayEscapes(ByteWriter data) {
    byte[] bytes = data.array();
    int next = 0;
    for (int i = data.size() - 1; i >= 0; i--) {
      if (bytes[i] == ESCAPE && "(,)-$gbps".indexOf(next) < 0) {
        bytes[i] = ' ';
      }
      next = bytes[i] == ' ' ? next : bytes[i];
    }
  }

  private static String leader(int length, String codes, int base) {
    return digits(length, 5) + codes + "22" + digits(base, 5) + "   4500";
  }

  private static String digits(int number, int count) {
    return Integer.toString(100_000 + number).substring(6 - count);
  }
}

package org.evenmatch.format.marc;

import static org.evenmatch.format.marc.Marc8Converter.ESCAPE;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Marc8Evidence;
import org.evenmatch.format.Marc8Evidence.Verdict;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.format.marc.Iso2709Layout.Span;
import org.jspecify.annotations.Nullable;
import org.marc4j.Constants;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;

/**
 * Decodes the fields of an ISO 2709 record. Leaders mislabel the encoding both ways, so the bytes
 * decide: a record is UTF-8 if more of its special characters are valid in it than not. The rest go
 * to marc4j as MARC-8, if the {@link Marc8Detector} finds signs of it in them, or in enough of
 * their file's records.
 */
final class Iso2709Decoder {
  private static final char UNDECODED = '\uFFFD';

  /** Starts a subfield of MARC-8 Chinese from which the escapes were stripped. */
  private static final String LOST_ESCAPE = "a$1!";

  private static final Pattern SUBFIELD_CODE = Pattern.compile("\\x1F.");

  /** Notes and links of which only ASCII words count. Their addresses follow no spelling. */
  private static final List<String> ADDRESS_TAGS = List.of("530", "856");

  private final MarcFactory factory = MarcFactory.newInstance();
  private final Marc8Converter converter = new Marc8Converter();
  private final Marc8Evidence tally;
  private final List<String> unjudged;
  private final boolean marc8;
  private final @Nullable Charset charset;

  Iso2709Decoder(ReadOptions options, Marc8Evidence tally) {
    this.tally = tally;
    unjudged = ADDRESS_TAGS.stream().filter(tag -> !options.idField().startsWith(tag)).toList();
    marc8 = options.encoding() != null && options.encoding().matches("(?i)marc-?8");
    charset = options.encoding() == null || marc8 ? null : options.charset();
  }

  /** The leader and the fields of one tag, in a record that does not decode. */
  Record outline(byte[] bytes, Iso2709Layout layout, String tag) {
    Record record = newRecord(layout);
    for (Span span : layout.spans()) {
      if (span.tag().equals(tag)) {
        String text = new String(bytes, span.start(), span.length(), StandardCharsets.UTF_8);
        if (tag.startsWith("00") || text.indexOf(Constants.US) >= 0) {
          add(record, tag, text);
        }
      }
    }
    return record;
  }

  private Record newRecord(Iso2709Layout layout) {
    return factory.newRecord(leader(0, layout.codes().substring(0, 3) + " a", 0));
  }

  Record decode(byte[] bytes, Iso2709Layout layout) {
    Record record = newRecord(layout);
    layout.codes().getChars(12, 15, record.getLeader().getImplDefined2(), 0);
    int utf8Lead = 0;
    boolean plain = true;
    String brokenTag = null;
    boolean escapes = false;
    boolean lostEscapes = false;
    for (Span span : layout.spans()) {
      String text =
          new String(
              bytes,
              span.start(),
              span.length(),
              charset == null ? StandardCharsets.UTF_8 : charset);
      boolean broken = text.indexOf(UNDECODED) >= 0 && !isSpelledOut(text, bytes, span);
      if (broken && charset != null) {
        throw new BadRecord(
            "field "
                + span.tag()
                + " is not valid "
                + charset
                + "; leave out --encoding, or name another");
      }
      if (broken || text.length() != span.length()) {
        plain = false;
        brokenTag = broken ? span.tag() : brokenTag;
        utf8Lead += text.chars().map(c -> broken && c == UNDECODED ? -1 : c > 0x7F ? 1 : 0).sum();
      }
      escapes |= text.indexOf(ESCAPE) >= 0;
      lostEscapes |= text.contains(LOST_ESCAPE);
      if (!isControl(span)) {
        int first = text.indexOf(Constants.US);
        MarcRecords.requireIndicators(
            span.tag(), first < 0 ? text : text.substring(0, first), first >= 0);
      }
      add(record, span.tag(), text);
    }
    if (charset != null || (plain && !escapes && !lostEscapes)) {
      return record;
    }
    if (utf8Lead > 0 && !marc8) {
      if (brokenTag != null) {
        throw new BadRecord(
            "the record is UTF-8, but field "
                + brokenTag
                + " has bytes of another encoding or half a character; --rejects sets it aside");
      }
      return record;
    }
    boolean certain = marc8 || escapes || lostEscapes;
    Verdict verdict = certain ? Verdict.MARC8 : verdict(bytes, layout, MarcFields.language(record));
    if (verdict != null && !tally.admits(verdict)) {
      throw notMarc8();
    }
    Record converted =
        escapes || lostEscapes
            ? convert(bytes, layout, layout.spans(), lostEscapes)
            : convertSpecial(bytes, layout, record);
    converted.setLeader(record.getLeader());
    if (!certain && hasUndefinedBytes(converted)) {
      throw notMarc8();
    }
    return converted;
  }

  /** Whether the file itself holds the text's replacement characters. */
  private boolean isSpelledOut(String text, byte[] bytes, Span span) {
    byte[] again = text.getBytes(charset == null ? StandardCharsets.UTF_8 : charset);
    return Arrays.equals(again, 0, again.length, bytes, span.start(), span.start() + span.length());
  }

  /** Null if all that is stored reads the same either way. */
  private @Nullable Verdict verdict(byte[] bytes, Iso2709Layout layout, String language) {
    Marc8Detector signs = new Marc8Detector(language);
    boolean judged = false;
    for (Span span : layout.spans()) {
      if (unjudged.contains(span.tag())
          || Utf8Check.isAscii(bytes, span.start(), span.start() + span.length())) {
        continue;
      }
      judged = true;
      // Without its subfield codes, which would look like a word's first letter.
      signs.add(
          SUBFIELD_CODE
              .matcher(new String(bytes, span.start(), span.length(), StandardCharsets.ISO_8859_1))
              .replaceAll(" "));
    }
    return judged ? signs.verdict() : null;
  }

  /** marc4j spells out the bytes that MARC-8 does not define. */
  private static boolean hasUndefinedBytes(Record record) {
    return record.getDataFields().stream()
        .flatMap(field -> field.getSubfields().stream())
        .anyMatch(subfield -> subfield.getData().contains("<U+00"));
  }

  private static BadRecord notMarc8() {
    return new BadRecord(
        "the text is neither UTF-8 nor sound MARC-8; name the file's encoding, as in --encoding latin1, --encoding latin2 or --encoding marc8");
  }

  private void add(Record record, String tag, String text) {
    if (tag.startsWith("00")) {
      record.getControlFields().add(factory.newControlField(tag, text));
      return;
    }
    int start = text.indexOf(Constants.US);
    DataField field =
        factory.newDataField(
            tag, start > 0 ? text.charAt(0) : ' ', start > 1 ? text.charAt(1) : ' ');
    while (start >= 0) {
      int next = text.indexOf(Constants.US, start + 1);
      int end = next < 0 ? text.length() : next;
      if (end > start + 2) {
        field.addSubfield(
            factory.newSubfield(text.charAt(start + 1), text.substring(start + 2, end)));
      }
      start = next;
    }
    record.getDataFields().add(field);
  }

  /** Spares marc4j the fields that it would leave as they are in {@code ascii}. */
  private Record convertSpecial(byte[] bytes, Iso2709Layout layout, Record ascii) {
    List<Span> special = layout.spans().stream().filter(span -> !isInert(bytes, span)).toList();
    if (special.stream().anyMatch(Iso2709Decoder::isControl)) {
      return convert(bytes, layout, layout.spans(), false);
    }
    Iterator<DataField> converted =
        convert(bytes, layout, special, false).getDataFields().iterator();
    int place = 0;
    for (Span span : layout.spans()) {
      if (special.contains(span)) {
        ascii.getDataFields().set(place, converted.next());
      }
      place += isControl(span) ? 0 : 1;
    }
    return ascii;
  }

  /**
   * Whether a field is well-formed printable ASCII, without a character that may start a reference.
   */
  private static boolean isInert(byte[] bytes, Span span) {
    int end = span.start() + span.length();
    if (!isControl(span) && (span.length() < 3 || bytes[span.start() + 2] != Constants.US)) {
      return false;
    }
    for (int at = span.start(); at < end; at++) {
      byte c = bytes[at];
      if (c == Constants.US
          ? isControl(span) || at < span.start() + 2 || !startsSubfield(bytes, at, end)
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

  private static boolean isControl(Span span) {
    return span.tag().startsWith("00");
  }

  /** Hands marc4j some of the used fields as a record with true lengths. */
  private Record convert(
      byte[] bytes, Iso2709Layout layout, List<Span> spans, boolean lostEscapes) {
    int size = 0;
    for (Span span : layout.spans()) {
      if (span.length() >= 9999 || size + span.length() > 99_900) {
        throw new BadRecord(
            "the record's titles, names and numbers are too long for MARC-8; export it as UTF-8");
      }
      size += 12 + span.length() + 1;
    }
    StringBuilder directory = new StringBuilder();
    ByteWriter data = new ByteWriter(1024);
    for (Span span : spans) {
      directory
          .append(span.tag())
          .append(digits(span.length() + 1, 4))
          .append(digits(data.size(), 5));
      data.write(bytes, span.start(), span.length() + 1);
    }
    directory.append((char) Constants.FT);
    data.writeByte(Constants.RT);
    blankStrayEscapes(data);
    int base = 24 + directory.length();
    // marc4j restores lost escapes only under a UTF-8 label.
    String codes = layout.codes().substring(0, 3) + (lostEscapes ? " a" : "  ");
    ByteWriter record = new ByteWriter(base + data.size());
    record.write(
        (leader(base + data.size(), codes, base) + directory)
            .getBytes(StandardCharsets.ISO_8859_1));
    record.write(data.array(), 0, data.size());
    try {
      return converter.convert(record);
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

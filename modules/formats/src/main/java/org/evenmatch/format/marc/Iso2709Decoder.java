package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.evenmatch.format.marc.Marc8Converter.ESCAPE;
import static org.evenmatch.format.marc.Marc8Fields.LOST_ESCAPE;

import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Marc8Evidence;
import org.evenmatch.format.Marc8Evidence.Verdict;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.format.input.UndecodedBytes;
import org.jspecify.annotations.Nullable;
import org.marc4j.Constants;

/**
 * Decodes the fields of an ISO 2709 record. Leaders mislabel the encoding both ways, so the bytes
 * decide: a record is UTF-8 if more of its special characters are valid in it than not. The rest go
 * to marc4j as MARC-8, if the {@link Marc8Detector} finds signs of it in them, or in enough of
 * their file's records.
 *
 * <p>Only the used fields can reject a record. In the others, undecodable bytes are marked.
 */
final class Iso2709Decoder {
  private static final char UNDECODED = '\uFFFD';

  /** How marc4j starts to spell out a byte that MARC-8 does not define. */
  private static final String UNDEFINED_BYTE = "<U+00";

  private static final Pattern SUBFIELD_CODE = Pattern.compile("\\x1F.");

  /** Notes and links of which only ASCII words count. Their addresses follow no spelling. */
  private static final List<String> ADDRESS_TAGS = List.of("530", "856");

  private final Marc8Evidence tally;
  private final List<String> unjudged;
  private final boolean marc8;
  private final @Nullable Charset charset;

  /** Slow to make, and most files never need it. */
  private @Nullable Marc8Fields converter;

  Iso2709Decoder(ReadOptions options, Marc8Evidence tally) {
    this.tally = tally;
    unjudged = ADDRESS_TAGS.stream().filter(tag -> !options.idField().startsWith(tag)).toList();
    marc8 = options.encoding() != null && options.encoding().matches("(?i)marc-?8");
    charset = options.encoding() == null || marc8 ? null : options.charset();
  }

  /** The leader and the fields of one tag, in a record that does not decode. */
  MarcRecord outline(byte[] bytes, Iso2709Layout layout, String tag) {
    MarcRecord record = newRecord(layout);
    for (int field : layout.used()) {
      if (layout.tag(bytes, field).equals(tag)) {
        record.addField(tag, layout.text(bytes, field, UTF_8), layout.key(field));
      }
    }
    return record;
  }

  private static MarcRecord newRecord(Iso2709Layout layout) {
    MarcRecord record = new MarcRecord(MarcRecord.Syntax.BINARY);
    record.setLeader(layout.leader());
    return record;
  }

  /** Returns {@code blank} filled with the record's bytes, or else a record that is decoded. */
  MarcRecord decode(byte[] bytes, Iso2709Layout layout, MarcRecord blank) {
    blank.setLeader(layout.leader());
    boolean usual = true;
    for (int field = 0; field < layout.fields(); field++) {
      layout.copy(bytes, field, blank);
      usual &= layout.isUsual(bytes, field);
    }
    return usual && needsNoDecoding(blank) ? blank : decodeTexts(bytes, layout);
  }

  private boolean needsNoDecoding(MarcRecord copy) {
    byte[] bytes = copy.paddedBytes();
    int end = copy.size();
    long all = 0;
    long escapes = 0;
    long exclamations = 0;
    int terminators = 0;
    for (int at = MarcLeader.LENGTH; at < end; at += Long.BYTES) {
      long word = ByteReader.longAt(bytes, at);
      all |= word;
      escapes |= ByteSearch.mayMatch(word, ESCAPE);
      exclamations |= ByteSearch.mayMatch(word, '!');
      terminators += Long.bitCount(ByteSearch.matches(word, Constants.FT));
    }
    return (charset == null || charset.equals(UTF_8))
        && escapes == 0
        && terminators == copy.fields()
        && (exclamations == 0 || !ByteSearch.contains(bytes, LOST_ESCAPE.substring(1), 0, end))
        && ((all & ByteSearch.HIGH_BITS) == 0 || (!marc8 && Utf8Check.isValid(bytes, 0, end)));
  }

  private MarcRecord decodeTexts(byte[] bytes, Iso2709Layout layout) {
    MarcRecord record = newRecord(layout);
    int utf8Lead = 0;
    boolean plain = true;
    String brokenTag = null;
    boolean escapes = false;
    boolean lostEscapes = false;
    for (int field : layout.used()) {
      String tag = layout.tag(bytes, field);
      String text = text(bytes, layout, field);
      boolean broken = isBroken(text, bytes, layout, field);
      if (broken && charset != null) {
        throw new BadRecord(
            "field "
                + tag
                + " is not valid "
                + charset
                + "; leave out --encoding, or name another, such as windows-1252");
      }
      if (broken || text.length() != layout.length(field)) {
        plain = false;
        brokenTag = broken ? tag : brokenTag;
        utf8Lead += utf8Lead(text, broken, record);
      }
      escapes |= text.indexOf(ESCAPE) >= 0;
      lostEscapes |= text.contains(LOST_ESCAPE);
      if (!layout.isControl(field)) {
        int first = text.indexOf(Constants.US);
        MarcRecords.requireIndicators(tag, first < 0 ? text : text.substring(0, first), first >= 0);
      }
      record.addField(tag, text, layout.key(field));
    }
    boolean isMarc8 = false;
    if (charset != null || (plain && !escapes && !lostEscapes)) {
      isMarc8 = charset == null && (marc8 || othersShowMarc8(bytes, layout, record));
    } else if (utf8Lead <= 0 || marc8) {
      isMarc8 = true;
      record = convert(bytes, layout, record, escapes, lostEscapes);
    } else if (brokenTag != null) {
      throw new BadRecord(
          "the record is UTF-8, but field "
              + brokenTag
              + " has bytes of another encoding or half a character; --rejects sets it aside");
    }
    record.setOriginal(original(bytes, layout, isMarc8));
    return record;
  }

  private MarcRecord convert(
      byte[] bytes, Iso2709Layout layout, MarcRecord ascii, boolean escapes, boolean lostEscapes) {
    boolean certain = marc8 || escapes || lostEscapes;
    Marc8Detector signs =
        certain
            ? null
            : signs(
                bytes,
                layout,
                ascii,
                field ->
                    layout.key(field) != MarcRecord.UNUSED
                        && !unjudged.contains(layout.tag(bytes, field)));
    if (certain
        ? !tally.admits(Verdict.MARC8, Marc8Evidence.CERTAIN)
        : signs != null && !admits(signs, ascii)) {
      throw Marc8Fields.notMarc8();
    }
    MarcRecord converted =
        converter().convertUsed(bytes, layout, escapes || lostEscapes, lostEscapes);
    if (!certain && has(UNDEFINED_BYTE, converted)) {
      throw Marc8Fields.notMarc8();
    }
    if (has("\0", converted) && !has("\0", ascii)) {
      throw new BadRecord("text behind an escape has bytes that MARC-8 does not define");
    }
    return converted;
  }

  /**
   * Judges a record whose used fields are ASCII. Where its bytes leave a doubt, its leader decides,
   * and the file's other records must bear that out.
   */
  private boolean othersShowMarc8(byte[] bytes, Iso2709Layout layout, MarcRecord ascii) {
    if (Marc8Fields.hasEscapes(bytes, layout)) {
      return true;
    }
    Marc8Detector signs =
        signs(
            bytes,
            layout,
            ascii,
            field -> !Utf8Check.isValid(bytes, layout.start(field), layout.end(field)));
    boolean labelled = !declaresUnicode(ascii);
    return signs == null
        ? labelled
        : (signs.verdict() == Verdict.MARC8 || (labelled && signs.verdict() == Verdict.UNCLEAR))
            && admits(signs, ascii);
  }

  private boolean admits(Marc8Detector signs, MarcRecord record) {
    return tally.admits(
        signs.verdict(), declaresUnicode(record) ? signs.spellings() : Marc8Evidence.CERTAIN);
  }

  private static boolean declaresUnicode(MarcRecord record) {
    return record.leader(9) == 'a';
  }

  /**
   * All fields. Systems add fields in UTF-8 to records in MARC-8, so each is looked at by itself.
   */
  private MarcRecord original(byte[] bytes, Iso2709Layout layout, boolean isMarc8) {
    MarcRecord original = newRecord(layout);
    int stripped = isMarc8 ? Marc8Fields.withLostEscape(bytes, layout) : -1;
    for (int field = 0; field < layout.fields(); field++) {
      String text = text(bytes, layout, field);
      boolean broken = isBroken(text, bytes, layout, field);
      if (isMarc8
          && (Utf8Check.isAscii(bytes, layout.start(field), layout.end(field))
              ? text.indexOf(ESCAPE) >= 0 || Marc8Fields.mayLackEscapes(text)
              : marc8 || utf8Lead(text, broken, original) <= 0)) {
        boolean spelled = text.contains(UNDEFINED_BYTE);
        text = converter().content(bytes, layout, field, stripped);
        broken = text.indexOf(UNDECODED) >= 0 || (!spelled && text.contains(UNDEFINED_BYTE));
      } else if (broken) {
        text = markedText(bytes, layout, field);
      }
      if (broken) {
        original.markLossy();
      }
      original.addField(layout.tag(bytes, field), text, MarcRecord.UNUSED);
    }
    return original;
  }

  private Marc8Fields converter() {
    if (converter == null) {
      converter = new Marc8Fields();
    }
    return converter;
  }

  private String text(byte[] bytes, Iso2709Layout layout, int field) {
    return layout.text(bytes, field, charset == null ? UTF_8 : charset);
  }

  private String markedText(byte[] bytes, Iso2709Layout layout, int field) {
    return UndecodedBytes.text(
        bytes, layout.start(field), layout.end(field), charset == null ? UTF_8 : charset);
  }

  /**
   * By how many the valid special characters outnumber the others. A script in MARC-8's upper half
   * is often valid by chance.
   */
  private static int utf8Lead(String text, boolean broken, MarcRecord record) {
    if ((broken || !declaresUnicode(record)) && Marc8Converter.designatesUpperHalf(text)) {
      return -text.length();
    }
    return text.chars().map(c -> broken && c == UNDECODED ? -1 : c > 0x7F ? 1 : 0).sum();
  }

  /** Whether the text has replacement characters that the file itself does not hold. */
  private boolean isBroken(String text, byte[] bytes, Iso2709Layout layout, int field) {
    if (text.indexOf(UNDECODED) < 0) {
      return false;
    }
    byte[] again = text.getBytes(charset == null ? UTF_8 : charset);
    return !Arrays.equals(again, 0, again.length, bytes, layout.start(field), layout.end(field));
  }

  /** Null if the chosen fields read the same either way. */
  private static @Nullable Marc8Detector signs(
      byte[] bytes, Iso2709Layout layout, MarcRecord ascii, IntPredicate chosen) {
    Marc8Detector signs = new Marc8Detector(MarcFields.language(ascii.control(8)));
    boolean judged = false;
    for (int field = 0; field < layout.fields(); field++) {
      if (!Utf8Check.isAscii(bytes, layout.start(field), layout.end(field)) && chosen.test(field)) {
        judged = true;
        // Without its subfield codes, which would look like a word's first letter.
        signs.add(SUBFIELD_CODE.matcher(layout.text(bytes, field, ISO_8859_1)).replaceAll(" "));
      }
    }
    return judged ? signs : null;
  }

  private static boolean has(String text, MarcRecord record) {
    return IntStream.range(0, record.firstSubfield(record.fields()))
        .anyMatch(
            at -> ByteSearch.contains(record.bytes(), text, record.start(at), record.end(at)));
  }
}

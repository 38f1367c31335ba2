package org.evenmatch.format.marc;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.text.Normalizer;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.record.Text;

/**
 * Cleans and stages the values of one record after another, and adds up each record's fingerprint.
 * The values of plain fields, which are nearly all, go from bytes to bytes.
 */
final class MarcValues {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  /** A record with no other field is too bare to be known by its content. */
  private static final Set<String> BARE =
      Set.of("title", "title_main", "country", "language", "type", "level", "carrier");

  /** YAZ writes a reference of five digits without its semicolon. */
  private static final Pattern REFERENCE =
      Pattern.compile(
          "&#x(0{0,3}(?:10\\p{XDigit}{4}|\\p{XDigit}{1,5})(?=(?:%x)?;)|[12]\\p{XDigit}{4}(?!\\p{XDigit}))(?:(?:%x)?;)?|&(amp|lt|gt|apos|quot);");

  private static final Map<String, String> ENTITIES =
      Map.of("amp", "&", "lt", "<", "gt", ">", "apos", "'", "quot", "\"");

  /** A derived field. */
  record Target(Field field, long weight, boolean bare) {}

  private final ChunkBuilder records;
  private final ByteWriter joined = new ByteWriter();
  private final ByteWriter utf16 = new ByteWriter();

  // The record in hand.
  private long fingerprint;
  private boolean bare;

  MarcValues(ChunkBuilder records) {
    this.records = records;
  }

  Target target(String name) {
    return new Target(records.field(name), name.hashCode() | 1, BARE.contains(name));
  }

  void startRecord() {
    fingerprint = 0;
    bare = true;
  }

  /** Stages the fingerprint of the record with this number. */
  void putFingerprint(Target target, String number) {
    byte[] hash = new byte[Long.BYTES];
    ByteWriter.setLong(
        hash,
        0,
        Long.reverseBytes(bare ? fingerprint + HASHER.hashCharsToLong(number) : fingerprint));
    byte[] text = BASE64.encode(hash);
    records.addChecked(target.field(), text, 0, text.length);
  }

  /** Gives one value for each subfield with one of these codes. */
  void putEach(Target target, MarcRecord record, int field, long codes) {
    for (int at = record.firstSubfield(field); at < record.firstSubfield(field + 1); at++) {
      if (!record.hasCode(at, codes)) {
        continue;
      }
      if (record.isPlain(field)) {
        putPlain(target, record.bytes(), record.start(at), record.end(at));
      } else {
        put(target, record.text(at));
      }
    }
  }

  /** Gives {@link MarcRecord#joined} as one value. */
  void putJoined(Target target, MarcRecord record, int field, long codes) {
    if (!record.isPlain(field)) {
      put(target, record.joined(field, codes));
      return;
    }
    byte[] bytes = record.bytes();
    joined.truncate(0);
    int last = -1;
    for (int at = record.firstSubfield(field); at < record.firstSubfield(field + 1); at++) {
      if (record.hasCode(at, codes)) {
        if (last >= 0) {
          join(bytes, record.start(last), record.end(last));
        }
        last = at;
      }
    }
    if (joined.size() > 0) {
      join(bytes, record.start(last), record.end(last));
      putPlain(target, joined.array(), 0, joined.size());
    } else if (last >= 0) {
      putPlain(target, bytes, record.start(last), record.end(last));
    }
  }

  private void join(byte[] ascii, int from, int to) {
    int start = strippedStart(ascii, from, to);
    int end = strippedEnd(ascii, start, to);
    if (start < end) {
      joined.writeValue(ascii, start, end - start);
      joined.writeByte(' ');
    }
  }

  void put(Target target, String value) {
    if (value.isEmpty()) {
      return;
    }
    joined.truncate(0);
    byte[] ascii = joined.room(value.length());
    int length = 0;
    for (char c; length < value.length() && (c = value.charAt(length)) < 0x80 && c != '&'; ) {
      ascii[length++] = (byte) c;
    }
    if (length == value.length()) {
      putPlain(target, ascii, 0, length);
      return;
    }
    String text = clean(value);
    if (!text.isEmpty()) {
      records.add(target.field(), text);
      count(target, HASHER.hashCharsToLong(text));
    }
  }

  /** Stays out of the fingerprint, which must equal that of a copy stored without this field. */
  void putUnhashed(Target target, String value) {
    if (!value.isEmpty()) {
      records.add(target.field(), value);
    }
  }

  /** Keeps all that is staged by this out of the fingerprint, as {@link #putUnhashed} does. */
  void unhashed(Runnable staging) {
    long before = fingerprint;
    boolean wasBare = bare;
    staging.run();
    fingerprint = before;
    bare = wasBare;
  }

  private void putPlain(Target target, byte[] ascii, int from, int to) {
    int end = to;
    while (end > from && isSeparator((char) ascii[end - 1])) {
      end--;
    }
    int start = strippedStart(ascii, from, end);
    int length = strippedEnd(ascii, start, end) - start;
    if (length > 0) {
      records.addChecked(target.field(), ascii, start, length);
      count(target, hashAsChars(ascii, start, length));
    }
  }

  /** The hash of a text is that of its UTF-16. */
  private long hashAsChars(byte[] ascii, int start, int length) {
    byte[] wide = utf16.room(2 * length + Long.BYTES);
    for (int i = 0; i < length; i += 4) {
      long four = ByteReader.paddedLongAt(ascii, start + i) & 0xFFFFFFFFL;
      four = (four | (four << 16)) & 0x0000FFFF0000FFFFL;
      ByteWriter.setLong(wide, 2 * i, (four | (four << 8)) & 0x00FF00FF00FF00FFL);
    }
    return HASHER.hashBytesToLong(wide, 0, 2 * length);
  }

  private void count(Target target, long hash) {
    // A sum does not depend on the order of the fields.
    fingerprint += hash * target.weight();
    bare &= target.bare();
  }

  private static int strippedStart(byte[] ascii, int from, int to) {
    int at = from;
    while (at < to && ascii[at] <= ' ' && Character.isWhitespace(ascii[at])) {
      at++;
    }
    return at;
  }

  private static int strippedEnd(byte[] ascii, int from, int to) {
    int at = to;
    while (at > from && ascii[at - 1] <= ' ' && Character.isWhitespace(ascii[at - 1])) {
      at--;
    }
    return at;
  }

  private static boolean isSeparator(char c) {
    return c == '/' || c == ':' || c == ';' || c == ',' || c == '=' || Text.isSpace(c);
  }

  /** Removes the differences that come from a record's form or encoding, and ISBD separators. */
  static String clean(String value) {
    String text =
        value.indexOf('&') < 0
            ? value
            : REFERENCE.matcher(value).replaceAll(MarcValues::referenced);
    if (!isComposed(text)) {
      // Two-letter ligatures and tildes come as one mark or as two halves.
      text =
          text.replace('\uFE20', '\u0361')
              .replace('\uFE22', '\u0360')
              .replace("\uFE21", "")
              .replace("\uFE23", "");
      text = Normalizer.normalize(text, Normalizer.Form.NFC);
    }
    int end = text.length();
    while (end > 0 && isSeparator(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(0, end).strip();
  }

  /** No character below the combining marks is changed by NFC, alone or beside another. */
  private static boolean isComposed(String text) {
    int highest = 0;
    for (int i = 0; i < text.length(); i++) {
      highest = Math.max(highest, text.charAt(i));
    }
    return highest < '\u0300';
  }

  private static String referenced(MatchResult reference) {
    return Matcher.quoteReplacement(
        reference.group(1) == null
            ? ENTITIES.getOrDefault(reference.group(2), "")
            : Character.toString(Integer.parseInt(reference.group(1), 16)));
  }
}

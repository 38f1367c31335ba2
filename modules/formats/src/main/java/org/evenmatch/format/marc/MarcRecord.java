package org.evenmatch.format.marc;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;
import org.marc4j.Constants;

/**
 * A MARC record while it is loaded: the bytes of its {@link MarcOriginal}, with the places of its
 * fields and subfields, which go by number. Every reader builds one, field by field.
 *
 * <p>A field that any derived value comes from has a <em>key</em>, and only its subfields are
 * found.
 */
final class MarcRecord {
  /** The key of a field that is only kept. */
  static final int UNUSED = -1;

  /** A data field's key is its tag's number, and a control field's is so much higher. */
  static final int CONTROL = 1000;

  /** What a field without text means depends on how it was written. */
  enum Syntax {
    /** An empty subfield is none, and a field without subfields has no indicators. */
    BINARY,
    /** An empty subfield is none. */
    LINES,
    /** All that is written counts. */
    MARKUP
  }

  private static final long[] CODE_BITS =
      IntStream.rangeClosed(0, 'z')
          .map(
              code -> Character.isUpperCase(code) ? -1 : Character.digit(code, Character.MAX_RADIX))
          .mapToLong(bit -> bit < 0 ? 0 : 1L << bit)
          .toArray();

  private static final byte NOT_ASCII = 0x7F;
  private static final byte[] STRAY_START = "887  \u001Fa".getBytes(StandardCharsets.US_ASCII);

  private final ByteWriter bytes = new ByteWriter(2048);
  private Syntax syntax;
  private boolean hasLeader;
  private boolean lossy;
  private @Nullable MarcRecord original;
  private final ByteWriter strays = new ByteWriter();

  private int fields;
  private int[] keys = new int[48];
  private int[] starts = new int[48];
  private int[] ends = new int[48];
  private int[] firstSubfields = new int[49];
  private boolean[] plain = new boolean[48];

  /** The {@link #codeSet} of each field's subfields. */
  private long[] codeSets = new long[48];

  private int subfields;
  private char[] codes = new char[48];
  private int[] valueStarts = new int[48];
  private int[] valueEnds = new int[48];

  MarcRecord(Syntax syntax) {
    this.syntax = syntax;
    bytes.truncate(MarcLeader.LENGTH);
  }

  /** Empties it for another record. */
  MarcRecord reset(Syntax next) {
    syntax = next;
    bytes.truncate(MarcLeader.LENGTH);
    hasLeader = false;
    lossy = false;
    original = null;
    strays.truncate(0);
    fields = 0;
    subfields = 0;
    return this;
  }

  /** Takes a leader of the right length, or null for none. */
  void setLeader(@Nullable String leader) {
    hasLeader = leader != null;
    for (int i = 0; leader != null && i < MarcLeader.LENGTH; i++) {
      bytes.array()[i] = (byte) Math.min(leader.charAt(i), NOT_ASCII);
    }
  }

  void markDeleted() {
    bytes.array()[5] = 'd';
  }

  /** Starts a field, whose content follows. */
  void startField(String tag) {
    lossy |= !MarcOriginal.writeTag(tag, bytes);
    startContent();
  }

  /** Continues a control field, the indicators or a subfield. */
  void addText(String text) {
    lossy |= !MarcOriginal.writeText(text, bytes);
  }

  /** Notes that something of the file's record is not in this one, or not as text. */
  void markLossy() {
    lossy = true;
  }

  /**
   * Keeps text for which MARC has no place, until {@link #addStrays}.
   *
   * @param tag the field in which it stood, or ""
   */
  void keepStray(String text, String tag) {
    lossy = true;
    strays.write(STRAY_START);
    MarcOriginal.writeText(text, strays);
    if (!tag.isEmpty()) {
      strays.writeByte(Constants.US);
      MarcOriginal.writeText("2field " + tag, strays);
    }
    strays.writeByte(Constants.FT);
  }

  /** Ends the record with an 887, MARC's field for other data, for each stray text. */
  void addStrays() {
    for (int at = 0; at < strays.size(); ) {
      int start = at + MarcOriginal.TAG_BYTES;
      int end = ByteSearch.indexOf(strays.array(), Constants.FT, start, strays.size());
      addField(strays.array(), at, start, end - start, UNUSED);
      at = end + 1;
    }
    strays.truncate(0);
  }

  boolean isLossy() {
    return original().lossy;
  }

  void startSubfield() {
    bytes.writeByte(Constants.US);
  }

  void addSubfield(char code, String text) {
    startSubfield();
    if (code >= ' ' && code <= '~') {
      bytes.writeByte(code);
      addText(text);
    } else {
      addText(code + text);
    }
  }

  /** Adds a field whose content has its delimiters. */
  void addField(String tag, String content, int key) {
    startField(tag);
    int from = 0;
    for (int at; (at = content.indexOf(Constants.US, from)) >= 0; from = at + 1) {
      addText(content.substring(from, at));
      startSubfield();
    }
    addText(content.substring(from));
    endField(key);
  }

  /** Copies a field of ISO 2709. The caller checks that its bytes suit a {@link MarcOriginal}. */
  void addField(byte[] source, int tag, int start, int length, int key) {
    bytes.writeValue(source, tag, MarcOriginal.TAG_BYTES);
    startContent();
    bytes.write(source, start, length);
    endField(key);
  }

  /** Copies a field of another record. */
  void addField(MarcRecord other, int field, int key) {
    bytes.write(other.bytes(), other.tagStart(field), other.starts[field] - other.tagStart(field));
    startContent();
    bytes.write(other.bytes(), other.starts[field], other.ends[field] - other.starts[field]);
    endField(key);
  }

  private int tagStart(int field) {
    return field == 0 ? MarcLeader.LENGTH : ends[field - 1] + 1;
  }

  private void startContent() {
    if (fields == keys.length) {
      keys = Arrays.copyOf(keys, 2 * fields);
      starts = Arrays.copyOf(starts, 2 * fields);
      ends = Arrays.copyOf(ends, 2 * fields);
      plain = Arrays.copyOf(plain, 2 * fields);
      codeSets = Arrays.copyOf(codeSets, 2 * fields);
      firstSubfields = Arrays.copyOf(firstSubfields, 2 * fields + 1);
    }
    starts[fields] = bytes.size();
    codeSets[fields] = 0;
  }

  void endField(int key) {
    keys[fields] = key;
    ends[fields] = bytes.size();
    bytes.writeByte(Constants.FT);
    plain[fields] = isData(key) && findSubfields(starts[fields], ends[fields]);
    firstSubfields[++fields] = subfields;
  }

  /** Returns whether the field is plain. */
  private boolean findSubfields(int start, int end) {
    byte[] array = bytes.array();
    long special = 0;
    int open = -1;
    for (int at = start; at < end; at += Long.BYTES) {
      long word = ByteReader.wordAt(array, at, end);
      special |= (word & ByteSearch.HIGH_BITS) | ByteSearch.matches(word, '&');
      for (long found = ByteSearch.matches(word, Constants.US); found != 0; found &= found - 1) {
        int delimiter = at + (Long.numberOfTrailingZeros(found) >>> 3);
        if (open >= 0) {
          noteSubfield(open, delimiter);
        }
        open = delimiter + 1;
      }
    }
    if (open >= 0) {
      noteSubfield(open, end);
    }
    return special == 0;
  }

  private void noteSubfield(int codeAt, int end) {
    if (end - codeAt < (syntax == Syntax.MARKUP ? 1 : 2)) {
      return;
    }
    if (subfields == codes.length) {
      codes = Arrays.copyOf(codes, 2 * subfields);
      valueStarts = Arrays.copyOf(valueStarts, 2 * subfields);
      valueEnds = Arrays.copyOf(valueEnds, 2 * subfields);
    }
    byte[] array = bytes.array();
    int start = codeAt + 1;
    int code = array[codeAt];
    if (code < 0 || (code >= 'A' && code <= 'Z')) {
      while (start < end && (array[start] & 0xC0) == 0x80) {
        start++;
      }
      code = Character.toLowerCase(MarcOriginal.text(array, codeAt, start).charAt(0));
    }
    codes[subfields] = (char) code;
    codeSets[fields] |= codeSet((char) code);
    valueStarts[subfields] = start;
    valueEnds[subfields++] = end;
  }

  /** The record to store: this one, unless values are derived from a mended copy. */
  MarcRecord original() {
    return original == null ? this : original;
  }

  void setOriginal(MarcRecord whole) {
    original = whole;
  }

  /** Valid up to {@link #size}. */
  byte[] bytes() {
    return bytes.array();
  }

  /** The same bytes, followed by eight zeros. */
  byte[] paddedBytes() {
    ByteWriter.setLong(bytes.room(Long.BYTES), size(), 0);
    return bytes();
  }

  int size() {
    return bytes.size();
  }

  boolean hasLeader() {
    return hasLeader;
  }

  String leader() {
    return new String(bytes(), 0, MarcLeader.LENGTH, StandardCharsets.ISO_8859_1);
  }

  char leader(int position) {
    return (char) bytes.array()[position];
  }

  boolean isDeleted() {
    return leader(5) == 'd';
  }

  char type() {
    return leader(6);
  }

  int fields() {
    return fields;
  }

  int key(int field) {
    return keys[field];
  }

  static boolean isData(int key) {
    return key >= 0 && key < CONTROL;
  }

  /** The first field with this key, or -1. */
  int find(int key) {
    for (int field = 0; field < fields; field++) {
      if (keys[field] == key) {
        return field;
      }
    }
    return -1;
  }

  boolean has(int key) {
    return find(key) >= 0;
  }

  /** The text of the first control field with this tag, or "". */
  String control(int tag) {
    int field = find(CONTROL + tag);
    return field < 0 ? "" : content(field);
  }

  String content(int field) {
    return MarcOriginal.text(bytes(), starts[field], ends[field]);
  }

  /** The field's bytes with its tag, each as a character. */
  String spelling(int field) {
    return new String(
        bytes(), tagStart(field), ends[field] - tagStart(field), StandardCharsets.ISO_8859_1);
  }

  /** Whether a data field is ASCII, and has no character reference. */
  boolean isPlain(int field) {
    return plain[field];
  }

  /** The first or the second indicator. */
  char indicator(int field, int number) {
    int end = ByteSearch.indexOf(bytes(), Constants.US, starts[field], ends[field]);
    if (end == ends[field] && syntax == Syntax.BINARY) {
      return ' ';
    }
    int at = starts[field] + number - 1;
    if (bytes()[starts[field]] >= 0) {
      return at < end ? (char) bytes()[at] : ' ';
    }
    return (MarcOriginal.text(bytes(), starts[field], end) + " ").charAt(number - 1);
  }

  /** A field has the subfields from its first up to that of the next field. */
  int firstSubfield(int field) {
    return firstSubfields[field];
  }

  /** The code in lower case. */
  char code(int subfield) {
    return codes[subfield];
  }

  /** A bit for each digit and small letter among some codes. */
  static long codeSet(String codes) {
    long set = 0;
    for (int i = 0; i < codes.length(); i++) {
      set |= codeSet(codes.charAt(i));
    }
    return set;
  }

  private static long codeSet(char code) {
    return code < CODE_BITS.length ? CODE_BITS[code] : 0;
  }

  boolean hasCode(int subfield, long wanted) {
    return (codeSet(codes[subfield]) & wanted) != 0;
  }

  /** Whether a field has a subfield with any of these codes. */
  boolean hasAny(int field, long wanted) {
    return (codeSets[field] & wanted) != 0;
  }

  int start(int subfield) {
    return valueStarts[subfield];
  }

  int end(int subfield) {
    return valueEnds[subfield];
  }

  String text(int subfield) {
    return MarcOriginal.text(bytes(), valueStarts[subfield], valueEnds[subfield]);
  }

  /** How many subfields of the field have this code. */
  int count(int field, char code) {
    int count = 0;
    for (int at = firstSubfields[field]; at < firstSubfields[field + 1]; at++) {
      count += codes[at] == code ? 1 : 0;
    }
    return count;
  }

  /** The subfields with any of these codes, each stripped, with spaces between them. */
  String joined(int field, String codes) {
    long wanted = codeSet(codes);
    return hasAny(field, wanted) ? joined(field, wanted) : "";
  }

  String joined(int field, long wanted) {
    String first = "";
    StringBuilder all = null;
    for (int at = firstSubfields[field]; at < firstSubfields[field + 1]; at++) {
      if (!hasCode(at, wanted)) {
        continue;
      }
      String text =
          (plain[field]
                  ? new String(bytes(), start(at), end(at) - start(at), StandardCharsets.ISO_8859_1)
                  : text(at))
              .strip();
      if (first.isEmpty()) {
        first = text;
      } else if (!text.isEmpty()) {
        all = (all == null ? new StringBuilder(first) : all).append(' ').append(text);
      }
    }
    return all == null ? first : all.toString();
  }

  /** All that was read, each byte as a character. */
  @Override
  public String toString() {
    int from = hasLeader ? 0 : MarcLeader.LENGTH;
    return new String(bytes(), from, size() - from, StandardCharsets.ISO_8859_1);
  }
}

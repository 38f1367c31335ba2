package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.input.UndecodedBytes;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;
import org.marc4j.Constants;

/**
 * The stored form of a whole MARC record: its leader, and then each field's tag, content and
 * terminator. The content is that of ISO 2709, in UTF-8. There is no directory, so nothing limits a
 * length, and the form compresses by a quarter better.
 *
 * <p>Bytes that UTF-8 lacks stand for what the form could not hold otherwise.
 *
 * <p>0xFC starts a tag that is not three ASCII characters, and 0x1F ends that tag. In text, 0xFE
 * stands for 0x1E and 0xFF for 0x1F. 0xFD starts an undecodable byte, whose halves follow, each
 * plus 0x80. Alone it stands for half a character, or before format 7 for any undecodable bytes. A
 * field ends with 0x1E.
 */
public final class MarcOriginal {
  static final int TAG_BYTES = 3;

  /** Starts a tag that is not three ASCII characters. A delimiter ends such a tag. */
  private static final byte ODD_TAG = (byte) 0xFC;

  /** Stands for bytes that the file's encoding does not define, or for half a character. */
  private static final byte UNDECODED = (byte) 0xFD;

  /** Stands for a terminator that is part of a text. */
  private static final byte TERMINATOR_IN_TEXT = (byte) 0xFE;

  private static final byte DELIMITER_IN_TEXT = (byte) 0xFF;

  /**
   * An undecodable byte is written out as this private-use character plus the byte. One character
   * moves no indicator, code or position of a control field.
   */
  private static final char FIRST_RAW_BYTE = '\uEF00';

  private static final List<String> TAGS =
      IntStream.range(1000, 2000)
          .mapToObj(number -> Integer.toString(number).substring(1))
          .toList();

  private MarcOriginal() {}

  /** The record in a stored original, whose array it shares. */
  public static WholeRecord read(byte[] original) {
    List<WholeField> fields = new ArrayList<>(64);
    for (int at = MarcLeader.LENGTH; at < original.length; ) {
      int end = ByteSearch.indexOf(original, Constants.FT, at, original.length);
      int start = at + TAG_BYTES;
      String tag;
      if (original[at] == ODD_TAG) {
        start = ByteSearch.indexOf(original, Constants.US, at, end) + 1;
        tag = text(original, at + 1, start - 1, MarcOriginal::shown, "\u001F");
      } else {
        int number = Iso2709Layout.number(original, at, TAG_BYTES);
        tag = number < 0 ? new String(original, at, TAG_BYTES, ISO_8859_1) : TAGS.get(number);
      }
      fields.add(
          nextStandIn(original, start, end) == end
              ? new WholeField(tag, original, start, end)
              : WholeField.of(
                  tag,
                  text(original, start, end, MarcOriginal::shown, WholeField.quote("\u001F"))));
      at = end + 1;
    }
    return new WholeRecord(new String(original, 0, MarcLeader.LENGTH, ISO_8859_1), fields);
  }

  /** Returns whether all of it was decoded. */
  static boolean writeTag(String tag, ByteWriter out) {
    boolean usual = tag.length() == TAG_BYTES;
    for (int i = 0; usual && i < TAG_BYTES; i++) {
      usual = tag.charAt(i) >= ' ' && tag.charAt(i) <= '~';
    }
    if (usual) {
      return writeText(tag, out);
    }
    out.writeByte(ODD_TAG);
    boolean decoded = writeText(tag, out);
    out.writeByte(Constants.US);
    return decoded;
  }

  /**
   * Writes any text so that it holds no terminator or delimiter. Returns whether all of it was
   * decoded.
   */
  static boolean writeText(String text, ByteWriter out) {
    boolean decoded = true;
    int from = 0;
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      if (Character.isSurrogate(c) && Character.isSupplementaryCodePoint(text.codePointAt(at))) {
        at++;
      } else if (c == Constants.FT || c == Constants.US || Character.isSurrogate(c)) {
        out.write(text.substring(from, at).getBytes(UTF_8));
        out.writeByte(
            c == Constants.FT
                ? TERMINATOR_IN_TEXT
                : c == Constants.US ? DELIMITER_IN_TEXT : UNDECODED);
        int undecoded = UndecodedBytes.byteOf(c);
        if (undecoded >= 0) {
          out.writeByte(0x80 + (undecoded >> 4));
          out.writeByte(0x80 + (undecoded & 0xF));
        }
        decoded &= !Character.isSurrogate(c);
        from = at + 1;
      }
    }
    out.write(text.substring(from).getBytes(UTF_8));
    return decoded;
  }

  /** The text that {@link #writeText} was given. */
  static String text(byte[] bytes, int from, int to) {
    return text(bytes, from, to, MarcOriginal::marked, "\u001F");
  }

  private static int marked(int undecoded) {
    return undecoded < 0 ? UndecodedBytes.UNKNOWN : UndecodedBytes.mark(undecoded);
  }

  private static int shown(int undecoded) {
    return undecoded < 0 ? '\uFFFD' : FIRST_RAW_BYTE + undecoded;
  }

  /** {@code undecoded} gives the character for an undecodable byte, or for -1 if none is kept. */
  private static String text(
      byte[] bytes, int from, int to, IntUnaryOperator undecoded, String delimiter) {
    int at = nextStandIn(bytes, from, to);
    String first = new String(bytes, from, at - from, UTF_8);
    if (at == to) {
      return first;
    }
    StringBuilder text = new StringBuilder(first);
    while (at < to) {
      int start = at + 1;
      if (bytes[at] != UNDECODED) {
        text.append(bytes[at] == DELIMITER_IN_TEXT ? delimiter : "\u001E");
      } else if (start < to && (bytes[start] & 0xC0) == 0x80) {
        int value = ((bytes[start] & 0xF) << 4) + (bytes[start + 1] & 0xF);
        text.appendCodePoint(undecoded.applyAsInt(value));
        start += 2;
      } else {
        text.appendCodePoint(undecoded.applyAsInt(-1));
      }
      at = nextStandIn(bytes, start, to);
      text.append(new String(bytes, start, at - start, UTF_8));
    }
    return text.toString();
  }

  private static int nextStandIn(byte[] bytes, int from, int to) {
    int at = from;
    while (at < to && (ByteReader.wordAt(bytes, at, to) & ByteSearch.HIGH_BITS) == 0) {
      at += Long.BYTES;
    }
    while (at < to && (bytes[at] >= 0 || bytes[at] < UNDECODED)) {
      at++;
    }
    return Math.min(at, to);
  }
}

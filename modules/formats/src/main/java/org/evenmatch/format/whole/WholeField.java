package org.evenmatch.format.whole;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;

/**
 * An immutable MARC field. Its content is a slice of valid UTF-8, laid out as in ISO 2709 but
 * without the terminator: a control field's text, or indicators and then delimited subfields.
 */
public final class WholeField {
  /** The byte before each subfield's code. */
  public static final byte DELIMITER = 0x1F;

  private static final int KNOWN = 1;

  /** A subfield. A code beyond the Basic Multilingual Plane runs on into the text. */
  public record Subfield(char code, String text) {}

  private final String tag;
  private final int number;
  final byte[] bytes;
  final int from;
  final int to;

  /**
   * Found on first use: a bit for the low five bits of each subfield's code, and {@link #KNOWN}.
   */
  private int codes;

  /** Shares the array, which must not change afterwards. */
  public WholeField(String tag, byte[] bytes, int from, int to) {
    this.tag = tag;
    number = number(tag);
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  /** A field with this content, delimiters included. */
  public static WholeField of(String tag, String content) {
    byte[] bytes = content.getBytes(UTF_8);
    return new WholeField(tag, bytes, 0, bytes.length);
  }

  public static WholeField of(String tag, String indicators, List<Subfield> subfields) {
    StringBuilder content = new StringBuilder(indicators);
    for (Subfield subfield : subfields) {
      content.append((char) DELIMITER).append(subfield.code()).append(subfield.text());
    }
    return of(tag, content.toString());
  }

  /** Makes any text safe as a subfield's text, in which a delimiter would start another one. */
  public static String quote(String text) {
    return text.replace("\u001F", "&#x001F;");
  }

  public String tag() {
    return tag;
  }

  /** The tag as a number, or -1 unless it is three digits. */
  public int number() {
    return number;
  }

  private static int number(String tag) {
    int number = tag.length() == 3 ? 0 : -1;
    for (int i = 0; i < 3 && number >= 0; i++) {
      char digit = (char) (tag.charAt(i) - '0');
      number = digit < 10 ? 10 * number + digit : -1;
    }
    return number;
  }

  /** The bytes of the content. */
  public int length() {
    return to - from;
  }

  /** The whole content. */
  public String text() {
    return new String(bytes, from, length(), UTF_8);
  }

  /** Some systems have control fields with letters for a tag, such as Aleph's FMT. */
  public boolean isControl() {
    if (number >= 0) {
      return number < 10;
    }
    return tag.startsWith("00")
        || (nextDelimiter(from) == to && !tag.chars().allMatch(Character::isDigit));
  }

  /** What stands before the first subfield. */
  public String indicators() {
    return new String(bytes, from, nextDelimiter(from) - from, UTF_8);
  }

  public List<Subfield> subfields() {
    List<Subfield> subfields = new ArrayList<>();
    for (int at = nextDelimiter(from); at < to; ) {
      int end = nextDelimiter(at + 1);
      if (end > at + 1) {
        String coded = new String(bytes, at + 1, end - at - 1, UTF_8);
        subfields.add(new Subfield(coded.charAt(0), coded.substring(1)));
      }
      at = end;
    }
    return subfields;
  }

  /** Whether it has a subfield with this ASCII code. */
  public boolean has(char code) {
    if ((codes() >>> code & 1) == 0) {
      return false;
    }
    for (int at = nextDelimiter(from); at + 1 < to; at = nextDelimiter(at + 1)) {
      if (bytes[at + 1] == code) {
        return true;
      }
    }
    return false;
  }

  private int codes() {
    int found = codes;
    if (found == 0) {
      found = KNOWN;
      for (int at = from; at < to - 1; at += Long.BYTES) {
        long delimiters = ByteSearch.matches(ByteReader.wordAt(bytes, at, to - 1), DELIMITER);
        for (; delimiters != 0; delimiters &= delimiters - 1) {
          found |= 1 << bytes[at + 1 + (Long.numberOfTrailingZeros(delimiters) >>> 3)];
        }
      }
      codes = found;
    }
    return found;
  }

  /** A copy with one more subfield at its end. */
  public WholeField plus(Subfield last) {
    byte[] tail = ("\u001F" + last.code() + last.text()).getBytes(UTF_8);
    byte[] longer = Arrays.copyOfRange(bytes, from, to + tail.length);
    System.arraycopy(tail, 0, longer, length(), tail.length);
    return new WholeField(tag, longer, 0, longer.length);
  }

  /** A copy that does not keep its record's other bytes in memory. */
  public WholeField detached() {
    return new WholeField(tag, Arrays.copyOfRange(bytes, from, to), 0, length());
  }

  /** The place of the first delimiter from {@code start} on, or the content's end. */
  int nextDelimiter(int start) {
    return ByteSearch.indexOf(bytes, DELIMITER, start, to);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WholeField that
        && tag.equals(that.tag)
        && Arrays.equals(bytes, from, to, that.bytes, that.from, that.to);
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  /** The tag, a space and the content, with $ for each delimiter. */
  @Override
  public String toString() {
    return tag + " " + text().replace((char) DELIMITER, '$');
  }
}

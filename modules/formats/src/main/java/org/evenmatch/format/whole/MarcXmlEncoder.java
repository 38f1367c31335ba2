package org.evenmatch.format.whole;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import org.evenmatch.base.ByteWriter;

/** Writes a record as one line of MARCXML, straight from its bytes. */
final class MarcXmlEncoder {
  private static final byte[] SUBFIELD = "<subfield code=\"".getBytes(UTF_8);
  private static final byte[] TAG_END = "\">".getBytes(UTF_8);
  private static final byte[] SUBFIELD_END = "</subfield>".getBytes(UTF_8);

  /** A bit for each byte below 64 that cannot stand for itself in text and in attributes. */
  private static final long SPECIAL =
      0xFFFF_FFFFL | (1L << '"') | (1L << '&') | (1L << '<') | (1L << '>');

  private MarcXmlEncoder() {}

  static void write(WholeRecord record, Iterator<WholeField> more, ByteWriter out, Runnable drain) {
    markup("<record><leader>", out);
    text(record.writtenLeader(), 0, WholeRecord.LEADER_BYTES, out);
    markup("</leader>", out);
    for (Iterator<WholeField> own = record.fields().iterator(); own.hasNext() || more.hasNext(); ) {
      WholeField field = own.hasNext() ? own.next() : more.next();
      boolean control = field.isControl();
      markup(control ? "<controlfield tag=\"" : "<datafield tag=\"", out);
      byte[] tag = field.tag().getBytes(UTF_8);
      text(tag, 0, tag.length, out);
      if (control) {
        out.write(TAG_END);
        text(field.bytes, field.from, field.to, out);
      } else {
        data(field, out);
      }
      markup(control ? "</controlfield>" : "</datafield>", out);
      drain.run();
    }
    markup("</record>\n", out);
  }

  private static void data(WholeField field, ByteWriter out) {
    int first = field.nextDelimiter(field.from);
    int at = field.from;
    for (int indicator = 1; indicator <= 2; indicator++) {
      markup(indicator == 1 ? "\" ind1=\"" : "\" ind2=\"", out);
      if (at < first) {
        at = character(field.bytes, at, first, out);
      } else {
        out.writeByte(' ');
      }
    }
    out.write(TAG_END);
    if (at < first && isText(field, at, first)) {
      markup("<subfield code=\"?\">", out);
      text(field.bytes, at, first, out);
      out.write(SUBFIELD_END);
    }
    for (at = first; at < field.to; ) {
      int end = field.nextDelimiter(at + 1);
      if (end > at + 1) {
        out.write(SUBFIELD);
        int text = character(field.bytes, at + 1, end, out);
        out.write(TAG_END);
        text(field.bytes, text, end, out);
        out.write(SUBFIELD_END);
      }
      at = end;
    }
  }

  /** Whether what follows the indicators is text, and not the third one of some systems. */
  private static boolean isText(WholeField field, int from, int to) {
    String rest = new String(field.bytes, from, to - from, UTF_8).strip();
    return rest.length() > (to < field.to ? 1 : 0);
  }

  /** Writes the character at {@code from}, and returns its end. */
  private static int character(byte[] bytes, int from, int limit, ByteWriter out) {
    int end = from + 1;
    while (end < limit && (bytes[end] & 0xC0) == 0x80) {
      end++;
    }
    text(bytes, from, end, out);
    return end;
  }

  private static void text(byte[] bytes, int from, int to, ByteWriter out) {
    int plain = from;
    for (int at = from; at < to; at++) {
      int b = bytes[at] & 0xFF;
      if (b < Long.SIZE && ((SPECIAL >>> b) & 1) != 0) {
        out.write(bytes, plain, at - plain);
        markup(escaped(b), out);
        plain = at + 1;
      } else if (b == 0xEF && isNoncharacter(bytes, at, to)) {
        out.write(bytes, plain, at - plain);
        markup(escaped(0xFFFE + (bytes[at + 2] & 1)), out);
        plain = at + 3;
      }
    }
    out.write(bytes, plain, to - plain);
  }

  /** U+FFFE and U+FFFF, which XML forbids. */
  private static boolean isNoncharacter(byte[] bytes, int at, int to) {
    return at + 2 < to && bytes[at + 1] == (byte) 0xBF && (bytes[at + 2] | 1) == (byte) 0xBF;
  }

  private static String escaped(int character) {
    return switch (character) {
      case '"' -> "&quot;";
      case '&' -> "&amp;";
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      case '\t', '\n', '\r' -> MarcFormat.reference(character);
      default -> MarcFormat.reference(character).replace("&", "&amp;");
    };
  }

  private static void markup(String markup, ByteWriter out) {
    out.write(markup.getBytes(UTF_8));
  }
}

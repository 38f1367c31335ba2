package org.evenmatch.format.whole;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.format.whole.WholeField.Subfield;

/** Turns a field that ISO 2709 cannot hold into fields that it can, with all of its text. */
public final class FittedFields {
  /** Longer indicators, or a longer $5, are not repeated in each piece. */
  private static final int MOST_REPEATED_BYTES = 2000;

  private FittedFields() {}

  /**
   * A field of over 9,999 bytes is repeated, each time with its indicators and a last $5. A field
   * whose tag cannot be written, or that has no subfields to cut, goes into an 886, which is MARC
   * 21's field for foreign ones.
   */
  public static List<WholeField> of(WholeField field) {
    WholeField safe = Iso2709Writer.withoutTerminators(field);
    if (!Iso2709Writer.holdsTag(safe)) {
      return of(foreign(safe));
    }
    if (safe.length() < Iso2709Writer.MOST_FIELD_BYTES) {
      return List.of(safe);
    }
    boolean uncut = safe.isControl() || bytes(safe.indicators()) > MOST_REPEATED_BYTES;
    return pieces(uncut ? foreign(safe) : safe);
  }

  /** An 886 that holds the field as it is. */
  public static WholeField foreign(WholeField field) {
    return WholeField.of(
        "886",
        "%s \u001Fa%s\u001Fb%s"
            .formatted(field.isControl() ? 1 : 2, WholeField.quote(field.tag()), field.text()));
  }

  private static List<WholeField> pieces(WholeField field) {
    List<String> subfields = new ArrayList<>();
    for (Subfield subfield : field.subfields()) {
      subfields.add("\u001F" + subfield.code() + subfield.text());
    }
    String last = subfields.isEmpty() ? "" : subfields.getLast();
    String holder =
        last.startsWith("\u001F5") && bytes(last) <= MOST_REPEATED_BYTES
            ? subfields.removeLast()
            : "";
    int room = Iso2709Writer.MOST_FIELD_BYTES - 1 - bytes(field.indicators() + holder);
    List<WholeField> pieces = new ArrayList<>();
    StringBuilder open = new StringBuilder();
    int used = 0;
    for (String subfield : subfields) {
      for (String part : parts(subfield, room)) {
        if (used + bytes(part) > room) {
          pieces.add(WholeField.of(field.tag(), field.indicators() + open + holder));
          open.setLength(0);
          used = 0;
        }
        open.append(part);
        used += bytes(part);
      }
    }
    pieces.add(WholeField.of(field.tag(), field.indicators() + open + holder));
    return pieces;
  }

  /** Cuts a subfield, after a space where it can, into some with the same code. */
  private static List<String> parts(String subfield, int room) {
    String code = subfield.substring(0, subfield.offsetByCodePoints(0, 2));
    byte[] text = subfield.substring(code.length()).getBytes(UTF_8);
    int most = room - bytes(code);
    List<String> parts = new ArrayList<>();
    int from = 0;
    while (text.length - from > most) {
      int end = from + most;
      while ((text[end] & 0xC0) == 0x80) {
        end--;
      }
      String part = new String(text, from, end - from, UTF_8);
      int space = part.lastIndexOf(' ');
      part = space > 0 ? part.substring(0, space + 1) : part;
      parts.add(code + part);
      from += bytes(part);
    }
    parts.add(code + new String(text, from, text.length - from, UTF_8));
    return parts;
  }

  private static int bytes(String text) {
    return text.getBytes(UTF_8).length;
  }
}

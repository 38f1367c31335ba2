package org.evenmatch.format.whole;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField.Subfield;

/** Turns what the schema of MARCXML forbids into what it allows, with all of its text. */
public final class SchemaFields {
  private static final Pattern CONTROL_TAG = Pattern.compile("00[1-9A-Za-z]");
  private static final Pattern DATA_TAG = Pattern.compile("(?!00)([0-9A-Z]{3}|[0-9a-z]{3})");

  /** The code of text that has none, or one that is not allowed. */
  private static final char UNKNOWN_CODE = '?';

  private static final int RECORD_TYPE = 6;

  private SchemaFields() {}

  /** Signs become blanks. The type of record cannot be blank, and is then language material. */
  public static String leader(String leader) {
    char[] valid = leader.toCharArray();
    for (int at = 0; at < valid.length; at++) {
      if (valid[at] > 'z' || !Character.isLetterOrDigit(valid[at])) {
        valid[at] = at == RECORD_TYPE ? 'a' : ' ';
      }
    }
    return new String(valid);
  }

  /** One valid field, or none for a data field without text. A faulty tag goes into an 886. */
  public static List<WholeField> of(WholeField field) {
    boolean control = field.isControl();
    if (field.number() <= 0 && !(control ? CONTROL_TAG : DATA_TAG).matcher(field.tag()).matches()) {
      return of(FittedFields.foreign(field));
    }
    if (control || isValid(field)) {
      return List.of(field);
    }
    String start = field.indicators();
    List<Subfield> subfields = new ArrayList<>(field.subfields());
    subfields.replaceAll(
        each -> isCode(each.code()) ? each : new Subfield(UNKNOWN_CODE, each.code() + each.text()));
    // Some systems have a third indicator, but more is text.
    boolean hasText = start.stripTrailing().length() > (subfields.isEmpty() ? 2 : 3);
    String indicators = (start + "  ").substring(0, 2);
    if (hasText && indicators.matches("[0-9 #]*")) {
      subfields.addFirst(new Subfield(UNKNOWN_CODE, start.substring(2)));
    } else if (hasText) {
      subfields.addFirst(new Subfield(UNKNOWN_CODE, start));
      indicators = "  ";
    }
    String valid = "" + indicator(indicators.charAt(0)) + indicator(indicators.charAt(1));
    return subfields.isEmpty() ? List.of() : List.of(WholeField.of(field.tag(), valid, subfields));
  }

  private static boolean isValid(WholeField field) {
    byte[] bytes = field.bytes;
    int first = field.nextDelimiter(field.from);
    boolean valid = first == field.from + 2 && first < field.to;
    for (int at = field.from; valid && at < first; at++) {
      valid = indicator((char) bytes[at]) == bytes[at];
    }
    for (int at = first; valid && at < field.to; at = field.nextDelimiter(at + 1)) {
      valid = at + 1 < field.to && isCode((char) bytes[at + 1]);
    }
    return valid;
  }

  /** A sign, such as # or a backslash, stands for a blank. */
  private static char indicator(char own) {
    return own <= 'z' && Character.isLetterOrDigit(own) ? Character.toLowerCase(own) : ' ';
  }

  private static boolean isCode(char code) {
    return code > ' ' && code <= '~' && code != '@' && code != '|';
  }
}

package org.evenmatch.catalogue.merge;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.jspecify.annotations.Nullable;

/**
 * A $6, such as {@code 245-01/(2/r}. It ties a field to the 880 that repeats it in another script.
 *
 * @param tag the other field's
 * @param occurrence what the two fields share, or 0 in an 880 that stands alone
 * @param script the codes of the script and its direction, with their slashes
 */
record ScriptLink(String tag, int occurrence, String script) {
  static final String OTHER_SCRIPT = "880";

  private static final Pattern DIRECTION_MARKS = Pattern.compile("\\p{Cf}");
  private static final Pattern FORM = Pattern.compile("(?s)([0-9]{3})-([0-9]{1,6})(?![0-9])(.*)");

  /** The field's link, or null if it has none. Local fields may use $6 for something else. */
  static @Nullable ScriptLink of(WholeField field) {
    if (field.has('6')) {
      for (Subfield subfield : field.subfields()) {
        ScriptLink link = of(field.tag(), subfield);
        if (link != null) {
          return link;
        }
      }
    }
    return null;
  }

  static @Nullable ScriptLink of(String ownTag, Subfield subfield) {
    if (subfield.code() != '6') {
      return null;
    }
    Matcher form = FORM.matcher(DIRECTION_MARKS.matcher(subfield.text()).replaceAll("").strip());
    return form.matches() && (ownTag.equals(OTHER_SCRIPT) || form.group(1).equals(OTHER_SCRIPT))
        ? new ScriptLink(form.group(1), Integer.parseInt(form.group(2)), form.group(3))
        : null;
  }

  /** The link of an 880 to the field that it repeats. */
  static @Nullable ScriptLink repeated(WholeField field) {
    return field.number() == 880 ? of(field) : null;
  }

  /** The number of a field's tag, or for an 880 that of the field which it repeats. */
  static int numberOf(WholeField field) {
    ScriptLink link = repeated(field);
    return link == null ? field.number() : Integer.parseInt(link.tag);
  }

  /** What an 880 and the field that it repeats share, or "" for a field without a partner. */
  static String pairOf(WholeField field) {
    ScriptLink link = of(field);
    return link == null || link.occurrence == 0 ? "" : numberOf(field) + "-" + link.occurrence;
  }

  Subfield subfield() {
    return new Subfield('6', tag + (occurrence < 10 ? "-0" : "-") + occurrence + script);
  }
}

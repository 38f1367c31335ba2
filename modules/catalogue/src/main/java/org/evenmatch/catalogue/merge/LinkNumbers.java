package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;

/**
 * Keeps the links of a merged record's members apart: the occurrences in $6 and the groups in $8.
 * Each member's numbers are raised by the highest of the members before it. Zero links nothing, and
 * stays.
 */
final class LinkNumbers {
  /** A group's number, before its sequence number or type. Longer numbers are a system's ids. */
  private static final Pattern GROUP = Pattern.compile("(?s)\\s*([0-9]{1,3})([.\\\\].*|\\s*)");

  private final Series occurrences = new Series();
  private final Series groups = new Series();

  /** Renumbers all the fields that are kept of one member. */
  void renumber(List<WholeField> fields) {
    occurrences.nextMember();
    groups.nextMember();
    fields.replaceAll(field -> field.has('6') || field.has('8') ? renumbered(field) : field);
  }

  private WholeField renumbered(WholeField field) {
    List<Subfield> subfields = new ArrayList<>(field.subfields());
    subfields.replaceAll(subfield -> renumbered(field.tag(), subfield));
    return WholeField.of(field.tag(), field.indicators(), subfields);
  }

  private Subfield renumbered(String tag, Subfield subfield) {
    ScriptLink link = ScriptLink.of(tag, subfield);
    if (link != null) {
      return new ScriptLink(link.tag(), occurrences.raise(link.occurrence()), link.script())
          .subfield();
    }
    if (subfield.code() == '8' && !FieldRole.isLocal(tag)) {
      Matcher group = GROUP.matcher(subfield.text());
      if (group.matches()) {
        return new Subfield('8', groups.raise(Integer.parseInt(group.group(1))) + group.group(2));
      }
    }
    return subfield;
  }

  private static final class Series {
    private int offset;
    private int highest;

    void nextMember() {
      offset = highest;
    }

    int raise(int number) {
      highest = Math.max(highest, Math.addExact(offset, number));
      return number == 0 ? 0 : offset + number;
    }
  }
}

package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;

/** Leaves a record with one 008, one main entry and one title, as MARC 21 demands. */
final class MainEntries {
  private static final Map<String, String> ADDED_ENTRIES =
      Map.of("100", "700", "110", "710", "111", "711", "130", "730", "245", "246");

  private MainEntries() {}

  /** Drops a second 008. Further main entries and titles become added ones, with their 880s. */
  static List<WholeField> once(List<WholeField> fields) {
    return hasRepeats(fields) ? once(fields, new HashSet<>()) : fields;
  }

  /** The same for fields that follow those of a base. */
  static List<WholeField> added(List<WholeField> fields) {
    return once(fields, new HashSet<>(Set.of('0', '1', '2')));
  }

  private static List<WholeField> once(List<WholeField> fields, Set<Character> seen) {
    List<WholeField> kept = new ArrayList<>(fields.size());
    Map<Integer, String> movedLinks = new HashMap<>();
    for (WholeField field : fields) {
      String added = ADDED_ENTRIES.get(field.tag());
      // The first digit tells the three kinds apart.
      if ((added == null && !field.tag().equals("008")) || seen.add(field.tag().charAt(0))) {
        kept.add(field);
      } else if (added != null) {
        kept.add(WholeField.of(added, indicators(added, field), field.subfields()));
        ScriptLink link = ScriptLink.of(field);
        if (link != null) {
          movedLinks.put(link.occurrence(), added);
        }
      }
    }
    if (!movedLinks.isEmpty()) {
      kept.replaceAll(field -> follow(field, movedLinks));
    }
    return kept;
  }

  private static boolean hasRepeats(List<WholeField> fields) {
    int seen = 0;
    for (WholeField field : fields) {
      int number = field.number();
      int kind = number == 8 || number / 100 == 1 || number == 245 ? 1 << (number / 100) : 0;
      if ((seen & kind) != 0) {
        return true;
      }
      seen |= kind;
    }
    return false;
  }

  private static WholeField follow(WholeField field, Map<Integer, String> movedLinks) {
    ScriptLink link = ScriptLink.of(field);
    String added = link == null ? null : movedLinks.get(link.occurrence());
    if (link == null || added == null || !added.equals(ADDED_ENTRIES.get(link.tag()))) {
      return field;
    }
    Subfield moved = new ScriptLink(added, link.occurrence(), link.script()).subfield();
    List<Subfield> subfields = new ArrayList<>(field.subfields());
    subfields.replaceAll(subfield -> subfield.code() == '6' ? moved : subfield);
    return WholeField.of(field.tag(), indicators(added, field), subfields);
  }

  private static String indicators(String addedTag, WholeField field) {
    return addedTag.equals("246") ? "3 " : field.indicators();
  }
}

package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.format.whole.WholeRecord;

/** What one library may read of another's record. */
final class PublicFields {
  /** Their first indicator is 1 if they are not private. */
  private static final Set<String> WITH_PRIVACY = Set.of("361", "541", "542", "561", "583");

  /** A load keeps stray text here, from private fields too. */
  private static final String NON_MARC = "887";

  private static final Pattern TAG = Pattern.compile("[0-9]{3}");

  private PublicFields() {}

  /** The record without its private notes, nonpublic notes, costs and local fields. */
  static WholeRecord of(WholeRecord record) {
    List<WholeField> fields = new ArrayList<>(record.fields().size());
    for (WholeField field : record.fields()) {
      String tag = tagOf(field);
      if (isPrivate(tag, field)) {
        continue;
      }
      String codes = nonpublicCodes(tag);
      List<Subfield> subfields = new ArrayList<>(codes.isEmpty() ? List.of() : field.subfields());
      if (!subfields.removeIf(subfield -> codes.indexOf(subfield.code()) >= 0)) {
        fields.add(field);
      } else if (!subfields.isEmpty()) {
        fields.add(WholeField.of(field.tag(), field.indicators(), subfields));
      }
    }
    return new WholeRecord(record.leader(), fields);
  }

  /** An 880 counts as the field that it repeats, even if its link is malformed. */
  private static String tagOf(WholeField field) {
    return field.number() != 880
        ? field.tag()
        : field.subfields().stream()
            .filter(subfield -> subfield.code() == '6')
            .flatMap(subfield -> TAG.matcher(subfield.text()).results())
            .findFirst()
            .map(MatchResult::group)
            .orElse(field.tag());
  }

  /** Nothing marks what is private in a local field, but 09X has only call numbers. */
  private static boolean isPrivate(String tag, WholeField field) {
    return WITH_PRIVACY.contains(tag)
        ? !field.indicators().startsWith("1")
        : tag.equals(NON_MARC) || (FieldRole.isLocal(tag) && !tag.startsWith("09"));
  }

  /** $x is the nonpublic note, and $9 is local. An item's $c and $e are its cost and source. */
  private static String nonpublicCodes(String tag) {
    return switch (tag) {
      case "361", "526", "583" -> "x";
      // In a serial's pattern, $x is the calendar change.
      case "853", "854", "855" -> "9";
      case "876", "877", "878" -> "x9ce";
      default -> FieldRole.of(tag) == FieldRole.HOLDING ? "x9" : "";
    };
  }
}

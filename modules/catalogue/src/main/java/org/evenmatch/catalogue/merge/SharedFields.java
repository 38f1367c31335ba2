package org.evenmatch.catalogue.merge;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;

/**
 * Tells which of the links, further numbers and fields with a $5 add something to a merged record.
 * A link does if it has a new number or address, and any other field if it has new subfields.
 */
final class SharedFields {
  /** A record's number, a report's, an ISSN, a CODEN, an ISBN and any other. */
  private static final String LINKING_CODES = "wruxyzo";

  private final Set<String> seen = new HashSet<>();
  private long length;

  /** The entries that it holds. */
  int count() {
    return seen.size();
  }

  /** About their bytes. */
  long length() {
    return length;
  }

  boolean isNew(WholeField field) {
    return !seen.containsAll(keys(field));
  }

  void note(WholeField field) {
    keys(field).forEach(key -> length += seen.add(key) ? key.length() : 0);
  }

  private static List<String> keys(WholeField field) {
    int number = ScriptLink.numberOf(field);
    String tag = number + "/" + field.tag();
    String codes =
        RecordLinks.mayLink(number) ? LINKING_CODES : FieldRole.isNote(number) ? "u" : "";
    List<Subfield> subfields =
        field.subfields().stream().filter(each -> "68".indexOf(each.code()) < 0).toList();
    List<String> targets =
        subfields.stream()
            .filter(each -> codes.indexOf(each.code()) >= 0 && !each.text().isBlank())
            .map(each -> tag + key(each))
            .toList();
    return targets.isEmpty() || field.has('5')
        ? List.of(
            subfields.stream().map(SharedFields::key).collect(Collectors.joining("", tag, "")))
        : targets;
  }

  private static String key(Subfield subfield) {
    return "\u001F" + subfield.code() + subfield.text().strip();
  }
}

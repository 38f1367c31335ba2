package org.evenmatch.catalogue.merge;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.format.whole.WholeField;

/** What a merged record does with a member's field. */
enum FieldRole {
  /** The merged record has its own. */
  CONTROL,
  /** Numbers of records, which {@link SystemNumbers} collects from every member. */
  SYSTEM_NUMBER,
  /** Numbers of the work, such as ISBNs. Each is kept once, from any member. */
  IDENTIFIER,
  /** Holdings, links, notes on a copy and local fields. All are kept, each with its source. */
  HOLDING,
  /** Only the base's is kept. */
  DESCRIPTION;

  private static final List<FieldRole> BY_NUMBER =
      IntStream.range(1000, 2000)
          .mapToObj(number -> of(Integer.toString(number).substring(1)))
          .toList();

  static FieldRole of(WholeField field) {
    if (field.number() >= 0) {
      return BY_NUMBER.get(field.number());
    }
    return field.isControl() ? DESCRIPTION : of(field.tag());
  }

  static FieldRole of(String tag) {
    return switch (tag) {
      case "001", "003", "005" -> CONTROL;
      case "010", "019", "035" -> SYSTEM_NUMBER;
      case "015", "016", "017", "020", "022", "024", "027", "028", "030", "074", "086", "088" ->
          IDENTIFIER;
      case "049", "541", "561", "562", "563", "583" -> HOLDING;
      default ->
          isLocal(tag) || (tag.compareTo("841") >= 0 && tag.compareTo("878") <= 0)
              ? HOLDING
              : DESCRIPTION;
    };
  }

  /** Whether each library defines this field and its subfields for itself. */
  static boolean isLocal(String tag) {
    return tag.startsWith("9")
        || tag.startsWith("09")
        || tag.startsWith("59")
        || !tag.chars().allMatch(Character::isDigit);
  }
}

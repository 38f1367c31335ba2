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
  /** Holdings, notes on a copy and local fields. All are kept, each with its source. */
  HOLDING,
  /** Names in $5 the institution whose copy it concerns. {@link SharedFields} keeps it once. */
  ON_A_COPY,
  /** Links, and numbers that take their whole field. {@link SharedFields} keeps each once. */
  REFERENCE,
  /** Only the base's is kept. */
  DESCRIPTION;

  /** The only field of MARC 21 whose tag has the form X9X of a local one. */
  private static final String SERIES = "490";

  private static final List<FieldRole> BY_NUMBER =
      IntStream.range(1000, 2000)
          .mapToObj(number -> of(Integer.toString(number).substring(1)))
          .toList();

  /** An 880 counts as the field that it repeats. */
  static FieldRole of(WholeField field) {
    if (field.isControl()) {
      return field.number() < 0 ? DESCRIPTION : BY_NUMBER.get(field.number());
    }
    int number = ScriptLink.numberOf(field);
    FieldRole role = number < 0 ? HOLDING : BY_NUMBER.get(number);
    if (role == HOLDING || role == SYSTEM_NUMBER || role == CONTROL) {
      return role;
    }
    if (field.has('5')) {
      return ON_A_COPY;
    }
    boolean links = RecordLinks.mayLink(number) ? field.has('w') : isNote(number) && field.has('u');
    return links ? REFERENCE : role;
  }

  /** The role that a tag alone gives. */
  static FieldRole of(String tag) {
    return switch (tag) {
      case "001", "003", "005" -> CONTROL;
      case "010", "019", "035" -> SYSTEM_NUMBER;
      case "015", "016", "017", "020", "022", "024", "027", "028", "030", "074", "086", "088" ->
          IDENTIFIER;
      case "013", "018", "023", "025", "026", "029", "032", "036", "037" -> REFERENCE;
      case "049", "051", "061", "071", "361", "541", "561", "562", "563", "583" -> HOLDING;
      default ->
          isLocal(tag) || isWithin(tag, "841", "878")
              ? HOLDING
              : isWithin(tag, "760", "788") ? REFERENCE : DESCRIPTION;
    };
  }

  /** Whether each library defines this field for itself. An 886 may wrap any such field. */
  static boolean isLocal(String tag) {
    for (int at = 0; at < tag.length(); at++) {
      if (!Character.isDigit(tag.charAt(at))) {
        return true;
      }
    }
    return tag.startsWith("9")
        || tag.equals("886")
        || (tag.startsWith("9", 1) && !tag.equals(SERIES));
  }

  /** In a note, $u is an address. */
  static boolean isNote(int number) {
    return number / 100 == 5;
  }

  private static boolean isWithin(String tag, String first, String last) {
    return tag.compareTo(first) >= 0 && tag.compareTo(last) <= 0;
  }
}

package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;

/** The numbers in $w, by which linking entries and series entries name other records. */
final class RecordLinks {
  private RecordLinks() {}

  static boolean mayLink(int number) {
    return (number >= 760 && number <= 788) || (number >= 800 && number <= 830);
  }

  /** A member's field, whose links are spelled like the 035s of the merged records they name. */
  static WholeField respelled(WholeField field, MarcMember member) {
    if (!mayLink(ScriptLink.numberOf(field)) || !field.has('w')) {
      return field;
    }
    List<Subfield> subfields = new ArrayList<>(field.subfields());
    subfields.replaceAll(
        each ->
            each.code() == 'w' && !each.text().isBlank()
                ? new Subfield('w', SystemNumbers.cited(each.text(), member))
                : each);
    return WholeField.of(field.tag(), field.indicators(), subfields);
  }
}

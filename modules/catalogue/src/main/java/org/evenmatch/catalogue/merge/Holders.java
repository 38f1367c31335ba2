package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.format.whole.WholeRecord;

/**
 * Says who holds what: a 924 for each member, and a last $5 in each holding. Libraries copy merged
 * records into their systems, so an original may bring back what others held at that time.
 */
public final class Holders {
  /** The tag and its $a and $b are those of the German union catalogues' holdings. */
  private static final String TAG = "924";

  private Holders() {}

  static WholeField field(MarcMember member, String catalogue) {
    List<Subfield> subfields = new ArrayList<>();
    subfields.add(new Subfield('a', WholeField.quote(member.localId())));
    if (member.source() != null) {
      subfields.add(new Subfield('b', member.holder()));
    }
    subfields.add(new Subfield('2', catalogue));
    return WholeField.of(TAG, "  ", subfields);
  }

  /** A holding whose last $5 names its member's source. */
  static WholeField marked(WholeField holding, MarcMember member) {
    return markOf(holding).equals(member.holder())
        ? holding
        : holding.plus(new Subfield('5', member.holder()));
  }

  /** A member without the 924s and the other sources' holdings that it has copied. */
  public static MarcMember withoutCopied(
      MarcMember member, String catalogue, Predicate<String> isSource) {
    List<WholeField> fields = member.original().fields();
    Set<String> others = copiedHolders(member.original(), catalogue, isSource);
    if (others.isEmpty()) {
      return member;
    }
    others.remove(member.holder());
    return member.with(
        fields.stream()
            .filter(field -> !isGenerated(field, catalogue))
            .filter(
                field ->
                    FieldRole.of(field) != FieldRole.HOLDING || !others.contains(markOf(field)))
            .toList());
  }

  /** The holders that a copy of a merged record names in its 924s, or only in its 035s. */
  private static Set<String> copiedHolders(
      WholeRecord original, String catalogue, Predicate<String> isSource) {
    Set<String> holders = new HashSet<>();
    for (WholeField field : original.fields()) {
      if (isGenerated(field, catalogue)) {
        holders.add(textOf(field, field.has('b') ? 'b' : 'a'));
      } else if (field.number() == 35) {
        String number = textOf(field, 'a');
        int end = number.indexOf(')');
        if (number.startsWith("(") && end > 1 && isSource.test(number.substring(1, end))) {
          holders.add(number.substring(1, end));
        }
      }
    }
    return holders;
  }

  private static boolean isGenerated(WholeField field, String catalogue) {
    return field.tag().equals(TAG) && field.has('a') && textOf(field, '2').equals(catalogue);
  }

  /** The text of the last $5, or "". */
  private static String markOf(WholeField field) {
    return textOf(field, '5');
  }

  private static String textOf(WholeField field, char code) {
    return !field.has(code)
        ? ""
        : field.subfields().stream()
            .filter(subfield -> subfield.code() == code)
            .reduce((_, later) -> later)
            .map(Subfield::text)
            .orElse("");
  }
}

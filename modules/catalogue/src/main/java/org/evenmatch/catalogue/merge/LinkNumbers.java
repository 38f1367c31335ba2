package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;

/**
 * Keeps the links of a merged record's members apart: the occurrences in $6 and the groups in $8. A
 * member keeps its numbers, which may be its system's ids, unless an earlier member has one of
 * them. It then gets the next free numbers, in the order of its own. Zero links nothing, and stays.
 */
final class LinkNumbers {
  /** A group's number, before its sequence number or type. */
  private static final Pattern GROUP =
      Pattern.compile("(?s)[\\s\\p{Cf}]*+0*+([0-9]++)([.\\\\].*|[\\s\\p{Cf}]*)");

  private final Series occurrences = new Series();
  private final Series groups = new Series();

  /** Renumbers all the fields that are kept of one member. */
  void renumber(List<WholeField> fields) {
    boolean linked = false;
    for (WholeField field : fields) {
      linked |= isLinked(field);
      var _ = withNumbers(field, Series::note);
    }
    if (!linked) {
      return;
    }
    occurrences.assign();
    groups.assign();
    fields.replaceAll(field -> withNumbers(field, Series::assigned));
  }

  private static boolean isLinked(WholeField field) {
    return field.has('6') || field.has('8');
  }

  private WholeField withNumbers(WholeField field, BiFunction<Series, String, String> numbers) {
    if (!isLinked(field)) {
      return field;
    }
    List<Subfield> subfields = new ArrayList<>(field.subfields());
    subfields.replaceAll(subfield -> withNumber(field.tag(), subfield, numbers));
    return WholeField.of(field.tag(), field.indicators(), subfields);
  }

  private Subfield withNumber(
      String tag, Subfield subfield, BiFunction<Series, String, String> numbers) {
    ScriptLink link = ScriptLink.of(tag, subfield);
    if (link != null) {
      int own = link.occurrence();
      int next = own == 0 ? 0 : Integer.parseInt(numbers.apply(occurrences, Integer.toString(own)));
      return new ScriptLink(link.tag(), next, link.script()).subfield();
    }
    if (subfield.code() == '8' && !FieldRole.isLocal(tag)) {
      Matcher group = GROUP.matcher(subfield.text());
      if (group.matches()) {
        return new Subfield('8', numbers.apply(groups, group.group(1)) + group.group(2));
      }
    }
    return subfield;
  }

  private static final class Series {
    /** Once so many numbers were kept, all further members get new ones. */
    private static final int MOST_KEPT = 10_000;

    private static final int MOST_DIGITS = 40;

    private final Set<String> ofMember =
        new TreeSet<>(Comparator.comparingInt(String::length).thenComparing(number -> number));
    private final Map<String, String> replaced = new HashMap<>();

    /** These numbers are taken, and so are all up to {@link #lastGiven}. */
    private final Set<String> kept = new HashSet<>();

    private long lastGiven;

    String note(String number) {
      ofMember.add(number);
      return number;
    }

    void assign() {
      replaced.clear();
      if (kept.size() < MOST_KEPT && ofMember.stream().allMatch(this::mayStay)) {
        kept.addAll(ofMember);
      } else {
        ofMember.forEach(number -> replaced.put(number, nextFree()));
      }
      ofMember.clear();
    }

    String assigned(String number) {
      return replaced.getOrDefault(number, number);
    }

    private boolean mayStay(String number) {
      return number.length() <= MOST_DIGITS
          && Double.parseDouble(number) > (double) lastGiven
          && !kept.contains(number);
    }

    private String nextFree() {
      do {
        lastGiven++;
      } while (kept.contains(Long.toString(lastGiven)));
      return Long.toString(lastGiven);
    }
  }
}

package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.job.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that systems have given to an entity's records. Each is written once, in an 035: in
 * $z if any member lists it as retired, and else in $a. One LCCN stays in the 010, which cannot be
 * repeated. Any other subfield, such as an 010 $b or an 035 $9, is kept once as it is.
 */
final class SystemNumbers {
  private static final String OCLC = "(OCoLC)";
  private static final String LC = "(DLC)";
  private static final Pattern PREFIXED_OCLC = Pattern.compile("(ocm|ocn|on)[0-9]{8,}");

  private final Set<String> current = new LinkedHashSet<>();
  private final Set<String> retired = new LinkedHashSet<>();

  /** The first 010 with each LCCN. */
  private final Map<String, WholeField> lccns = new LinkedHashMap<>();

  /** The other subfields, each as a field of its own. */
  private final Map<String, WholeField> others = new LinkedHashMap<>();

  private long length;
  private @Nullable Overflow overflow;

  /** From now on, passes on the numbers that it does not have. */
  void overflowInto(Overflow rest) {
    overflow = rest;
  }

  int count() {
    return current.size() + retired.size() + lccns.size() + others.size();
  }

  /** The characters of all numbers. */
  long length() {
    return length;
  }

  /** Takes the member's id, and its 001 if the id came from elsewhere. */
  void addOwn(MarcMember member) {
    String owner = member.source() == null ? "" : "(" + member.source() + ")";
    note('a', spelling(WholeField.quote(owner + member.localId())));
    member.oclc().forEach(number -> note('a', spelling(OCLC + number)));
    String control = member.original().control("001").strip();
    if (!control.isEmpty() && !member.oclc().contains(control)) {
      note('a', spelling(WholeField.quote(owner + control)));
    }
  }

  /** Takes an 010, an 019 or an 035. */
  void add(WholeField field) {
    WholeField whole = field.tag().equals("010") ? onlyNumbers(field) : field;
    for (Subfield subfield : field.subfields()) {
      String number = number(field.tag(), subfield);
      if (number.isEmpty()) {
        addOther(field, subfield);
      } else if (subfield.code() == 'z' || field.tag().equals("019")) {
        note('z', number);
      } else {
        note('a', number);
        if (field.tag().equals("010") && overflow == null) {
          lccns.computeIfAbsent(number, _ -> whole);
        }
      }
    }
  }

  private static WholeField onlyNumbers(WholeField lccn) {
    List<Subfield> subfields = new ArrayList<>(lccn.subfields());
    subfields.removeIf(subfield -> number("010", subfield).isEmpty());
    return WholeField.of("010", lccn.indicators(), subfields);
  }

  private void addOther(WholeField field, Subfield subfield) {
    String key = field.tag() + subfield.code() + subfield.text().strip();
    if (subfield.text().isBlank()
        || "68".indexOf(subfield.code()) >= 0
        || others.containsKey(key)) {
      return;
    }
    WholeField alone = WholeField.of(field.tag(), field.indicators(), List.of(subfield));
    if (overflow == null) {
      others.put(key, alone);
      length += alone.length();
    } else {
      overflow.addOnce(key, false, repeatable(alone));
    }
  }

  private static WholeField repeatable(WholeField other) {
    return other.number() == 10 ? WholeField.of("035", other.text()) : other;
  }

  List<WholeField> fields() {
    List<WholeField> fields = new ArrayList<>();
    Set<String> written = new HashSet<>();
    for (Map.Entry<String, WholeField> lccn : lccns.entrySet()) {
      if (!retired.contains(lccn.getKey())) {
        fields.add(lccn.getValue());
        lccn.getValue().subfields().forEach(subfield -> written.add(number("010", subfield)));
        break;
      }
    }
    for (String number : current) {
      if (!retired.contains(number) && !written.contains(number)) {
        fields.add(field('a', number));
      }
    }
    for (String number : retired) {
      if (!written.contains(number)) {
        fields.add(field('z', number));
      }
    }
    for (WholeField other : others.values()) {
      boolean has010 = !fields.isEmpty() && fields.getFirst().number() == 10;
      if (other.number() == 10 && !has010) {
        fields.addFirst(other);
      } else if (other.number() == 10
          && fields.getFirst().length() + other.length() < WorkNumbers.MOST_JOINED_BYTES) {
        fields.set(0, fields.getFirst().plus(other.subfields().getFirst()));
      } else {
        fields.add(repeatable(other));
      }
    }
    return fields;
  }

  private void note(char code, String number) {
    boolean isRetired = code == 'z';
    if (overflow == null || current.contains(number) || retired.contains(number)) {
      length += (isRetired ? retired : current).add(number) ? number.length() : 0;
    } else {
      overflow.addOnce("035 " + number, isRetired, field(code, number));
    }
  }

  private static WholeField field(char code, String number) {
    return WholeField.of("035", "  ", List.of(new Subfield(code, number)));
  }

  /** The subfield's number as an 035 spells it, or "" if it holds none. */
  private static String number(String tag, Subfield subfield) {
    String text = subfield.text().strip();
    if (text.isEmpty() || (subfield.code() != 'a' && subfield.code() != 'z')) {
      return "";
    }
    return switch (tag) {
      case "010" -> spelling(LC + text);
      // Outside OCLC's records, an 019 may hold anything.
      case "019" -> Identifiers.oclc(text).isEmpty() ? "" : spelling(OCLC + text);
      default -> spelling(text);
    };
  }

  /** Most are spelled so already, which spares them the patterns. */
  private static boolean isPlainOclc(String number) {
    boolean plain = number.startsWith(OCLC);
    for (int at = OCLC.length(); plain && at < number.length(); at++) {
      plain = number.charAt(at) >= (at == OCLC.length() ? '1' : '0') && number.charAt(at) <= '9';
    }
    return plain;
  }

  /** Gives each OCLC number and LCCN one form, and leaves other numbers as they are. */
  private static String spelling(String number) {
    if (isPlainOclc(number)) {
      return number;
    }
    if (number.startsWith(LC)) {
      String lccn = Identifiers.lccn(number.substring(LC.length()));
      return lccn.isEmpty() ? number : LC + lccn;
    }
    boolean oclc =
        number.regionMatches(true, 0, OCLC, 0, OCLC.length())
            || (number.startsWith("o") && PREFIXED_OCLC.matcher(number).matches());
    String digits = oclc ? Identifiers.oclc(number) : "";
    return digits.isEmpty() ? number : OCLC + digits;
  }
}

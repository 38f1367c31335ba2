package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.evenmatch.format.whole.FittedFields;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.job.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that systems have given to an entity's records. Each is written once, in an 035: in
 * $z if any member lists it as retired, and else in $a. One LCCN stays in the 010, which cannot be
 * repeated. An 035's other subfields, its <i>qualifiers</i>, stay with its numbers. If a number
 * does not name its system, they may, so such a field is kept once as it is. So is one with several
 * numbers, as nothing tells which a qualifier belongs to. If that would write a number twice, the
 * field is kept in an 886.
 */
final class SystemNumbers {
  private static final String OCLC = "(OCoLC)";
  private static final String LC = "(DLC)";
  private static final Pattern PREFIXED_OCLC = Pattern.compile("(ocm|ocn|on)[0-9]{8,}");

  /**
   * Matching reads the number at the start of any text, but respelling that would lose the rest.
   */
  private static final Pattern LONE_OCLC = Pattern.compile("\\P{Nd}*\\p{Nd}+[^\\p{L}\\p{Nd}]*");

  /** An LCCN may have a suffix and a revision, which are no part of it. */
  private static final Pattern LONE_LCCN =
      Pattern.compile("[^0-9]*+[0-9 -]++[^0-9]*+(?:(?<=r)[0-9]{2,4}[^0-9]*)?");

  private final Set<String> current = new LinkedHashSet<>();
  private final Set<String> retired = new LinkedHashSet<>();

  /** The first 010 with each LCCN. */
  private final Map<String, WholeField> lccns = new LinkedHashMap<>();

  private final Map<String, Set<Subfield>> qualifiers = new HashMap<>();

  /** The numbers in memory that have further qualifiers in the overflow. */
  private final Set<String> continued = new LinkedHashSet<>();

  /** What is kept as it is. */
  private final Map<String, WholeField> others = new LinkedHashMap<>();

  private long length;
  private int qualifierCount;
  private @Nullable Overflow overflow;

  /** From now on, passes on the numbers that it does not have. */
  void overflowInto(Overflow rest) {
    overflow = rest;
  }

  int count() {
    return current.size() + retired.size() + lccns.size() + others.size() + qualifierCount;
  }

  /** The characters of all numbers. */
  long length() {
    return length;
  }

  /** Takes the member's id and its 001, behind its source and behind the agency in its 003. */
  void addOwn(MarcMember member, String catalogue) {
    String owner = owner(member);
    note('a', spelling(WholeField.quote(owner + member.localId())));
    member.oclc().forEach(number -> note('a', spelling(OCLC + number)));
    String control = member.original().control("001").strip();
    // A link that cites a 001 without an OCLC prefix is written behind the source.
    boolean noted = member.oclc().contains(control) && spelling(control).startsWith(OCLC);
    if (!control.isEmpty() && !noted) {
      note('a', spelling(WholeField.quote(owner + control)));
    }
    String agency = member.original().control("003").strip();
    String prefix = "(" + agency + ")";
    // The field oclc tells a true OCLC number, and a copied lasting id may be another entity's now.
    if (!control.isEmpty()
        && !agency.isEmpty()
        && !prefix.equalsIgnoreCase(OCLC)
        && !agency.equals(catalogue)) {
      note('a', spelling(WholeField.quote(control.startsWith("(") ? control : prefix + control)));
    }
  }

  private static String owner(MarcMember member) {
    return member.source() == null ? "" : WholeField.quote("(" + member.source() + ")");
  }

  /** A member's $w as the record that it names has it. A bare number is one of the same source. */
  static String cited(String link, MarcMember member) {
    String number = link.strip();
    if (number.startsWith(LC)) {
      // The 010 keeps its spelling too.
      return link;
    }
    String spelled = spelling(number);
    return spelled.startsWith("(") ? spelled : owner(member) + number;
  }

  /** Takes an 010, an 019 or an 035. */
  void add(WholeField field) {
    List<Subfield> subfields = new ArrayList<>(field.subfields());
    subfields.removeIf(each -> each.text().isBlank() || "68".indexOf(each.code()) >= 0);
    if (field.number() == 10 || subfields.stream().allMatch(SystemNumbers::isNumber)) {
      addEach(field, subfields);
    } else if (field.number() == 19) {
      // OCLC's 019 has only numbers.
      addOther(field, subfields);
    } else {
      addQualified(field, subfields);
    }
  }

  private void addQualified(WholeField field, List<Subfield> subfields) {
    List<Subfield> named =
        subfields.stream().filter(each -> number("035", each).startsWith("(")).toList();
    named.forEach(each -> note(each.code(), number("035", each)));
    if (named.isEmpty() || subfields.stream().filter(SystemNumbers::isNumber).count() > 1) {
      addOther(field, subfields.stream().map(SystemNumbers::respelled).toList());
      return;
    }
    String number = number("035", named.getFirst());
    subfields.stream().filter(each -> !isNumber(each)).forEach(each -> qualify(number, each));
  }

  private static Subfield respelled(Subfield subfield) {
    return isNumber(subfield) ? new Subfield(subfield.code(), number("035", subfield)) : subfield;
  }

  /** The numbers of an 035 that name their system. */
  private static List<String> named(WholeField other) {
    return other.number() != 35
        ? List.of()
        : other.subfields().stream()
            .map(each -> number("035", each))
            .filter(number -> number.startsWith("("))
            .toList();
  }

  /** Cancels the retired numbers in a field that is kept whole. */
  private WholeField upToDate(WholeField other) {
    if (other.number() != 35) {
      return other;
    }

    List<Subfield> subfields = new ArrayList<>();
    for (Subfield each : other.subfields()) {
      String number = number("035", each);
      subfields.add(
          number.startsWith("(") && retired.contains(number)
              ? new Subfield('z', each.text())
              : each);
    }
    return WholeField.of("035", other.indicators(), subfields);
  }

  private void qualify(String number, Subfield qualifier) {
    if (qualifiers.getOrDefault(number, Set.of()).contains(qualifier)) {
      return;
    }
    if (overflow == null) {
      qualifiers.computeIfAbsent(number, _ -> new LinkedHashSet<>()).add(qualifier);
      qualifierCount++;
      length += qualifier.text().length();
    } else {
      overflow.addOnce(identity(number), false, field('a', number).plus(qualifier));
      if (current.contains(number) || retired.contains(number)) {
        continued.add(number);
      }
    }
  }

  private static boolean isNumber(Subfield subfield) {
    return subfield.code() == 'a' || subfield.code() == 'z';
  }

  private void addEach(WholeField field, List<Subfield> subfields) {
    WholeField whole = field.tag().equals("010") ? onlyNumbers(field) : field;
    for (Subfield subfield : subfields) {
      String number = number(field.tag(), subfield);
      if (number.isEmpty()) {
        addOther(field, List.of(subfield));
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

  private void addOther(WholeField field, List<Subfield> subfields) {
    String key =
        subfields.stream()
            .map(each -> each.code() + each.text().strip())
            .collect(Collectors.joining("\u001F", field.tag() + "$", ""));
    if (others.containsKey(key)) {
      return;
    }
    WholeField alone = WholeField.of(field.tag(), field.indicators(), subfields);
    if (overflow == null) {
      others.put(key, alone);
      length += alone.length();
    } else {
      overflow.addOnce(
          key, false, named(alone).isEmpty() ? repeatable(alone) : FittedFields.foreign(alone));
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
    Set<String> taken = new HashSet<>(qualifiers.keySet());
    taken.addAll(continued);
    List<WholeField> whole = new ArrayList<>();
    for (WholeField other : others.values()) {
      List<String> named = named(other);
      if (named.stream().distinct().filter(number -> !taken.contains(number)).count()
          < named.size()) {
        whole.add(FittedFields.foreign(other));
      } else {
        taken.addAll(named);
        written.addAll(named);
        whole.add(upToDate(other));
      }
    }
    // The 010 cannot take a number's qualifiers.
    written.removeAll(qualifiers.keySet());
    for (String number : current) {
      if (!retired.contains(number) && !written.contains(number)) {
        write('a', number, fields);
      }
    }
    for (String number : retired) {
      if (!written.contains(number)) {
        write('z', number, fields);
      }
      if (overflow != null && continued.contains(number)) {
        overflow.addOnce(identity(number), true, field('z', number));
      }
    }
    for (WholeField other : whole) {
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

  private void write(char code, String number, List<WholeField> fields) {
    Iterator<Subfield> rest = qualifiers.getOrDefault(number, Set.of()).iterator();
    do {
      fields.add(qualified(field(code, number), rest));
    } while (rest.hasNext());
  }

  /** A number with as many of the next qualifiers as one field takes. */
  static WholeField qualified(WholeField number, Iterator<Subfield> qualifiers) {
    WholeField field = number;
    while (qualifiers.hasNext()
        && field.length() - number.length() < WorkNumbers.MOST_JOINED_BYTES) {
      field = field.plus(qualifiers.next());
    }
    return field;
  }

  private static String identity(String number) {
    return Overflow.QUALIFIED + number;
  }

  private void note(char code, String number) {
    boolean isRetired = code == 'z';
    if (overflow == null || current.contains(number) || retired.contains(number)) {
      length += (isRetired ? retired : current).add(number) ? number.length() : 0;
    } else {
      overflow.addOnce(identity(number), isRetired, field(code, number));
    }
  }

  private static WholeField field(char code, String number) {
    return WholeField.of("035", "  ", List.of(new Subfield(code, number)));
  }

  /** The subfield's number as an 035 spells it, or "" if it holds none. */
  private static String number(String tag, Subfield subfield) {
    String text = subfield.text().strip();
    if (text.isEmpty() || !isNumber(subfield)) {
      return "";
    }
    return switch (tag) {
      case "010" -> spelling(LC + text);
      // Outside OCLC's records, an 019 may hold anything.
      case "019" -> oclc(text);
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
      return lccn.isEmpty() || !LONE_LCCN.matcher(number).matches() ? number : LC + lccn;
    }
    boolean oclc =
        number.regionMatches(true, 0, OCLC, 0, OCLC.length())
            || (number.startsWith("o") && PREFIXED_OCLC.matcher(number).matches());
    String respelled = oclc ? oclc(number) : "";
    return respelled.isEmpty() ? number : respelled;
  }

  /** As an 035 spells it, or "" unless the text is one OCLC number and no more. */
  private static String oclc(String text) {
    String digits = LONE_OCLC.matcher(text).matches() ? Identifiers.oclc(text) : "";
    return digits.isEmpty() ? "" : OCLC + digits;
  }
}

package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.jspecify.annotations.Nullable;

/**
 * The ISBNs, ISSNs and other numbers of a work. Each is written once, in the first field that has
 * it. What a later field adds to a known $a, such as a cancelled ISBN, joins that first field.
 */
final class WorkNumbers {
  /** A longer field takes no further numbers. */
  static final int MOST_JOINED_BYTES = 1000;

  private static final String ANY_SCHEME = "\u001F";
  private static final Pattern SPACING = Pattern.compile("[\\s\\p{Z}]|[.:;]\\s*+$");
  private static final Pattern PLAIN_NUMBER =
      Pattern.compile("[0-9XM-]++(?:\\((?!.*[0-9-]{7}).*)?");
  private static final Pattern ISBN = Pattern.compile("[0-9]{8,}X?");

  private final List<WholeField> fields = new ArrayList<>();

  /** The place among the fields of each {@link #key} with its scheme. */
  private final Map<String, Integer> places = new HashMap<>();

  private long length;

  /** The entries that it holds. */
  int count() {
    return places.size();
  }

  /** About their bytes. */
  long length() {
    return length;
  }

  /** The fields so far, which the caller may replace in their places. */
  List<WholeField> fields() {
    return fields;
  }

  /** Takes a field, and says whether it stays one of its own. */
  boolean add(WholeField field) {
    List<Subfield> numbers = numbers(field);
    if (numbers.isEmpty()) {
      return note(field.toString(), fields.size()) && fields.add(field.detached());
    }
    List<Subfield> valid = numbers.stream().filter(number -> number.code() == 'a').toList();
    String scheme = scheme(field);
    Integer known =
        valid.size() == 1 && !places.isEmpty()
            ? placeOf(key(field, valid.getFirst()), scheme)
            : null;
    if (known != null && !scheme.isEmpty() && schemeOf(fields.get(known)).isEmpty()) {
      nameScheme(known, field);
    }
    boolean joins =
        known != null
            && fields.get(known).length() + field.length() < MOST_JOINED_BYTES
            && numbers.stream().noneMatch(number -> contradicts(fields.get(known), number));
    int place = joins ? Objects.requireNonNull(known) : fields.size();
    List<Subfield> kept = new ArrayList<>();
    boolean hasNew = false;
    for (Subfield subfield : field.subfields()) {
      boolean isNumber = isNumber(field, subfield);
      String key = isNumber ? key(field, subfield) : "";
      boolean isNew = isNumber && placeOf(key, scheme) == null;
      if (isNew) {
        var _ = note(key + ANY_SCHEME, place);
        hasNew = note(key + scheme, place);
      }
      // Several ISSNs share one linking ISSN, and each keeps it.
      boolean linking = isNumber && subfield.code() == 'l';
      if (joins && (linking ? !fields.get(place).has('l') : isNew)) {
        fields.set(place, fields.get(place).plus(subfield));
      } else if (!isNumber || isNew || linking) {
        kept.add(subfield);
      }
    }
    return hasNew && !joins && fields.add(WholeField.of(field.tag(), field.indicators(), kept));
  }

  /** A field has only one linking ISSN. */
  private static boolean contradicts(WholeField first, Subfield number) {
    return number.code() == 'l'
        && first.has('l')
        && numbers(first).stream().noneMatch(own -> key(first, own).equals(key(first, number)));
  }

  /** Gives a field without a scheme that of a later one, so that a third scheme differs. */
  private void nameScheme(int place, WholeField later) {
    WholeField first = fields.get(place);
    String name = scheme(later);
    for (Subfield number : numbers(first)) {
      places.remove(key(first, number));
      var _ = note(key(first, number) + name, place);
    }
    Subfield scheme = schemeOf(later).orElseThrow();
    // The first indicator announces a $2.
    String indicators = (scheme.code() == '2' ? later : first).indicators();
    fields.set(place, WholeField.of(first.tag(), indicators, first.subfields()).plus(scheme));
  }

  /** Passes on each number that it does not have, as a field with the qualifiers. */
  void pass(WholeField field, Overflow overflow) {
    List<Subfield> numbers = numbers(field);
    if (numbers.isEmpty() && !places.containsKey(field.toString())) {
      overflow.addOnce(field.toString(), false, field);
    }
    String scheme = scheme(field);
    List<Subfield> qualifiers = new ArrayList<>(field.subfields());
    qualifiers.removeIf(subfield -> isNumber(field, subfield));
    for (Subfield number : numbers) {
      if (placeOf(key(field, number), scheme) == null) {
        qualifiers.addFirst(number);
        overflow.addOnce(
            key(field, number) + scheme,
            false,
            WholeField.of(field.tag(), field.indicators(), qualifiers));
        qualifiers.clear();
      }
    }
  }

  private boolean note(String key, int place) {
    boolean isNew = places.putIfAbsent(key, place) == null;
    length += isNew ? key.length() : 0;
    return isNew;
  }

  /** Equal numbers differ only if each names another scheme. */
  private @Nullable Integer placeOf(String key, String scheme) {
    Integer same = places.get(key + (scheme.isEmpty() ? ANY_SCHEME : scheme));
    return same != null ? same : places.get(key);
  }

  private static List<Subfield> numbers(WholeField field) {
    List<Subfield> numbers = new ArrayList<>(field.subfields());
    numbers.removeIf(subfield -> !isNumber(field, subfield));
    return numbers;
  }

  private static boolean isNumber(WholeField field, Subfield subfield) {
    return (field.number() == 22 ? "almyz" : "az").indexOf(subfield.code()) >= 0
        && !subfield.text().isBlank();
  }

  /**
   * Equal for the spellings of one number in one role, such as valid or cancelled. Systems compare
   * ISBNs as text, so the ten and the thirteen digits differ.
   */
  private static String key(WholeField field, Subfield number) {
    String text = squeeze(number.text());
    String isbns =
        field.number() != 20
            ? ""
            : ISBN.matcher(text.replace("-", ""))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.joining(" "));
    // In other numbers, a hyphen parts a series from an item.
    boolean standard = field.number() == 20 || field.number() == 22 || field.number() == 24;
    if (!isbns.isEmpty()) {
      text = isbns;
    } else if (standard && PLAIN_NUMBER.matcher(text).matches()) {
      text = text.split("\\(", 2)[0].replace("-", "");
    }
    return field.tag() + number.code() + text + '\u001F';
  }

  private static String scheme(WholeField field) {
    return schemeOf(field).map(subfield -> squeeze(subfield.text())).orElse("");
  }

  /** Who gave the number out. The $2 of an ISSN only names a centre. */
  private static Optional<Subfield> schemeOf(WholeField field) {
    char code = field.number() == 17 || field.number() == 28 ? 'b' : '2';
    return field.number() == 20 || field.number() == 22 || !field.has(code)
        ? Optional.empty()
        : field.subfields().stream()
            .filter(subfield -> subfield.code() == code && !subfield.text().isBlank())
            .findFirst();
  }

  /** Printable ASCII, which nearly all numbers are, is spared the pattern. */
  private static String squeeze(String text) {
    StringBuilder kept = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next < ' ' || next > '~') {
        return SPACING.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
      } else if (next != ' ') {
        kept.append(next);
      }
    }
    if (!kept.isEmpty() && ".:;".indexOf(kept.charAt(kept.length() - 1)) >= 0) {
      kept.setLength(kept.length() - 1);
    }
    return kept.toString().toUpperCase(Locale.ROOT);
  }
}

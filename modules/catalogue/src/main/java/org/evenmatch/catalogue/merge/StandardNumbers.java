package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.job.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The ISBNs, ISSNs and other numbers of a work. Each is written once, in the first field that has
 * it. What a later field adds to a known number, such as a cancelled ISBN, joins that first field.
 */
final class StandardNumbers {
  /** A longer field takes no further numbers. */
  static final int MOST_JOINED_BYTES = 1000;

  private static final String ANY_SCHEME = "\u001F";
  private static final Pattern SPACING = Pattern.compile("[\\s\\p{Z}]|[.:;]\\s*+$");
  private static final Pattern PLAIN_NUMBER = Pattern.compile("([0-9XM-]++)(?:\\(.*)?");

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
    Integer known = placeOf(field, numbers.getFirst());
    boolean joins =
        known != null && fields.get(known).length() + field.length() < MOST_JOINED_BYTES;
    int place = joins ? Objects.requireNonNull(known) : fields.size();
    String scheme = scheme(field);
    List<Subfield> kept = new ArrayList<>();
    boolean hasNew = false;
    for (Subfield subfield : field.subfields()) {
      if (!isNumber(field, subfield)) {
        kept.add(subfield);
      } else if (placeOf(key(field, subfield), scheme) == null) {
        var _ = note(key(field, subfield) + ANY_SCHEME, place);
        hasNew = note(key(field, subfield) + scheme, place);
        kept.add(subfield);
        if (joins) {
          fields.set(place, fields.get(place).plus(subfield));
        }
      }
    }
    return hasNew && !joins && fields.add(WholeField.of(field.tag(), field.indicators(), kept));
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

  private @Nullable Integer placeOf(WholeField field, Subfield number) {
    return placeOf(key(field, number), scheme(field));
  }

  /** Equal numbers differ only if each names another scheme. */
  private @Nullable Integer placeOf(String key, String scheme) {
    Integer same = places.get(key + (scheme.isEmpty() ? ANY_SCHEME : scheme));
    return same != null ? same : places.get(key);
  }

  private static List<Subfield> numbers(WholeField field) {
    return field.subfields().stream().filter(subfield -> isNumber(field, subfield)).toList();
  }

  private static boolean isNumber(WholeField field, Subfield subfield) {
    return (field.number() == 22 ? "almyz" : "az").indexOf(subfield.code()) >= 0
        && !subfield.text().isBlank();
  }

  /** Equal for the spellings of one number in one role, such as valid or cancelled. */
  private static String key(WholeField field, Subfield number) {
    String text = field.number() == 20 ? String.join("", Identifiers.isbns(number.text())) : "";
    if (text.isEmpty()) {
      text = squeeze(number.text());
      // In other numbers, a hyphen parts a series from an item.
      boolean standard = field.number() == 20 || field.number() == 22 || field.number() == 24;
      if (standard && PLAIN_NUMBER.matcher(text).matches()) {
        text = text.split("\\(", 2)[0].replace("-", "");
      }
    }
    return field.tag() + number.code() + text + '\u001F';
  }

  /** Who gave the number out. The $2 of an ISSN only names a centre. */
  private static String scheme(WholeField field) {
    char code = field.number() == 17 || field.number() == 28 ? 'b' : '2';
    return field.number() == 20 || field.number() == 22
        ? ""
        : field.subfields().stream()
            .filter(subfield -> subfield.code() == code)
            .findFirst()
            .map(subfield -> squeeze(subfield.text()))
            .orElse("");
  }

  private static String squeeze(String text) {
    return SPACING.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
  }
}

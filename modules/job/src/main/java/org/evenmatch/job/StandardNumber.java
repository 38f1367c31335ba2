package org.evenmatch.job;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The kinds of number that a search finds in any spelling. A field's name tells its kind. */
public enum StandardNumber {
  ISBN("isbn", text -> orCode(Identifiers.isbns(text), text)),
  ISSN("issn", text -> List.of(code(orElse(Identifiers.issn(text), text)))),
  OCLC("oclc", text -> List.of(Identifiers.oclc(text))),
  LCCN("lccn", text -> List.of(Identifiers.lccn(text))),
  DOI("(?<![a-z])dois?(?![a-z])", text -> List.of(Identifiers.doi(text))),
  CODE(
      "barcode|^(?:ean|upc|ismn|gtin|publisher_number|report_number)$",
      text -> List.of(code(text))),
  CLASS_NUMBER("^(?:document_number|document_former)$", text -> List.of(classNumber(text)));

  /** A number's name or address, as in "OCLC no. 42" and "https://lccn.loc.gov/85000002". */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)^\\s*(?:\\S*[/:])?\\(?(?:oclc|ocolc|lccn(?:\\.loc\\.gov)?|dlc|e?-?issn(?:-l)?|isbn(?:-1[03](?![0-9]))?)"
              + "\\)?(?: ?(?:number|no\\b))?[\\s.:#/]*"
              + "|^\\s*\\S*worldcat\\.org/(?:[a-z-]+/)?title/(?=[0-9]+(?:[?#]|\\s*$))");

  private static final Pattern SEPARATOR = Pattern.compile("[;,|]");
  private static final Pattern QUALIFIER = Pattern.compile("(?s)(?<=[0-9Xx]) ?\\(.*");

  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+");

  @SuppressWarnings("ImmutableEnumChecker") // A pattern does not change.
  private final Pattern fields;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
  private final Function<String, List<String>> spelling;

  StandardNumber(String fields, Function<String, List<String>> spelling) {
    this.fields = Pattern.compile(fields);
    this.spelling = spelling;
  }

  public static Optional<StandardNumber> ofField(String name) {
    return Arrays.stream(values()).filter(kind -> kind.fields.matcher(name).find()).findFirst();
  }

  /** The numbers that a text names, in one spelling. */
  public List<String> spell(String text) {
    List<String> numbers =
        spelling.apply(mayHaveLabel(text) ? LABEL.matcher(text).replaceFirst("") : text);
    return numbers.size() == 1 && !numbers.getFirst().isEmpty()
        ? numbers
        : numbers.stream().filter(number -> !number.isEmpty()).distinct().toList();
  }

  /** Every label has one of these letters. */
  private static boolean mayHaveLabel(String text) {
    for (int at = 0; at < text.length(); at++) {
      int letter = text.charAt(at) | ' ';
      if (letter == 'l' || letter == 's') {
        return true;
      }
    }
    return false;
  }

  /** The same for a stored value, which may be a list in one cell. */
  public List<String> in(String value) {
    if (value.indexOf(';') < 0 && value.indexOf(',') < 0 && value.indexOf('|') < 0) {
      return spell(value);
    }
    return Stream.concat(Stream.of(value), Stream.of(SEPARATOR.split(value, -1)))
        .flatMap(piece -> spell(piece).stream())
        .distinct()
        .toList();
  }

  /** Books are printed and catalogued with wrong check digits too. */
  private static List<String> orCode(List<String> numbers, String text) {
    return numbers.stream().allMatch(String::isEmpty) ? List.of(code(text)) : numbers;
  }

  private static String orElse(String number, String text) {
    return number.isEmpty() ? text : number;
  }

  /** Letters and digits, without leading zeros or a remark in parentheses. */
  private static String code(String text) {
    String plain = Spellings.plain(QUALIFIER.matcher(text).replaceFirst(""));
    return LEADING_ZEROS.matcher(plain.replace(" ", "")).replaceFirst("");
  }

  /** "A 13.28:F 61" is "A13.28:F61", but not "A 132.8:F 61". */
  private static String classNumber(String text) {
    String plain = Spellings.plain(text);
    StringBuilder out = new StringBuilder(plain.length());
    for (int at = 0; at < plain.length(); at++) {
      if (plain.charAt(at) != ' '
          || (at > 0 && Spellings.isDigit(plain, at - 1) && Spellings.isDigit(plain, at + 1))) {
        out.append(plain.charAt(at));
      }
    }
    return out.toString();
  }
}

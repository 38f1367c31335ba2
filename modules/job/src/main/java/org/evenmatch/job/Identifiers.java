package org.evenmatch.job;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evenmatch.record.Text;

/** Brings standard numbers to one spelling. Each gives "" for a value that is not such a number. */
public final class Identifiers {
  /** What an OCLC number's digits and any remark follow. */
  private static final Pattern OCLC_PREFIX =
      Pattern.compile("(?i)\\s*(?:\\(OCoLC\\))?\\s*(?:ocl7|ocl|ocm|ocn|on)?\\s*(?=0*[1-9])");

  private static final Pattern OCLC = Pattern.compile("0*([1-9][0-9]{0,11})(?![0-9]).*");

  /** A whole number as spreadsheets and programs print it, as in 1,234,567 and 1.234567E6. */
  private static final Pattern GROUPED =
      Pattern.compile("([0-9]{1,3}([,.'’ ])[0-9]{3}(?:\\2[0-9]{3}){0,2})(?:(?!\\2)[.,]0+)?\\s*");

  private static final Pattern SCIENTIFIC =
      Pattern.compile("([1-9][.,]([0-9]+))[Ee]\\+?([0-9]{1,3})\\s*");

  private static final Pattern DECIMAL = Pattern.compile("([0-9]+)[.,](?:00?|0{4,})\\s*");

  /** First digits that may be only a piece of a number, which very many others share. */
  private static final Pattern PIECE = Pattern.compile("[0-9]{1,4}[^0-9]+[0-9]");

  private static final Pattern LCCN =
      Pattern.compile("([a-z]{0,3}(?:[0-9]{2}|[0-9]{4}))(?:-([0-9]{1,6})|([0-9]{6}))(?![0-9]).*");

  private static final Pattern ISBN =
      Pattern.compile(
          "(?<![0-9-])(?:97[89](?:[- ]?[0-9]){10}|(?:[0-9]-?){9}[0-9Xx]"
              + "|(?=[0-9 ]{11} [0-9Xx])[0-9]{1,5} [0-9]{1,7} [0-9]{1,7} [0-9Xx])(?![0-9])");

  /** What people type where a form demands an ISBN. The check digit may well be right. */
  private static final Pattern PLACEHOLDER = Pattern.compile("97[89](?:([0-9])\\1{8}|123456789).");

  private static final Pattern DOI =
      Pattern.compile("(?<![0-9])(10\\.[0-9][0-9.]*+)/\\S*[\\p{L}\\p{N}]");

  private static final Pattern ADDRESS = Pattern.compile("://|doi\\.org/|www\\.");

  /** How a resolver's address spells the signs in a DOI. */
  private static final Pattern PERCENT_ASCII = Pattern.compile("%([2-7]\\p{XDigit})");

  private Identifiers() {}

  /** Each ISBN of a text, as thirteen digits. */
  public static List<String> isbns(String typed) {
    String text = plain(typed);
    List<String> isbns = new ArrayList<>(List.of(isbn(text)));
    if (text.length() > 19 || isbns.getFirst().isEmpty()) {
      for (Matcher next = ISBN.matcher(text); next.find(); ) {
        isbns.add(isbn(next.group()));
      }
    }
    isbns.removeIf(isbn -> PLACEHOLDER.matcher(isbn).matches());
    return isbns;
  }

  /** Thirteen digits, if the check digit is right. */
  private static String isbn(String text) {
    String digits = leadingNumber(text, 13);
    if (digits.length() == 13
        && (digits.startsWith("978") || digits.startsWith("979"))
        && digits.charAt(12) == check13(digits)) {
      return digits;
    }
    // Before 1970 the number had no leading zero.
    String ten = digits.length() == 9 ? "0" + digits : digits;
    if (ten.length() != 10 || !checks11(ten)) {
      return "";
    }
    String stem = "978" + ten.substring(0, 9);
    return stem + check13(stem);
  }

  /** Eight characters, if the check digit is right. */
  static String issn(String text) {
    String digits = leadingNumber(plain(text), 8);
    return digits.length() == 8 && checks11(digits) ? digits : "";
  }

  public static String oclc(String text) {
    String plain = plain(text);
    Matcher prefix = OCLC_PREFIX.matcher(plain);
    Matcher number =
        OCLC.matcher(prefix.lookingAt() ? unformatted(plain.substring(prefix.end())) : "");
    return number.matches() ? number.group(1) : "";
  }

  /** With a formatted number as plain digits, or "" if it does not show all of them. */
  private static String unformatted(String text) {
    if (!PIECE.matcher(text).lookingAt()) {
      return text;
    }
    Matcher decimal = DECIMAL.matcher(text);
    if (decimal.matches()) {
      return decimal.group(1);
    }
    Matcher grouped = GROUPED.matcher(text);
    if (grouped.matches()) {
      return grouped.group(1).replace(grouped.group(2), "");
    }
    Matcher power = SCIENTIFIC.matcher(text);
    return power.matches() && power.group(2).length() == Integer.parseInt(power.group(3))
        ? power.group(1).charAt(0) + power.group(2)
        : "";
  }

  /** The prefix, the year and a serial number of six digits. */
  public static String lccn(String text) {
    Matcher number = LCCN.matcher(plain(text).replace(" ", "").toLowerCase(Locale.ROOT));
    if (!number.matches()) {
      return "";
    }
    String serial = number.group(2) == null ? number.group(3) : number.group(2);
    return Integer.parseInt(serial) == 0
        ? ""
        : number.group(1) + "0".repeat(6 - serial.length()) + serial;
  }

  /** In lower case, as DOIs ignore case, up to its last letter or digit, and without an address. */
  static String doi(String text) {
    return Text.words(plain(text).toLowerCase(Locale.ROOT))
        .flatMap(Identifiers::partsOfAddress)
        .map(part -> DOI.matcher(percentDecoded(part).toLowerCase(Locale.ROOT)))
        .filter(Matcher::find)
        .map(Matcher::group)
        .findFirst()
        .orElse("");
  }

  /** An address's path, and then each parameter and any fragment. Another word stays whole. */
  private static Stream<String> partsOfAddress(String word) {
    String[] halves = word.split("[?#]", 2);
    return halves.length == 2 && ADDRESS.matcher(halves[0]).find()
        ? Stream.concat(Stream.of(halves[0]), Stream.of(halves[1].split("[?#&]", -1)))
        : Stream.of(word);
  }

  private static String percentDecoded(String text) {
    return PERCENT_ASCII
        .matcher(text)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 16))));
  }

  /** The part of a DOI that names who gave it out. */
  static String doiPrefix(String text) {
    Matcher doi = DOI.matcher(doi(text));
    return doi.find() ? doi.group(1) : "";
  }

  /** With ASCII in place of the dashes, spaces and digits of word processors and other scripts. */
  private static String plain(String text) {
    int ascii = 0;
    while (ascii < text.length() && text.charAt(ascii) < 0x80) {
      ascii++;
    }
    if (ascii == text.length()) {
      return text;
    }
    StringBuilder plain = new StringBuilder();
    text.codePoints()
        .filter(c -> UCharacter.getType(c) != UCharacter.FORMAT)
        .map(Identifiers::plain)
        .forEach(plain::appendCodePoint);
    return plain.toString();
  }

  private static int plain(int c) {
    if (UCharacter.isDigit(c)) {
      return '0' + UCharacter.digit(c);
    }
    if (UCharacter.hasBinaryProperty(c, UProperty.DASH)) {
      return '-';
    }
    return UCharacter.isSpaceChar(c) ? ' ' : c;
  }

  /** The first run of digits, with hyphens and spaces left out, and a last digit that may be X. */
  private static String leadingNumber(String text, int longest) {
    String rest =
        text.regionMatches(true, 0, "ISBN-1", 0, 6)
            ? text.substring(Math.min(7, text.length()))
            : text;
    StringBuilder digits = new StringBuilder(longest);
    for (int i = 0; i < rest.length(); i++) {
      char c = rest.charAt(i);
      if (c >= '0' && c <= '9') {
        digits.append(c);
      } else if (!digits.isEmpty() && (c == 'X' || c == 'x')) {
        return digits.append('X').toString();
      } else if (!digits.isEmpty() && c != '-' && (c != ' ' || isComplete(digits, longest))) {
        break;
      }
    }
    return digits.toString();
  }

  private static boolean isComplete(StringBuilder digits, int longest) {
    return digits.length() >= longest || (digits.length() == 10 && digits.indexOf("97") != 0);
  }

  /** The check digit that follows the first twelve digits of an ISBN. */
  public static char check13(String digits) {
    int sum = 0;
    for (int i = 0; i < 12; i++) {
      sum += (digits.charAt(i) - '0') * (i % 2 == 0 ? 1 : 3);
    }
    return (char) ('0' + (10 - sum % 10) % 10);
  }

  /**
   * Whether the digits, weighted downwards to 1, sum to a multiple of 11. Zeros alone do not count.
   */
  private static boolean checks11(String digits) {
    int sum = 0;
    for (int i = 0; i < digits.length(); i++) {
      sum += (digits.charAt(i) == 'X' ? 10 : digits.charAt(i) - '0') * (digits.length() - i);
    }
    return sum > 0 && sum % 11 == 0;
  }
}

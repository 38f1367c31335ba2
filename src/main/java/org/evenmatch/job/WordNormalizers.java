package org.evenmatch.job;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** Normalizers of titles and names. All but {@link #letters} and {@link #surname} follow fold. */
final class WordNormalizers {
  private static final Set<String> ARTICLES =
      words("the a an der die das ein eine le la les un une el los las una il lo gli het de");
  private static final Set<String> FILLERS =
      words("the a an and of for in on to by with at from or und et de la le du des der die y e");
  private static final Set<String> TRADE_WORDS =
      words(
          "co company companys comp inc incorporated ltd limited llc corp corporation gmbh cie press presses pr pub publ pubs"
              + " publisher publishers publishing published publication publications printed print printer printers printing"
              + " book books house verlag editions edition editorial editore editeur son sons bros brothers brother sold sale"
              + " distributed distributor etc not identified unknown sn np us university univ author");
  private static final Map<String, String> ABBREVIATIONS =
      Map.of(
          "dept",
          "department",
          "govt",
          "government",
          "gov",
          "government",
          "off",
          "office",
          "assn",
          "association",
          "natl",
          "national",
          "wm",
          "william",
          "bur",
          "bureau",
          "soc",
          "society");
  private static final int STEM = 6;

  private WordNormalizers() {}

  /** Spells out letters that fold leaves alone, drops apostrophes, and turns "&amp;" into "and". */
  static String letters(String text) {
    StringBuilder out = null;
    for (int i = 0; i < text.length(); i++) {
      String plain =
          switch (text.charAt(i)) {
            case 'ø', 'Ø' -> "o";
            case 'ł', 'Ł' -> "l";
            case 'đ', 'Đ', 'ð', 'Ð' -> "d";
            case 'æ', 'Æ' -> "ae";
            case 'œ', 'Œ' -> "oe";
            case 'þ', 'Þ' -> "th";
            case 'ħ', 'Ħ' -> "h";
            case 'ı' -> "i";
            case '&' -> " and ";
            case '\'',
                '`',
                '\u2018',
                '\u2019',
                '\u02B9',
                '\u02BA',
                '\u02BB',
                '\u02BC',
                '\u02BE',
                '\u02BF',
                '[',
                ']' ->
                "";
            default -> null;
          };
      if (plain != null && out == null) {
        out = new StringBuilder(text.length() + 8).append(text, 0, i);
      }
      if (out != null && plain != null) {
        out.append(plain);
      } else if (out != null) {
        out.append(text.charAt(i));
      }
    }
    return out == null ? text : out.toString();
  }

  static String articles(String text) {
    int space = text.indexOf(' ');
    return space > 0 && ARTICLES.contains(text.substring(0, space))
        ? text.substring(space + 1)
        : text;
  }

  static String squeeze(String text) {
    return text.replace(" ", "");
  }

  static String firstWord(String text) {
    int space = text.indexOf(' ');
    return space < 0 ? text : text.substring(0, space);
  }

  static List<String> split(String text) {
    return Arrays.asList(text.split(" ", -1));
  }

  /** The text before the first comma. A stand-in for an unknown author names nobody. */
  static String surname(String text) {
    int comma = text.indexOf(',');
    String name = comma < 0 ? text : text.substring(0, comma);
    String bare =
        name.replace(".", "").replace("[", "").replace("]", "").strip().toLowerCase(Locale.ROOT);
    return bare.equals("anonymous") || bare.equals("anon") || bare.equals("unknown") ? "" : name;
  }

  /** The surname of a name written "Surname, Forename". Bodies are not written so. */
  static String person(String text) {
    return text.indexOf(',') < 0 ? "" : surname(text);
  }

  /** Without articles, conjunctions and common prepositions, unless nothing else is there. */
  static String keywords(String text) {
    StringJoiner kept = new StringJoiner(" ");
    for (String word : split(text)) {
      if (!FILLERS.contains(word)) {
        kept.add(word);
      }
    }
    return kept.length() == 0 ? text : kept.toString();
  }

  /** The first letters of each word that tells one publisher from another. */
  static String publisher(String text) {
    StringJoiner kept = new StringJoiner(" ");
    for (String word :
        split(
            text.replace("g p o", "gpo")
                .replace("usgpo", "gpo")
                .replace("gpo", "government office"))) {
      boolean number = !word.isEmpty() && Character.isDigit(word.charAt(word.length() - 1));
      if (number) {
        kept.add(word);
      } else if (word.length() > 1 && !FILLERS.contains(word) && !TRADE_WORDS.contains(word)) {
        String full = ABBREVIATIONS.getOrDefault(word, word);
        kept.add(
            full.codePointCount(0, full.length()) <= STEM
                ? full
                : full.substring(0, full.offsetByCodePoints(0, STEM)));
      }
    }
    return kept.toString();
  }

  static Set<String> words(String text) {
    return Set.of(text.split(" ", -1));
  }
}

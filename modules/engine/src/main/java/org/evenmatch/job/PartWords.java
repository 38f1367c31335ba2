package org.evenmatch.job;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The vocabulary of parts: captions, and the ways to write a number. */
final class PartWords {
  /** The caption of a number that may count anything, such as "part". */
  static final String VAGUE = "part";

  private static final Map<String, String> CAPTIONS =
      Synonyms.toFirst(
          "volume|vol|vols|volumes|v|band|bd|tome|tomo|tom|deel"
              + "|volumen|volumul|tomus|bind|svazek|sv|svezak|kotet|cilt|jilid",
          "issue|heft|h|fasc|fascicle|fascicule|lieferung|lfg|cahier|fascicolo|fasciculo|zeszyt|vyp|vypusk",
          "series|ser|serie|reihe|folge",
          "part|parts|pt|pts|partie|ptie|parte|teil|tl|t|book|bk|buch|livre|libro|abt|abteilung|section|sect|chapter|phase|sheet"
              + "|teilband|teilbd|halbband|halbbd|del|dil|osa|czesc|cz|chast|ch|kn|kniga|pars|liber|no|nos|nr|n|num|number");

  /** Words that set a part beside the numbered volumes. */
  private static final Map<String, String> EXTRAS =
      Synonyms.toFirst(
          "supplement|supplements|supplementary|supplemental|suppl|supp|sup|supplemento|suplemento|supplementum|supplementband|supplementbd"
              + "|beiheft|beih|beiband|beilage|erganzungsband|erganzungsbd|erganzungsheft|erg|nachtrag|nachtrage|nachtragsband|nachtr|addendum|addenda",
          "appendix|appendice|appendices|appendixes|app|anhang|anh|annex|annexe|annexes|anexo",
          "index|indexes|indices|indice|register|registerband|registerbd",
          "newseries");

  private static final WordList ORDINALS =
      new WordList(
          "premier",
          "primero segundo tercero cuarto quinto sexto septimo octavo noveno decimo",
          "primo secondo terzo quarto quinto sesto settimo ottavo nono");
  private static final WordList FRENCH_CAPTIONS = new WordList("tome partie");
  private static final Pattern DIGITS =
      Pattern.compile("([a-z]?)0*([0-9]+)(?:st|nd|rd|th|er|re|ere|eme|te[rs]?|([a-z0-9]*))");
  private static final Pattern ROMAN = Pattern.compile("(xl|xc|l?x{0,3})(ix|iv|v?i{0,3})");
  private static final List<String> ROMAN_TENS =
      List.of("", "x", "xx", "xxx", "xl", "l", "lx", "lxx", "lxxx", "xc");
  private static final List<String> ROMAN_UNITS =
      List.of("", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix");

  private PartWords() {}

  /** What the word counts as a caption, or else nothing. */
  static String caption(String word) {
    return CAPTIONS.getOrDefault(word, "");
  }

  /** The kind of extra that the word names, such as "supplement", or else nothing. */
  static String extra(String word) {
    return EXTRAS.getOrDefault(word, "");
  }

  /**
   * A word as a number in digits, with any letter, or else nothing. Where a number is expected, any
   * Roman numeral counts.
   */
  static String number(Words words, int i, boolean expected) {
    String word = words.text(i);
    Matcher digits = DIGITS.matcher(word);
    if (digits.matches()) {
      String letters = Objects.requireNonNullElse(digits.group(3), "");
      boolean ordinal = letters.equals("e") && words.isIn(i - 1, FRENCH_CAPTIONS);
      return digits.group(1) + digits.group(2) + (ordinal ? "" : letters);
    }
    Matcher roman = ROMAN.matcher(word);
    int number =
        expected && roman.matches() && !word.equals("l")
            ? 10 * ROMAN_TENS.indexOf(roman.group(1)) + ROMAN_UNITS.indexOf(roman.group(2))
            : Math.max(NumberNormalizers.numeral(words, i), words.find(i, ORDINALS));
    return number > 0 ? Integer.toString(number) : "";
  }
}

package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteWriter;

/** Normalizers that take an edition statement apart. They follow fold. */
final class EditionNormalizers {
  private static final WordList REVISIONS =
      Lexicon.wordList("edition.revised", "edition.shortened");
  private static final WordList EDITIONS = Lexicon.wordList("edition.editions");
  private static final WordList LETTERED = Lexicon.wordList("edition.lettered");
  private static final WordList REVISION = Lexicon.wordList("edition.revision");
  private static final WordList SCREEN = new WordList("screen");
  private static final WordList REMARK = new WordList("with");
  private static final List<String> PRINTINGS = Lexicon.words("edition.printings");

  /** Words that cataloguers give or leave out for one and the same edition. */
  private static final WordList ROUTINE =
      Lexicon.wordList("edition.revised", "edition.editions", "edition.routine");

  /** Short forms that need no period, as in "Gov't", whose apostrophe is gone by now. */
  private static final WordList CONTRACTIONS = Lexicon.wordList("edition.contractions");

  private static final List<String> SPELLED_OUT = Lexicon.words("edition.spelled-out");

  private static final List<String> NAMES = Lexicon.words("edition.variant-names");

  /** Words at the same place in their lists mean the same. */
  private static final WordList VARIANTS =
      Lexicon.wordList("edition.variant-names", "edition.variants");

  private static final WordList AMERICAN = Lexicon.wordList("edition.american");
  private static final WordList BRITISH = Lexicon.wordList("edition.british");
  private static final WordList INITIALS = new WordList("u s k");
  private static final WordList CONSOLES = Lexicon.wordList("edition.consoles");
  private static final WordList MODELS = Lexicon.wordList("edition.models");
  private static final Pattern FIRST_NUMBER = Pattern.compile("^\\D*+0*(\\d+).*");
  private static final int STEM = 3;
  private static final int[] LONG_STEMS = {5, 7};

  /** Longer numbers are years. */
  private static final int MINOR_DIGITS = 3;

  private EditionNormalizers() {}

  /** An edition's number, or "revised" for a changed edition without one. */
  static void number(Words words) {
    boolean printing = false;
    boolean edition = false;
    boolean revised = false;
    for (int i = 0; i < words.count(); i++) {
      edition |= isEdition(words, i);
      printing |= isPrinting(words, i);
      revised |= words.isIn(i, REVISIONS);
    }
    for (int i = 0, end = end(words); i < end && (edition || !printing) && !words.keptAny(); i++) {
      keepNumber(words, i);
    }
    if (revised && !words.keptAny()) {
      words.add("revised");
    }
  }

  private static void keepNumber(Words words, int i) {
    Ordinals.Found ordinal = Ordinals.at(words, i);
    int next = ordinal == null ? i + 1 : ordinal.end();
    if (countsPrinting(words, i, next)) {
      return;
    }
    int numeral = ordinal == null ? numeral(words, i) : ordinal.number();
    int start = firstDigit(words, i);
    int end = words.digitsEnd(i, start);
    if (numeral > 0) {
      words.add(Integer.toString(numeral));
    } else if (end > start) {
      int first = NumberNormalizers.afterZeros(words, i, start, end);
      // After a year, two digits are mostly the next year's.
      boolean version =
          end == words.length(i)
              && (end - first <= MINOR_DIGITS
                  || (i + 1 < words.count() && words.length(i + 1) == 1));
      words.add(
          FIRST_NUMBER.matcher(words.text(i)).replaceFirst("$1")
              + (version ? minors(words, i + 1) : ""));
    }
  }

  /** Whether the words up to the next number name a printing and no edition, unlike "Ed. 2". */
  private static boolean countsPrinting(Words words, int number, int next) {
    boolean printing = false;
    for (int i = next; i < words.count() && !words.isDigit(i, 0) && numeral(words, i) == 0; i++) {
      if (isEdition(words, i)) {
        return false;
      }
      printing |= isPrinting(words, i);
    }
    if (number > 0 && isEdition(words, number - 1)) {
      return number > 1 && isPrinting(words, next);
    }
    return printing;
  }

  private static boolean isEdition(Words words, int i) {
    return words.isIn(i, EDITIONS)
        || (i > 0 ? words.text(i).startsWith("ed") : isNumberedRevision(words));
  }

  /** As "Rev. 2" is, but not "Rev. 2. print." or "Rev. 1985". */
  private static boolean isNumberedRevision(Words words) {
    return words.isIn(0, REVISION)
        && isBeforeNumber(words, 0)
        && words.length(1) <= MINOR_DIGITS
        && (!isPrinting(words, 2) || words.text(2).startsWith("re"))
        && words.digitsEnd(1, 0) == words.length(1);
  }

  private static boolean isPrinting(Words words, int i) {
    String word = i < words.count() ? words.text(i) : "";
    for (String printing : PRINTINGS) {
      if (word.contains(printing)) {
        return true;
      }
    }
    return false;
  }

  /** A single letter is Roman in "V ed." and "Wyd. V" too, but not in "Version v. 2". */
  private static int numeral(Words words, int i) {
    boolean expected = i <= 1 && words.isIn(1 - i, EDITIONS) && !isBeforeNumber(words, i);
    int roman = expected ? words.find(i, NumberNormalizers.ROMANS) : 0;
    return Math.max(roman, NumberNormalizers.numeral(words, i));
  }

  /** Whether it is the letter of "Ausg. B". Most others before a further word are abbreviations. */
  private static boolean isLetter(Words words, int i) {
    if (words.length(i) != 1 || words.isDigit(i, 0) || words.isIn(i, NumberNormalizers.ROMANS)) {
      return false;
    }
    boolean last = i + 1 == words.count();
    if (words.isIn(i - 1, EDITIONS) || words.isIn(i - 1, LETTERED)) {
      return last || isBeforeNumber(words, i) || words.byteAt(i, 0) <= 'c';
    }
    return last && words.isIn(i - 1, REVISION);
  }

  private static boolean isBeforeNumber(Words words, int i) {
    return i + 1 < words.count() && words.isDigit(i + 1, 0);
  }

  /** Its place in the word, or the word's length. */
  private static int firstDigit(Words words, int i) {
    int at = 0;
    while (at < words.length(i) && !words.isDigit(i, at)) {
      at++;
    }
    return at;
  }

  /** The numbers after the points of a version such as 2.1.3, without zeros at the end. */
  private static String minors(Words words, int i) {
    StringBuilder minors = new StringBuilder();
    for (int at = i; at < words.count() && isMinor(words, at); at++) {
      minors.append('.').append(words.text(at));
    }
    int end = minors.length();
    while (end > 0 && minors.charAt(end - 1) == '0' && minors.charAt(end - 2) == '.') {
      end -= 2;
    }
    return minors.substring(0, end);
  }

  private static boolean isMinor(Words words, int i) {
    int digits = words.digitsEnd(i, 0);
    return digits > 0 && digits >= words.length(i) - 1 && digits <= MINOR_DIGITS;
  }

  /** The first letters of the words that give no number and are not routine. */
  static void words(Words words) {
    var _ = keepWords(words, false, _ -> false);
  }

  /**
   * Folds a statement and gives the same, with the words' count, so that "Virginia" is no part of
   * "West Virginia". A short word that is no abbreviation is also given whole, so that "India" is
   * no part of "Indiana".
   */
  static Normalizer name() {
    Set<String> shortened = new HashSet<>();
    Normalizer ofFolded =
        Words.normalizer(
            words -> {
              int count = keepWords(words, true, word -> !shortened.contains(word));
              if (count > 0) {
                words.add("#" + count);
              }
            });
    ByteWriter folded = new ByteWriter();
    return (utf8, offset, length, results) -> {
      shortened.clear();
      for (int start = offset, at = offset; at < offset + length; at++) {
        if (utf8[at] == '.') {
          folded.truncate(0);
          Fold.fold(utf8, start, at, folded);
          String before = new String(folded.array(), 0, folded.size(), StandardCharsets.UTF_8);
          shortened.add(before.substring(before.lastIndexOf(' ') + 1));
          start = at + 1;
        }
      }
      folded.truncate(0);
      Fold.fold(utf8, offset, offset + length, folded);
      ofFolded.apply(folded.array(), 0, folded.size(), results);
    };
  }

  /** Returns how many it keeps, but for countries and letters. */
  private static int keepWords(Words words, boolean spellsOut, Predicate<String> isWhole) {
    int count = 0;
    for (int i = 0, end = end(words); i < end; i++) {
      int country = words.find(i, INITIALS) == 1 ? words.find(i + 1, INITIALS) : 0;
      Ordinals.Found ordinal = Ordinals.at(words, i);
      if (ordinal != null) {
        i = ordinal.end() - 1;
      } else if (country == 2 || words.isIn(i, AMERICAN)) {
        words.add("us");
      } else if (country == 3 || words.isIn(i, BRITISH)) {
        words.add("uk");
      } else if (isLetter(words, i)) {
        words.keep(i);
      } else if (words.prefixLength(i, 1) < words.length(i)
          && !words.isDigit(i, 0)
          && !words.isIn(i, ROUTINE)
          && NumberNormalizers.numeral(words, i) == 0) {
        boolean compound = words.isIn(i + 1, SCREEN);
        String first = spellsOut ? spelledOut(words, i) : words.text(i);
        String word = compound ? first + words.text(i + 1) : first;
        keepStems(words, i, word, isWhole.test(word));
        i += compound ? 1 : 0;
        count++;
      }
    }
    return count;
  }

  private static String spelledOut(Words words, int i) {
    int contraction = words.find(i, CONTRACTIONS);
    return contraction == 0 ? words.text(i) : SPELLED_OUT.get(contraction - 1);
  }

  /** A long word gives more, so that "Miss." is part of "Missouri", which is not "Mississippi". */
  private static void keepStems(Words words, int i, String word, boolean whole) {
    if (words.byteAt(i, 0) >= 0xE3) {
      // In scripts without spaces, a word is the whole statement.
      words.keep(i, 0, firstDigit(words, i));
      return;
    }
    words.keep(i, 0, words.prefixLength(i, STEM));
    int[] letters = WordNormalizers.american(word).codePoints().toArray();
    for (int stem : LONG_STEMS) {
      if (letters.length >= stem) {
        words.add(new String(letters, 0, stem));
      }
    }
    // Longer words that share their stems mostly differ in spelling or inflection.
    String singular = WordNormalizers.singular(WordNormalizers.american(word));
    if (whole && singular.length() < LONG_STEMS[LONG_STEMS.length - 1]) {
      words.add(singular + "$");
    }
  }

  /** The variants that a statement names, such as "teachers", in a fixed order. */
  static void variant(Words words) {
    long found = 0;
    for (int i = 0, end = end(words); i < end; i++) {
      found |= 1L << words.find(i, VARIANTS);
    }
    for (int variant = 1; variant <= NAMES.size(); variant++) {
      if ((found >> variant & 1) != 0) {
        words.add(NAMES.get(variant - 1));
      }
    }
  }

  /** Joins a console to its model, so that "Xbox" is no part of "Xbox 360". */
  static void platform(Words words) {
    for (int i = 0; i < words.count(); i++) {
      if (words.isIn(i - 1, CONSOLES) && (words.isDigit(i, 0) || words.isIn(i, MODELS))) {
        words.runOn();
      }
      words.keep(i);
    }
  }

  /** Where a remark such as "with 130 illustrations" starts. */
  private static int end(Words words) {
    int end = 1;
    while (end < words.count() && !words.isIn(end, REMARK)) {
      end++;
    }
    return end;
  }
}

package org.evenmatch.job;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteReader;

/** Normalizers that find the numbers in a catalogue's statements. */
final class NumberNormalizers {

  /** A year alone, at the start of a date or time such as 19810309, or at the end of 09031981. */
  private static final Pattern YEAR =
      Pattern.compile(
          "(?<![0-9])(?:(1[0-9]{3}|20[0-9]{2})(?:(?:0[0-9]|1[0-2])(?:[0-2][0-9]|3[01])(?:[0-9]{4}|[0-9]{6})?)?"
              + "|(?:[0-2][0-9]|3[01]){2}(1[0-9]{3}|20[0-9]{2}))(?![0-9])");

  private static final String OFFSET = "[-−](?:0[0-9]|1[0-4]):?(?:00|30|45)(?![0-9])";

  /**
   * A clock time with any offset, a zone with its offset, and digits after a plus, unless they
   * start a date as in +1987-03-09.
   */
  private static final Pattern NO_YEAR =
      Pattern.compile(
          "(?<![0-9])[0-2]?[0-9]:[0-5][0-9](?::[0-6][0-9](?:\\.[0-9]++)?)?(?![0-9])"
              + ("(?: *+(?i:[ap]m *+)?" + OFFSET + ")?")
              + ("|(?i:GMT|UTC?) ?" + OFFSET)
              + "|\\+[0-9]++(?!-[0-9]{2}-[0-9]{2})");

  private static final WordList CAPTIONS = Lexicon.wordList("number.captions");
  private static final WordList CARDINALS = Lexicon.wordList("number.cardinals");
  private static final WordList TENS = Lexicon.wordList("number.tens");
  private static final WordList LEVELS = Lexicon.wordList("number.levels");
  private static final WordList DIVISIONS = Lexicon.wordList("number.divisions");
  private static final WordList FRENCH_CAPTIONS = new WordList("tome");
  private static final WordList POWERS = Lexicon.wordList("number.powers");
  private static final WordList LENGTHS = Lexicon.wordList("number.lengths");
  private static final WordList AND = new WordList("and");
  static final WordList ROMANS = Lexicon.wordList("number.romans");
  private static final WordList SUFFIXES = Lexicon.wordList("number.suffixes");
  private static final WordList NUMERALS = WordList.union(ROMANS, CARDINALS, Ordinals.ALL);
  private static final WordList CARDINAL_STARTS = WordList.union(CARDINALS, TENS, POWERS);

  /** "Twenty first" is one number, but "ten first" is two. */
  private static final int LAST_SIMPLE_ORDINAL = 20;

  private static final int GROUP_DIGITS = 3;

  private NumberNormalizers() {}

  /** The first year from 1000 to 2099. */
  static String year(String text) {
    Matcher year = YEAR.matcher(NO_YEAR.matcher(text).replaceAll(" "));
    return year.find() ? year.group(year.start(1) < 0 ? 2 : 1) : "";
  }

  /** Writes ordinals, and numbers after captions such as "part", in digits. It follows fold. */
  static void numerals(Words words) {
    int run = 0;
    for (int i = 0; i < words.count(); i++) {
      if (words.mayBeIn(i, NUMERALS) || words.isDigit(i, 0)) {
        words.keepAll(run, i);
        keepAsNumeral(words, i);
        run = i + 1;
      }
    }
    words.keepAll(run, words.count());
  }

  private static void keepAsNumeral(Words words, int i) {
    int digits = words.digitsEnd(i, 0);
    int number = digits > 0 ? 0 : numeral(words, i);
    if (number > 0) {
      words.add(Integer.toString(number));
    } else if (digits > 0 && words.findEnding(i, digits, SUFFIXES) > 0 && !isLettered(words, i)) {
      words.keep(i, 0, digits);
    } else {
      words.keep(i);
    }
  }

  /** What an ordinal, a Roman numeral or a number word after a caption stands for, or else 0. */
  static int numeral(Words words, int i) {
    if (!words.isIn(i, NUMERALS)) {
      return 0;
    }
    int roman = words.find(i, ROMANS);
    int number = roman + words.find(i, CARDINALS);
    return number > 0 && ((roman > 0 && words.length(i) > 1) || words.isIn(i - 1, CAPTIONS))
        ? number
        : Ordinals.of(words, i);
  }

  /** Writes English numbers such as "one hundred and one" in digits. It follows fold. */
  static void cardinals(Words words) {
    int run = 0;
    for (int i = words.next(0, CARDINAL_STARTS);
        i < words.count();
        i = words.next(i + 1, CARDINAL_STARTS)) {
      if (words.isIn(i, CARDINAL_STARTS)) {
        words.keepAll(run, i);
        run = addCardinal(words, i);
        i = run - 1;
      }
    }
    words.keepAll(run, words.count());
  }

  /** Adds the number that starts at this word, and returns the word after it. */
  private static int addCardinal(Words words, int i) {
    int thousands = 0;
    int rest = 0;
    int end = i;
    for (; ; end++) {
      int small = small(words, end);
      int power = words.find(end, POWERS);
      if (small > 0 && (rest % 100 == 0 || (small < 10 && rest % 100 >= 20 && rest % 10 == 0))) {
        rest += small;
      } else if (power == 1 && rest < 100) {
        rest = 100 * Math.max(1, rest);
      } else if (power == 2 && thousands == 0) {
        thousands = 1000 * Math.max(1, rest);
        rest = 0;
      } else if (rest % 100 != 0 || !words.isIn(end, AND) || small(words, end + 1) == 0) {
        break;
      }
    }
    Ordinals.Found ordinal = Ordinals.at(words, i);
    if (ordinal != null && ordinal.number() > LAST_SIMPLE_ORDINAL) {
      words.add(Integer.toString(ordinal.number()));
      return ordinal.end();
    }
    words.add(Integer.toString(thousands + rest));
    return end;
  }

  private static int small(Words words, int i) {
    return Math.max(words.find(i, CARDINALS), 10 * words.find(i, TENS));
  }

  /** Every run of digits without leading zeros, and letters that number a part, as words. */
  static Normalizer numbers() {
    return Words.ofFound(NumberNormalizers::nextNumber, NumberNormalizers::keepNumbers);
  }

  /** The next digit, or the start of a word that has one byte or starts beyond ASCII. */
  private static int nextNumber(byte[] utf8, int from, int to) {
    long afterSpace = 0x80;
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, at);
      long spaces = ByteScan.equal(word, ' ');
      long beforeSpace = ByteScan.equal(ByteReader.paddedLongAt(utf8, at + 1), ' ');
      long last = to - at <= Long.BYTES ? 0x80L << (8 * (to - at - 1)) : 0;
      long marks =
          ByteScan.within(word, '0', '9')
              | (((spaces << 8) | afterSpace) & (beforeSpace | last | word));
      if (marks != 0) {
        return ByteScan.first(marks, at, to);
      }
      afterSpace = spaces >>> 56;
    }
    return to;
  }

  static void keepNumbers(Words words, int i) {
    int length = words.length(i);
    if (length > 0
        && length < 4
        && words.prefixLength(i, 1) == length
        && words.isIn(i - 1, CAPTIONS)) {
      words.keep(i);
      return;
    }
    for (int start = 0; start < length; start++) {
      if (words.isDigit(i, start)) {
        int end = words.digitsEnd(i, start);
        words.keep(i, afterZeros(words, i, start, end), end);
        start = end;
      }
    }
    if (isLettered(words, i)) {
      words.keep(i, length - 1, length);
    }
  }

  /** Joins a number's groups, as in "24 000", and a ratio's 1 to its number. It follows fold. */
  static Normalizer thousands() {
    return Words.normalizer(NumberNormalizers::joinGroups)
        .unless(NumberNormalizers::keepIfUngrouped);
  }

  /** A group has three digits, or follows the word 1. */
  private static boolean keepIfUngrouped(byte[] utf8, int from, int to, FieldBuilder results) {
    for (int at = ByteScan.find(utf8, from, to, '0', '9'); at < to; ) {
      int end = ByteScan.digitsEnd(utf8, at, to);
      if (at - from >= 2 && utf8[at - 1] == ' ' && ByteScan.isDigit(utf8[at - 2])) {
        boolean followsOne = utf8[at - 2] == '1' && (at - from == 2 || utf8[at - 3] == ' ');
        if (followsOne || end - at == GROUP_DIGITS) {
          return false;
        }
      }
      at = ByteScan.find(utf8, end, to, '0', '9');
    }
    results.add(utf8, from, to - from);
    return true;
  }

  static void joinGroups(Words words) {
    boolean joined = false;
    for (int i = 0; i < words.count(); i++) {
      // In "1:2,400. 200 ft." the length is a number of its own.
      boolean own = joined && words.isIn(i + 1, LENGTHS);
      joined = false;
      if (!own && i > 0 && words.isDigit(i - 1, words.length(i - 1) - 1)) {
        int digits = words.digitsEnd(i, 0);
        boolean grouped = i + 1 < words.count() && words.digitsEnd(i + 1, 0) == GROUP_DIGITS;
        boolean large = digits > GROUP_DIGITS || (digits > 0 && grouped);
        if (digits == GROUP_DIGITS || (large && words.text(i - 1).equals("1"))) {
          words.runOn();
          joined = true;
        }
      }
      words.keep(i);
    }
  }

  /**
   * Drops a word such as "vol" beside a number or before a letter, as cataloguers give it or not.
   * It follows numerals.
   */
  static void captions(Words words) {
    for (int i = 0; i < words.count(); i++) {
      boolean numbered =
          (i + 1 < words.count() && (words.isDigit(i + 1, 0) || words.length(i + 1) == 1))
              || (i > 0 && words.isDigit(i - 1, 0));
      if (!numbered || i == 0 || !words.isIn(i, DIVISIONS)) {
        words.keep(i);
      }
    }
  }

  /** Whether a word is a part's number with a letter, as in "vol 2a" but not "tome 2e". */
  private static boolean isLettered(Words words, int i) {
    int digits = words.digitsEnd(i, 0);
    return digits > 0
        && digits == words.length(i) - 1
        && !(words.isIn(i - 1, FRENCH_CAPTIONS) && words.byteAt(i, digits) == 'e')
        && (words.count() == 1 || words.isIn(i - 1, CAPTIONS) || words.isIn(i - 1, LEVELS));
  }

  static int afterZeros(Words words, int word, int start, int end) {
    int at = start;
    while (at < end - 1 && words.byteAt(word, at) == '0') {
      at++;
    }
    return at;
  }
}

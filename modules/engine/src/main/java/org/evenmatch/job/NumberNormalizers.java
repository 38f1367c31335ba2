package org.evenmatch.job;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Normalizers that find the numbers in a catalogue's statements. */
final class NumberNormalizers {
  static final String CAPTION_WORDS =
      "part parts pt vol volume v book no number phase chapter section series appendix sheet supplement tome band bd teil heft ser serie reihe abt abteilung";
  static final String TENS_WORDS = "ten twenty thirty forty fifty sixty seventy eighty ninety";
  static final String KEY_WORDS = "major minor flat sharp dur moll majeur mineur";

  /** A year alone, at the start of a date or time such as 19810309, or at the end of 09031981. */
  private static final Pattern YEAR =
      Pattern.compile(
          "(?<![0-9])(?:(1[0-9]{3}|20[0-9]{2})(?:(?:0[0-9]|1[0-2])(?:[0-2][0-9]|3[01])(?:[0-9]{4}|[0-9]{6})?)?"
              + "|(?:[0-2][0-9]|3[01]){2}(1[0-9]{3}|20[0-9]{2}))(?![0-9])");

  private static final Pattern VOLUMES =
      Pattern.compile("(?i)^\\W*([0-9]{1,4}) ?(?:v|vols?|volumes?|pts?|bde?|t)\\b");

  private static final String VOLUME_WORDS = "v|vols?|volumes?|pts?|parts|bde?|b\u00E4nde|t|tomes?";

  /** Volumes, counted or not, and no count of pages after them. */
  private static final Pattern ONLY_VOLUMES =
      Pattern.compile(
          "(?iu)\\W*+(?:([0-9]{1,4})[^\\p{L}]*+)?(?:"
              + VOLUME_WORDS
              + ")\\b(?:[^\\p{L}]*+(?:cm\\W*+)?|[^0-9]*+)");

  /** A count of carriers, and in parentheses the volumes on them. */
  private static final Pattern SUBUNITS =
      Pattern.compile(
          "(?iu)\\W*+[0-9]*+ ?+(?!(?:%1$s|p|pages|l|leaves)\\b)\\p{L}[^(0-9]*+\\((\\W*+(?:[0-9]++ ?+(?:%1$s)\\b.*|(?:%1$s)\\b\\W*))\\)[^)]*+"
              .formatted(VOLUME_WORDS));

  /** Plates with any description, as in "unnumbered pages of col. plates". */
  private static final String PLATES =
      "(?:(?:[a-z.]{1,12} ){1,3}of )?(?:(?:col|fold|photo)[a-z.]{0,8} ){0,2}plates";

  private static final Pattern COUNT =
      Pattern.compile(
          "(?iu)(?<![0-9]|(?:v\\.|volumes) in )([0-9]{1,6}+)\\]?+(?! ?(?:%s|online|microfiches?|microfilm|cm|mm|x|in|min|mb|kb)\\b)( ?%s\\b)?"
              .formatted(VOLUME_WORDS, PLATES));

  /** The comma of "1,312 p.". A larger number before one mostly counts the front matter. */
  private static final Pattern THOUSANDS =
      Pattern.compile("(?<=(?<![0-9])[1-3])[,.](?=[0-9]{3}(?![0-9]))");

  /** The volumes of an open set that have come so far, as in "v. <1-5>". */
  private static final Pattern HOLDINGS = Pattern.compile("<[-0-9, ]*+");

  /** Typewriters had the letter l for the digit 1. */
  private static final Pattern TYPED_ONE = Pattern.compile("l(?=[0-9])");

  /** A count that is too rare to agree by chance. */
  private static final Pattern SEQUENCE =
      Pattern.compile("(?i)\\b(?:[ivx]{1,8}|[lc][ivxl]{1,8}|[3-9]|[0-9]{2,4})(?=\\b|p)");

  private static final int MOST_SEQUENCES = 3;
  private static final WordList CAPTIONS = new WordList(CAPTION_WORDS);
  private static final WordList CARDINALS =
      new WordList(
          "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen twenty");
  private static final WordList TENS = new WordList(TENS_WORDS);
  private static final WordList LEVELS = new WordList("bk level grade unit stage class");
  private static final WordList DIVISIONS =
      new WordList(
          "part pt vol volume v book bk buch no nr number tome tomo t band bd teil heft h deel");
  private static final WordList FRENCH_CAPTIONS = new WordList("tome");
  private static final WordList POWERS = new WordList("hundred thousand");
  private static final WordList LENGTHS =
      new WordList("ft feet yds yards m meters metres km mi miles");
  private static final WordList AND = new WordList("and");
  static final WordList ROMANS =
      new WordList(
          "i ii iii iv v vi vii viii ix x xi xii xiii xiv xv xvi xvii xviii xix xx xxi xxii xxiii xxiv xxv xxvi xxvii xxviii xxix xxx");
  private static final Set<String> SUFFIXES = Set.of("st", "nd", "rd", "th", "d", "e", "eme", "a");

  /** Smaller counts are mostly what is left of a statement such as "3 p. l., 240 p.". */
  private static final int FEWEST_PAGES = 4;

  /** Fewer pages only introduce a book of plates. */
  private static final int FEWEST_TEXT_PAGES = 10;

  /** "Twenty first" is one number, but "ten first" is two. */
  private static final int LAST_SIMPLE_ORDINAL = 20;

  private static final int GROUP_DIGITS = 3;

  private NumberNormalizers() {}

  /** The first year from 1000 to 2099. */
  static String year(String text) {
    Matcher year = YEAR.matcher(text);
    return year.find() ? year.group(year.start(1) < 0 ? 2 : 1) : "";
  }

  /**
   * The largest count in a statement of extent that is not one of volumes or carriers. Plates count
   * only beside less than a text.
   */
  static String pages(String text) {
    int pages = 0;
    int plates = 0;
    String counts = TYPED_ONE.matcher(HOLDINGS.matcher(text).replaceAll("")).replaceAll("1");
    counts = THOUSANDS.matcher(counts).replaceAll("");
    for (Matcher count = COUNT.matcher(counts); count.find(); ) {
      int number = Integer.parseInt(count.group(1));
      if (count.group(2) == null) {
        pages = Math.max(pages, number);
      } else {
        plates = Math.max(plates, number);
      }
    }
    int largest = pages >= FEWEST_TEXT_PAGES ? pages : Math.max(pages, plates);
    return largest < FEWEST_PAGES ? "" : Integer.toString(largest);
  }

  /** The largest count with each other one, such as that of the front matter. */
  static List<String> pagination(String text) {
    String pages = pages(text);
    return pages.isEmpty()
        ? List.of()
        : SEQUENCE
            .matcher(THOUSANDS.matcher(text).replaceAll(""))
            .results()
            .map(count -> count.group().toLowerCase(Locale.ROOT))
            .filter(count -> !count.equals(pages))
            .limit(MOST_SEQUENCES)
            .map(count -> pages + " " + count)
            .toList();
  }

  /** The volumes in an extent such as "1 online resource (19 volumes)", or else the extent. */
  static String subunits(String text) {
    Matcher subunits = SUBUNITS.matcher(text);
    return subunits.matches() ? subunits.group(1) : text;
  }

  static String volumes(String text) {
    Matcher volumes = VOLUMES.matcher(text);
    return volumes.find() ? volumes.group(1) : "";
  }

  /**
   * Whether an extent is that of "one" volume or of a "set". It may be of either, as "2 v. in 1".
   */
  static String span(String text) {
    Matcher only = ONLY_VOLUMES.matcher(text);
    if (only.matches()) {
      return "1".equals(only.group(1)) && !text.contains("<") ? "one" : "set";
    }
    String volumes = volumes(text);
    return !pages(text).isEmpty() && (volumes.isEmpty() || volumes.equals("1")) ? "one" : "";
  }

  /** Writes ordinals, and numbers after captions such as "part", in digits. It follows fold. */
  static void numerals(Words words) {
    for (int i = 0; i < words.count(); i++) {
      int number = numeral(words, i);
      int digits = digitsEnd(words, i, 0);
      if (number > 0) {
        words.add(Integer.toString(number));
      } else if (digits > 0
          && SUFFIXES.contains(words.text(i).substring(digits))
          && !isLettered(words, i)) {
        words.keep(i, 0, digits);
      } else {
        words.keep(i);
      }
    }
  }

  /** What an ordinal, a Roman numeral or a number word after a caption stands for, or else 0. */
  static int numeral(Words words, int i) {
    int roman = words.find(i, ROMANS);
    int number = roman + words.find(i, CARDINALS);
    return number > 0 && ((roman > 0 && words.length(i) > 1) || words.isIn(i - 1, CAPTIONS))
        ? number
        : Ordinals.of(words, i);
  }

  /** Writes English numbers such as "one hundred and one" in digits. It follows fold. */
  static void cardinals(Words words) {
    for (int i = 0; i < words.count(); ) {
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
        } else if (end == i
            || rest % 100 != 0
            || !words.isIn(end, AND)
            || small(words, end + 1) == 0) {
          break;
        }
      }
      Ordinals.Found ordinal = end == i ? null : Ordinals.at(words, i);
      if (end == i) {
        words.keep(i++);
      } else if (ordinal != null && ordinal.number() > LAST_SIMPLE_ORDINAL) {
        words.add(Integer.toString(ordinal.number()));
        i = ordinal.end();
      } else {
        words.add(Integer.toString(thousands + rest));
        i = end;
      }
    }
  }

  private static int small(Words words, int i) {
    return Math.max(words.find(i, CARDINALS), 10 * words.find(i, TENS));
  }

  /** Every run of digits without leading zeros, and letters that number a part, as words. */
  static void numbers(Words words) {
    for (int i = 0; i < words.count(); i++) {
      int length = words.length(i);
      if (length > 0
          && length < 4
          && words.prefixLength(i, 1) == length
          && words.isIn(i - 1, CAPTIONS)) {
        words.keep(i);
        continue;
      }
      for (int start = 0; start < length; start++) {
        int end = digitsEnd(words, i, start);
        if (end > start) {
          words.keep(i, afterZeros(words, i, start, end), end);
          start = end;
        }
      }
      if (isLettered(words, i)) {
        words.keep(i, length - 1, length);
      }
    }
  }

  /** Joins a number's groups, as in "24 000", and a ratio's 1 to its number. It follows fold. */
  static void thousands(Words words) {
    boolean joined = false;
    for (int i = 0; i < words.count(); i++) {
      // In "1:2,400. 200 ft." the length is a number of its own.
      boolean own = joined && words.isIn(i + 1, LENGTHS);
      joined = false;
      if (!own && i > 0 && words.isDigit(i - 1, words.length(i - 1) - 1)) {
        int digits = digitsEnd(words, i, 0);
        boolean grouped = i + 1 < words.count() && digitsEnd(words, i + 1, 0) == GROUP_DIGITS;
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
    int digits = digitsEnd(words, i, 0);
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

  static int digitsEnd(Words words, int word, int start) {
    int end = start;
    while (words.isDigit(word, end)) {
      end++;
    }
    return end;
  }
}

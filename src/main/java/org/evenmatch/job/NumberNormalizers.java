package org.evenmatch.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Normalizers that find the numbers in a catalogue's statements. Each gives "" if there is none.
 */
final class NumberNormalizers {
  private static final Pattern YEAR = Pattern.compile("(?<![0-9])(1[0-9]|20)[0-9]{2}(?![0-9])");
  private static final Pattern VOLUMES =
      Pattern.compile("(?i)^\\W*([0-9]{1,4}) ?(?:v|vols?|volumes?|pts?|bde?|t)\\b");
  private static final Pattern COUNT =
      Pattern.compile(
          "(?i)([0-9]{1,6}+)\\]?+(?! ?(?:v|vols?|volumes?|pts?|leaves of plates|(?:p\\.|pages) of plates|plates|online|microfiches?|microfilm|cm|mm|x|in|min|mb|kb)\\b)");
  private static final Pattern PRINTING = Pattern.compile("print|impr|thousand|tirage|druck");
  private static final Set<String> CAPTIONS =
      WordNormalizers.words(
          "part parts pt vol volume v book no number phase chapter section series appendix sheet supplement tome band bd teil heft");
  private static final Map<String, String> CARDINALS =
      numbered(
          "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen twenty");
  private static final Map<String, String> ROMANS =
      numbered(
          "i ii iii iv v vi vii viii ix x xi xii xiii xiv xv xvi xvii xviii xix xx xxi xxii xxiii xxiv xxv xxvi xxvii xxviii xxix xxx");
  private static final Map<String, String> ORDINALS =
      numbered(
          "first second third fourth fifth sixth seventh eighth ninth tenth eleventh twelfth thirteenth fourteenth fifteenth sixteenth seventeenth eighteenth nineteenth twentieth",
          "erste zweite dritte vierte funfte sechste",
          "premiere deuxieme troisieme quatrieme cinquieme sixieme",
          "primera segunda tercera cuarta quinta sexta",
          "prima seconda terza");
  private static final Set<String> SUFFIXES = WordNormalizers.words("st nd rd th d e eme a");
  private static final Set<String> REVISIONS =
      WordNormalizers.words(
          "rev revised enl enlarged new updated expanded corr corrected abridged");

  /** Smaller counts are mostly what is left of a statement such as "3 p. l., 240 p.". */
  private static final int FEWEST_PAGES = 4;

  private NumberNormalizers() {}

  /** The first year from 1000 to 2099. */
  static String year(String text) {
    Matcher year = YEAR.matcher(text);
    return year.find() ? year.group() : "";
  }

  /** The largest count in a statement of extent that is not one of volumes or carriers. */
  static String pages(String text) {
    int largest = 0;
    for (Matcher count = COUNT.matcher(text); count.find(); ) {
      largest = Math.max(largest, Integer.parseInt(count.group(1)));
    }
    return largest < FEWEST_PAGES ? "" : Integer.toString(largest);
  }

  static String volumes(String text) {
    Matcher volumes = VOLUMES.matcher(text);
    return volumes.find() ? volumes.group(1) : "";
  }

  /** Writes ordinals, and numbers after captions such as "part", in digits. It follows fold. */
  static String numerals(String text) {
    StringJoiner out = new StringJoiner(" ");
    boolean afterCaption = false;
    for (String word : WordNormalizers.split(text)) {
      String number = ORDINALS.get(word);
      if (number == null && (afterCaption || word.length() > 1)) {
        number = ROMANS.get(word);
      }
      if (number == null && afterCaption) {
        number = CARDINALS.get(word);
      }
      int digits = digitsEnd(word, 0);
      if (digits > 0 && SUFFIXES.contains(word.substring(digits))) {
        number = word.substring(0, digits);
      }
      out.add(number == null ? word : number);
      afterCaption = CAPTIONS.contains(word);
    }
    return out.toString();
  }

  /** Every run of digits without leading zeros, and letters that number a part, as words. */
  static String numbers(String text) {
    StringJoiner out = new StringJoiner(" ");
    boolean afterCaption = false;
    for (String word : WordNormalizers.split(text)) {
      if (afterCaption && word.length() == 1) {
        out.add(word);
      } else {
        addDigits(word, out);
      }
      afterCaption = CAPTIONS.contains(word);
    }
    return out.toString();
  }

  /** An edition's number, or "revised" for a changed edition without one. It follows fold. */
  static String edition(String text) {
    int remark = text.indexOf(" with ");
    String number =
        WordNormalizers.firstWord(numbers(numerals(remark < 0 ? text : text.substring(0, remark))));
    if (!number.isEmpty() && (text.contains(" ed") || !PRINTING.matcher(text).find())) {
      return number;
    }
    return WordNormalizers.split(text).stream().anyMatch(REVISIONS::contains) ? "revised" : "";
  }

  private static void addDigits(String word, StringJoiner out) {
    for (int start = 0; start < word.length(); start++) {
      int end = digitsEnd(word, start);
      if (end > start) {
        while (start < end - 1 && word.charAt(start) == '0') {
          start++;
        }
        out.add(word.substring(start, end));
        start = end;
      }
    }
  }

  private static int digitsEnd(String word, int start) {
    int end = start;
    while (end < word.length() && word.charAt(end) >= '0' && word.charAt(end) <= '9') {
      end++;
    }
    return end;
  }

  /** Maps the words of each list to 1, 2, 3 and so on. */
  private static Map<String, String> numbered(String... lists) {
    Map<String, String> numbers = new HashMap<>();
    for (String list : lists) {
      List<String> words = WordNormalizers.split(list);
      words.forEach(word -> numbers.put(word, Integer.toString(words.indexOf(word) + 1)));
    }
    return numbers;
  }
}

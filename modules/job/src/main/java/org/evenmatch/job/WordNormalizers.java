package org.evenmatch.job;

import java.util.List;

/** Normalizers of the words in titles and names. All but {@link #properNames} follow fold. */
final class WordNormalizers {
  static final WordList ARTICLES = Lexicon.wordList("title.articles");
  private static final WordList FILLERS = Lexicon.wordList("title.fillers");

  /** Beside these words, "a", "e" and "y" are letters, as in "vitamin A" and "E flat". */
  private static final WordList BEFORE_LETTER =
      Lexicon.wordList("title.before-letter", "number.captions");

  private static final WordList AFTER_LETTER = Lexicon.wordList("designation.keys");
  private static final WordList TRADE_WORDS = Lexicon.wordList("title.trade-words");
  private static final WordList ABBREVIATIONS = Lexicon.wordList("title.abbreviations");
  private static final List<String> SPELLED_OUT = Lexicon.words("title.spelled-out");
  private static final WordList GPO = Lexicon.wordList("title.gpo");
  private static final WordList GPO_INITIALS = new WordList("g p o");
  private static final WordList NO_NAMES =
      WordList.union(ABBREVIATIONS, GPO, GPO_INITIALS, FILLERS, TRADE_WORDS);
  private static final WordList ROLES = Lexicon.wordList("title.roles");
  private static final WordList FORMS = Lexicon.wordList("title.forms");
  private static final int GENERIC_WORDS = 5;
  private static final int REPEAT_DISTANCE = Integer.BYTES;
  private static final int STEM = 6;
  private static final int SHORT_WORD = 4;
  private static final int WORD_START = 2;

  private WordNormalizers() {}

  /** One spelling for "colour" and "color", "centre" and "center", "defence" and "defense". */
  static String american(String word) {
    return word.replace("our", "or").replace("tre", "ter").replace("fence", "fense");
  }

  /** Without a final s, unless the word is very short or a number. */
  static String singular(String word) {
    boolean plural =
        word.codePointCount(0, word.length()) > 3
            && word.endsWith("s")
            && !Character.isDigit(word.charAt(0));
    return plural ? word.substring(0, word.length() - 1) : word;
  }

  static void articles(byte[] utf8, int offset, int length, FieldBuilder results) {
    int first = ByteScan.find(utf8, offset, offset + length, ' ', ' ') - offset;
    int skipped = first < length && ARTICLES.find(utf8, offset, first) > 0 ? first + 1 : 0;
    results.add(utf8, offset + skipped, length - skipped);
  }

  /** Without articles, conjunctions and common prepositions, unless nothing else is there. */
  static void keywords(Words words) {
    int run = 0;
    for (int i = words.next(0, FILLERS); i < words.count(); i = words.next(i + 1, FILLERS)) {
      if (words.isIn(i, FILLERS) && !isLetter(words, i)) {
        words.keepAll(run, i);
        run = i + 1;
      }
    }
    words.keepAll(run, words.count());
    if (!words.keptAny()) {
      words.keepAll(0, words.count());
    }
  }

  /** Keeps a title of a few words whose last one names a form of publication. */
  static void generic(Words words) {
    if (words.count() <= GENERIC_WORDS && words.isIn(words.count() - 1, FORMS)) {
      words.keepAll(0, words.count());
    }
  }

  /** Marks a word that has just occurred, so that a set of words holds both occurrences. */
  static void repeats(Words words) {
    int run = 0;
    // A byte for each of the last words' hashes turns most words away with one branch.
    int recent = -1;
    for (int i = 0; i < words.count(); i++) {
      int hash = words.shortHash(i);
      boolean isNew = (int) ByteScan.equal(recent, (char) hash) == 0;
      recent = (recent << 8) | hash;
      if (isNew) {
        continue;
      }
      for (int before = Math.max(0, i - REPEAT_DISTANCE); before < i && run <= i; before++) {
        if (words.areEqual(before, i)) {
          words.keepAll(run, i);
          words.add(words.text(i) + "+");
          run = i + 1;
        }
      }
    }
    words.keepAll(run, words.count());
  }

  private static boolean isLetter(Words words, int i) {
    return words.length(i) == 1
        && (i + 1 == words.count()
            || words.isIn(i - 1, BEFORE_LETTER)
            || words.isIn(i + 1, AFTER_LETTER));
  }

  /**
   * The letters in which a slip makes another word: all of a short word, and the start of a long
   * one. A plural's s does not count. In scripts without spaces, which start at U+3000, every
   * character counts.
   */
  static void outline(Words words) {
    for (int i = 0; i < words.count(); i++) {
      int length = words.length(i);
      // Without branches, which a word's length and its last letter would mislead.
      int last = length == 0 ? 0 : words.byteAt(i, length - 1);
      length -= (((last ^ 's') - 1) & (2 - length)) >>> 31;
      if (words.startsInAscii(i)) {
        int isLong = (SHORT_WORD - length) >> 31;
        words.keepShort(i, (length & ~isLong) | (WORD_START & isLong));
      } else {
        boolean whole = words.prefixLength(i, SHORT_WORD) >= length || words.byteAt(i, 0) >= 0xE3;
        words.keep(i, 0, whole ? length : words.prefixLength(i, WORD_START));
      }
    }
  }

  /** Cuts each word to its first and last letter before a plural's s, if both are from a to z. */
  static void ends(Words words) {
    for (int i = 0; i < words.count(); i++) {
      int last = words.length(i) - 1;
      last -= last > 1 && words.byteAt(i, last) == 's' ? 1 : 0;
      if (last > 1 && isSmallLetter(words.byteAt(i, 0)) && isSmallLetter(words.byteAt(i, last))) {
        words.keep(i, 0, 1);
        words.runOn();
        words.keep(i, last, last + 1);
      } else {
        words.keep(i);
      }
    }
  }

  private static boolean isSmallLetter(int c) {
    return c >= 'a' && c <= 'z';
  }

  /** The first letters of each word that tells one publisher from another. */
  static void publisher(Words words) {
    for (int i = 0; i < words.count(); i++) {
      if (words.isDigit(i, words.length(i) - 1)) {
        words.keep(i);
      } else if (!(words.mayBeIn(i, NO_NAMES) && replacesOrDrops(words, i))
          && words.prefixLength(i, 1) < words.length(i)) {
        words.keep(i, 0, words.prefixLength(i, STEM));
      }
    }
  }

  private static boolean replacesOrDrops(Words words, int i) {
    int abbreviation = words.find(i, ABBREVIATIONS);
    if (abbreviation > 0) {
      words.add(SPELLED_OUT.get(abbreviation - 1));
    } else if (isGpo(words, i)) {
      words.add("govern office");
    }
    return words.isIn(i, NO_NAMES);
  }

  private static boolean isGpo(Words words, int i) {
    return words.isIn(i, GPO)
        || (words.find(i, GPO_INITIALS) == 1
            && words.find(i + 1, GPO_INITIALS) == 2
            && words.find(i + 2, GPO_INITIALS) == 3);
  }

  /** The words of a credit that are not in lower case and name no role. It goes before fold. */
  static void properNames(Words words) {
    for (int i = 0; i < words.count(); i++) {
      if (isCapitalized(words, i) && !words.isIn(i, ROLES)) {
        words.keep(i);
      }
    }
  }

  private static boolean isCapitalized(Words words, int i) {
    int at = 0;
    for (; at < words.length(i) && words.byteAt(i, at) < 0x80; at++) {
      int c = words.byteAt(i, at);
      if ((c | ' ') >= 'a' && (c | ' ') <= 'z') {
        return c <= 'Z';
      }
    }
    return at < words.length(i) && isCapitalized(words.text(i));
  }

  private static boolean isCapitalized(String word) {
    for (int at = 0; at < word.length(); at = word.offsetByCodePoints(at, 1)) {
      if (Character.isLetter(word.codePointAt(at))) {
        return !Character.isLowerCase(word.codePointAt(at));
      }
    }
    return false;
  }
}

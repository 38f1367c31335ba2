package org.evenmatch.job;

import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Transliterator;
import org.evenmatch.base.ByteReader;
import org.jspecify.annotations.Nullable;

/** Normalizers for the scripts in which one text is commonly typed in several ways. */
final class Scripts {
  private static final char LAST_HAN = '\u9FFF';

  /** ICU's rules take long to load and to apply, so each character asks once, when it is met. */
  private static final class Simplified {
    private static final Transliterator RULES = Transliterator.getInstance("Hant-Hans");

    /** By character. Threads fill it alike. */
    private static final @Nullable String[] KNOWN = new String[LAST_HAN + 1];

    static String of(char character) {
      String known = KNOWN[character];
      if (known == null) {
        known = RULES.transliterate(Character.toString(character));
        KNOWN[character] = known;
      }
      return known;
    }
  }

  private Scripts() {}

  /** Gives Arabic, Hebrew and Chinese text one spelling. */
  static Normalizer unify() {
    return new SparseNormalizer(Scripts::nextLetter, Normalizer.ofText(Scripts::unify));
  }

  /** Each Han character as a word. */
  static String han(String text) {
    StringBuilder words = new StringBuilder();
    for (int at = 0, c; at < text.length(); at += Character.charCount(c)) {
      c = text.codePointAt(at);
      if (isHan(c)) {
        words.appendCodePoint(c).append(' ');
      }
    }
    return words.substring(0, Math.max(0, words.length() - 1));
  }

  /** The next byte that may start a Hebrew, Arabic or Han character. */
  private static int nextLetter(byte[] utf8, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, at) ^ ByteScan.TOP_BITS;
      long marks =
          ByteScan.within(word, (char) (0xD6 - 0x80), (char) (0xDB - 0x80))
              | ByteScan.within(word, (char) (0xE3 - 0x80), (char) (0xE9 - 0x80));
      if (marks != 0) {
        return ByteScan.first(marks, at, to);
      }
    }
    return to;
  }

  static String unify(String text) {
    StringBuilder unified = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= '\u3400' && c <= LAST_HAN) {
        unified.append(Simplified.of(c));
      } else if (!isOptional(c)) {
        unified.append(arabic(c));
      }
    }
    return unified.toString();
  }

  /** The vowel points of Hebrew and Arabic, and the tatweel, which only stretches a word. */
  private static boolean isOptional(char c) {
    return c == '\u0640'
        || (c >= '\u0591' && c <= '\u06FF' && Character.getType(c) == Character.NON_SPACING_MARK);
  }

  /** Persian and Arabic keyboards have their own yeh and kaf, and typists often omit a hamza. */
  private static char arabic(char c) {
    return switch (c) {
      case '\u06CC', '\u0649', '\u0626' -> '\u064A'; // yeh
      case '\u06A9' -> '\u0643'; // kaf
      case '\u0622', '\u0623', '\u0625', '\u0671' -> '\u0627'; // alef
      case '\u0624' -> '\u0648'; // waw
      case '\u0629', '\u06C0', '\u06C1' -> '\u0647'; // heh
      default -> c;
    };
  }

  private static boolean isHan(int c) {
    return UScript.getScript(c) == UScript.HAN;
  }
}

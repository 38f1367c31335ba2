package org.evenmatch.record;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What counts as a missing value: nothing but Unicode white space. */
public final class Text {
  private static final Pattern SPACES = Pattern.compile("\\p{IsWhite_Space}+");

  private Text() {}

  /** Whether a code point has the Unicode property White_Space. */
  public static boolean isSpace(int c) {
    if (c < 0x80) {
      return c == ' ' || (c >= '\t' && c <= '\r');
    }
    return c == 0x85 || Character.isSpaceChar(c);
  }

  public static boolean isBlank(CharSequence text) {
    for (int i = 0; i < text.length(); i++) {
      if (!isSpace(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  public static boolean isBlank(byte[] utf8, int offset, int length) {
    if (length > 0 && (utf8[offset] > ' ' || startsNoSpace(utf8[offset] & 0xFF))) {
      return false;
    }
    return isBlank(new String(utf8, offset, length, StandardCharsets.UTF_8));
  }

  /** Beyond ASCII, all spaces start with the bytes C2, E1, E2 and E3. */
  private static boolean startsNoSpace(int lead) {
    return lead > 0xC2 && (lead < 0xE1 || lead > 0xE3);
  }

  /** The text without white space at either end. */
  public static String strip(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (end > start && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  /** The pieces between white space, in order. */
  public static Stream<String> words(String text) {
    return SPACES.splitAsStream(text).filter(word -> !word.isEmpty());
  }

  /** The start of a text, of at most so many whole characters. */
  public static String first(String text, int most) {
    return text.codePointCount(0, text.length()) <= most
        ? text
        : text.substring(0, text.offsetByCodePoints(0, most));
  }
}

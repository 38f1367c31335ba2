package org.evenmatch.job;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntPredicate;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Normalizers that respell single characters, or cut a value at its punctuation. */
final class SpellingNormalizers {
  /** From here on, signs such as ㈱ stand for words of Chinese or Japanese. */
  private static final int FIRST_CJK_SIGN = 0x2E80;

  private static final int LAST_CJK_SIGN = 0x33FF;

  private static final String[] SMALL_WORDS = {"the ", "and ", "a ", "an "};
  private static final byte[] BY = " by ".getBytes(StandardCharsets.UTF_8);
  private static final byte[] DASH = "--".getBytes(StandardCharsets.UTF_8);

  private SpellingNormalizers() {}

  /** Spells out letters that fold leaves alone, and drops what it would make a space or letters. */
  static Normalizer letters() {
    return unlessPlain("&'`[]", Normalizer.ofText(SpellingNormalizers::letters));
  }

  /** Spells out the signs that belong to a word, as in C++, C# and B♭. */
  static Normalizer signs() {
    return unlessPlain("+#", Normalizer.ofText(SpellingNormalizers::signs));
  }

  /** Passes on ASCII text without these characters as it is. */
  private static Normalizer unlessPlain(String special, Normalizer rewrite) {
    byte[] stops = new byte[256];
    for (int c = 0; c < stops.length; c++) {
      stops[c] = (byte) (c >= 0x80 || special.indexOf(c) >= 0 ? 1 : 0);
    }
    return (utf8, offset, length, results) -> {
      int stop = 0;
      for (int at = offset; at < offset + length; at++) {
        stop |= stops[utf8[at] & 0xFF];
      }
      if (stop == 0) {
        results.add(utf8, offset, length);
      } else {
        rewrite.apply(utf8, offset, length, results);
      }
    };
  }

  private static String letters(String text) {
    StringBuilder out = new StringBuilder(text.length() + 8);
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      String plain = plain(c);
      if (plain == null) {
        out.appendCodePoint(c);
      } else {
        out.append(plain);
      }
      i += Character.charCount(c);
    }
    return out.toString();
  }

  private static @Nullable String plain(int c) {
    return switch (c) {
      case 'ø', 'Ø' -> "o";
      case 'ł', 'Ł' -> "l";
      case 'đ', 'Đ', 'ð', 'Ð' -> "d";
      case 'æ', 'Æ' -> "ae";
      case 'œ', 'Œ' -> "oe";
      case 'þ', 'Þ' -> "th";
      case 'ħ', 'Ħ' -> "h";
      case 'ı' -> "i";
      case '&' -> " and ";
      case '\'', '`', '´', '‘', '’', 'ʹ', 'ʺ', 'ʻ', 'ʼ', 'ʾ', 'ʿ', '[', ']' -> "";
      default -> c < 0x80 ? null : plainSign(c);
    };
  }

  private static @Nullable String plainSign(int c) {
    if (UCharacter.isDigit(c)) {
      return Integer.toString(UCharacter.digit(c));
    }
    return isInvisible(c) ? "" : isLetteredSign(c) ? " " : null;
  }

  private static boolean isInvisible(int c) {
    return UCharacter.hasBinaryProperty(c, UProperty.DEFAULT_IGNORABLE_CODE_POINT);
  }

  /** A sign such as ™ or ₨, which fold would decompose. № is written for the word "No". */
  private static boolean isLetteredSign(int c) {
    int type = UCharacter.getType(c);
    return (type == UCharacter.OTHER_SYMBOL || type == UCharacter.CURRENCY_SYMBOL)
        && c != '№'
        && (c < FIRST_CJK_SIGN || c > LAST_CJK_SIGN)
        && Normalizer2.getNFKDInstance().getDecomposition(c) != null;
  }

  private static String signs(String text) {
    StringBuilder out = new StringBuilder(text.length() + 8);
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean endsWord =
          !out.isEmpty()
              && Character.isLetter(out.charAt(out.length() - 1))
              && (i + 1 == text.length()
                  || !Character.isLetterOrDigit(text.charAt(i + 1))
                  || text.charAt(i - 1) == '+');
      switch (c) {
        case '+' -> out.append(endsWord ? "plus" : "+");
        case '#', '♯' -> out.append(endsWord ? "sharp" : "#");
        case '♭' -> out.append("flat");
        default -> out.append(c);
      }
    }
    return out.toString();
  }

  static Normalizer squeeze() {
    return without(' ', _ -> true);
  }

  /** Drops an e after a, o or u, so that "Kueste" equals the folded "Küste". */
  static Normalizer umlauts() {
    return without('e', last -> last == 'a' || last == 'o' || last == 'u');
  }

  /** Drops a character after some others that were kept, with no branch. */
  private static Normalizer without(char dropped, IntPredicate after) {
    byte[] droppedAfter = new byte[256];
    for (int last = 0; last < droppedAfter.length; last++) {
      droppedAfter[last] = (byte) (after.test(last) ? 1 : 0);
    }
    return (utf8, offset, length, results) -> {
      int size = results.bytes().size();
      byte[] kept = results.bytes().room(length);
      int drops = droppedAfter[0];
      for (int at = offset; at < offset + length; at++) {
        int next = utf8[at] & 0xFF;
        int isDropped = drops & (((next ^ dropped) - 1) >>> 31);
        kept[size] = (byte) next;
        size += 1 - isDropped;
        drops = droppedAfter[next] | isDropped;
      }
      results.bytes().truncate(size);
      results.endValue();
    };
  }

  /** The text before the first comma. A stand-in for an unknown author names nobody. */
  static void surname(byte[] utf8, int offset, int length, FieldBuilder results) {
    int comma = comma(utf8, offset, length);
    if (!isNobody(utf8, offset, comma)) {
      results.add(utf8, offset, comma);
    }
  }

  /** The surname of a name written "Surname, Forename". Bodies are not written so. */
  static void person(byte[] utf8, int offset, int length, FieldBuilder results) {
    if (comma(utf8, offset, length) < length) {
      surname(utf8, offset, length, results);
    }
  }

  /** A name written "Surname, Forename", up to the forename's first letter. */
  static void initial(byte[] utf8, int offset, int length, FieldBuilder results) {
    int end = comma(utf8, offset, length);
    while (end < length && utf8[offset + end] >= 0 && !Character.isLetter(utf8[offset + end])) {
      end++;
    }
    if (end < length) {
      results.add(utf8, offset, end + Prefix.length(utf8, offset + end, length - end, 1));
    }
  }

  /**
   * Runs the words of each clause together, so that clauses can be compared as words are. A clause
   * ends at punctuation or before "by". Articles and "and" are left out.
   */
  static Normalizer clauses() {
    ByteWriter out = new ByteWriter();
    boolean[] inWord = new boolean[256];
    for (int c = 0; c < inWord.length; c++) {
      inWord[c] = c >= 0x80 || Character.isLetterOrDigit(c);
    }
    return (utf8, offset, length, results) -> {
      out.truncate(0);
      int end = offset + length;
      for (int at = offset; at < end; at++) {
        int start = at;
        while (at < end && inWord[utf8[at] & 0xFF]) {
          at++;
        }
        boolean small =
            at - start <= 3
                && (start == offset || utf8[start - 1] == ' ')
                && smallWord(utf8, start, end, start == offset) > 0;
        out.write(utf8, start, small ? 0 : at - start);
        if (at < end
            && (utf8[at] == ' '
                ? at + 1 < end && utf8[at + 1] == 'b' && startsWith(utf8, at, end - at, BY)
                : ",.:;/([=?!".indexOf(utf8[at]) >= 0 || startsWith(utf8, at, end - at, DASH))) {
          out.writeByte(' ');
        }
      }
      results.add(out.array(), 0, out.size());
    };
  }

  /** The length of "the" or "and", or of a leading "a" or "an", if it stands here; or else 0. */
  private static int smallWord(byte[] utf8, int at, int end, boolean leading) {
    for (int word = 0; word < (leading ? SMALL_WORDS.length : 2); word++) {
      String small = SMALL_WORDS[word];
      int same = 0;
      while (same < small.length()
          && at + same < end
          && (utf8[at + same] | 0x20) == small.charAt(same)) {
        same++;
      }
      if (same == small.length()) {
        return same - 1;
      }
    }
    return 0;
  }

  private static boolean startsWith(byte[] utf8, int offset, int length, byte[] start) {
    return utf8[offset] == start[0]
        && length >= start.length
        && Arrays.equals(utf8, offset, offset + start.length, start, 0, start.length);
  }

  private static int comma(byte[] utf8, int offset, int length) {
    int at = 0;
    while (at < length && utf8[offset + at] != ',') {
      at++;
    }
    return at;
  }

  private static boolean isNobody(byte[] utf8, int offset, int length) {
    int first = length == 0 ? 0 : Character.toLowerCase(utf8[offset]);
    if (Character.isLetter(first) && first != 'a' && first != 'u') {
      return false;
    }
    String bare =
        new String(utf8, offset, length, StandardCharsets.UTF_8)
            .replace(".", "")
            .replace("[", "")
            .replace("]", "")
            .strip()
            .toLowerCase(Locale.ROOT);
    return bare.equals("anonymous") || bare.equals("anon") || bare.equals("unknown");
  }
}

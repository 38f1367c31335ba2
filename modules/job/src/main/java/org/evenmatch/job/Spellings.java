package org.evenmatch.job;

import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.base.ByteWriter;

/** The ways to type a text. A search and the records that it looks at are both spelled here. */
final class Spellings {
  /** By byte, whether a word that has it may need spelling. */
  private static final boolean[] SUSPECT = new boolean[1 << Byte.SIZE];

  static {
    Arrays.fill(SUSPECT, 0x80, SUSPECT.length, true);
    "&'`[]-.\",".chars().forEach(sign -> SUSPECT[sign] = true);
  }

  /** Katakana's long vowel, which belongs to no script. */
  private static final int LONG_VOWEL = 'ー';

  /**
   * For the Latin letters that {@code letters} leaves, such as ŋ. ICU's rules take long to load.
   */
  private static final class Ascii {
    /** ICU has no rules for these letters of Turkic, African, Sami and older alphabets. */
    private static final String MORE =
        "[əǝɜ]>e; [ɔɵ]>o; [ɑɐɒ]>a; [ɣᵹ]>g; ɩ>i; [ʊɯȣ]>u; ʌ>v; ʃ>s; ʒ>z; ƿ>w; ȝ>y; [ɂʔʕƹꞌꜣꜥ]>;";

    private static final Transliterator RULES =
        Transliterator.createFromRules(
            "plain", "::Latin-ASCII; ::Lower; " + MORE, Transliterator.FORWARD);
    private static final Map<Integer, String> KNOWN = new ConcurrentHashMap<>();

    static String of(int letter) {
      return KNOWN.computeIfAbsent(letter, _ -> RULES.transliterate(Character.toString(letter)));
    }
  }

  private Spellings() {}

  /**
   * Each spelling as its words: closed up at apostrophes, parted at them, closed up at hyphens too,
   * and with umlauts spelled out and ə as a. A run of a script without spaces is one word.
   */
  static List<List<String>> of(String text) {
    String closed = SpellingNormalizers.letters(text);
    boolean ascii = isAscii(text);
    List<String> typed = new ArrayList<>(4);
    List<String> plain = new ArrayList<>(4);
    List<List<String>> spellings = new ArrayList<>(4);
    for (String each :
        List.of(
            closed,
            ascii ? text : partedAtApostrophes(text),
            withoutJoiners(closed),
            ascii ? closed : SpellingNormalizers.letters(withoutUmlauts(text)))) {
      if (!typed.contains(each)) {
        typed.add(each);
        String folded = plain(each);
        if (!plain.contains(folded)) {
          plain.add(folded);
          spellings.add(words(folded));
        }
      }
    }
    return spellings;
  }

  /** The soft and hard signs, alif and ayn of romanized text, which {@code fold} keeps. */
  private static String partedAtApostrophes(String text) {
    String parted = text;
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= 'ʹ' && "ʹʺʻʼʾʿ".indexOf(text.charAt(at)) >= 0) {
        parted = parted.replace(text.charAt(at), ' ');
      }
    }
    return parted;
  }

  /** Without what people leave out of e-mail, U.S., Hebrew abbreviations and 20,000. */
  private static String withoutJoiners(String text) {
    StringBuilder closed = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); at++) {
      if (at == 0 || at + 1 == text.length() || !isJoiner(text, at)) {
        closed.append(text.charAt(at));
      }
    }
    return closed.length() == text.length() ? text : closed.toString();
  }

  private static boolean isJoiner(String text, int at) {
    char sign = text.charAt(at);
    if (sign == ',') {
      return isDigit(text, at - 1)
          && isDigit(text, at + 1)
          && isDigit(text, at + 2)
          && isDigit(text, at + 3)
          && !isDigit(text, at + 4);
    }
    if (Character.getType(sign) != Character.DASH_PUNCTUATION && ".\"·׳״".indexOf(sign) < 0) {
      return false;
    }
    int before = Character.getType(text.charAt(at - 1));
    boolean isMark =
        before == Character.NON_SPACING_MARK
            || before == Character.ENCLOSING_MARK
            || before == Character.COMBINING_SPACING_MARK;
    return (isMark || Character.isLetter(text.charAt(at - 1)))
        && Character.isLetter(text.codePointAt(at + 1));
  }

  static boolean isDigit(String text, int at) {
    return at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9';
  }

  /**
   * The start of the first word between spaces that may have more spellings than {@code fold}'s.
   */
  static int nextToSpell(byte[] utf8, int from, int to) {
    for (int at = from; at < to; at++) {
      if (!SUSPECT[utf8[at] & 0xFF]) {
        continue;
      }
      boolean inner = at > from && at + 1 < to;
      boolean plain =
          switch (utf8[at]) {
            case '&', '\'', '`', '[', ']' -> false;
            case '-', '.', '"' -> !(inner && utf8[at - 1] >= 'A' && utf8[at + 1] >= 'A');
            case ',' -> !(inner && ByteScan.isDigit(utf8[at + 1]));
            default -> utf8[at] >= 0;
          };
      if (!plain) {
        int start = at;
        while (start > from && utf8[start - 1] != ' ') {
          start--;
        }
        return start;
      }
    }
    return to;
  }

  /** Whether a word is of a script in which spaces do not tell where words end. */
  static boolean isUnspaced(String word) {
    return isUnspaced(word.codePointAt(0));
  }

  /** After {@code fold}, and in plain letters. */
  static String plain(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    ByteWriter out = new ByteWriter(utf8.length + 2 * Long.BYTES);
    Fold.fold(utf8, 0, utf8.length, out);
    String folded = new String(out.array(), 0, out.size(), StandardCharsets.UTF_8);
    if (isAscii(folded)) {
      return folded;
    }
    StringBuilder plain = new StringBuilder();
    for (int c : SpellingNormalizers.letters(Scripts.unify(folded)).codePoints().toArray()) {
      if (c >= 0x80 && UScript.getScript(c) == UScript.LATIN) {
        plain.append(Ascii.of(c));
      } else {
        plain.appendCodePoint(c);
      }
    }
    return plain.toString();
  }

  private static String withoutUmlauts(String text) {
    String composed = Normalizer2.getNFCInstance().normalize(text);
    StringBuilder out = new StringBuilder(composed.length());
    for (int at = 0; at < composed.length(); at++) {
      switch (composed.charAt(at)) {
        case 'ä', 'Ä' -> out.append("ae");
        case 'ü', 'Ü' -> out.append("ue");
        case 'å', 'Å' -> out.append("aa");
        case 'ö', 'Ö', 'ø', 'Ø' -> out.append("oe");
        case 'ə', 'Ə', 'ǝ', 'Ǝ' -> out.append('a');
        default -> out.append(composed.charAt(at));
      }
    }
    return out.toString();
  }

  private static List<String> words(String plain) {
    List<String> words = new ArrayList<>();
    for (int start = 0, end = 0; start < plain.length(); start = end) {
      if (plain.charAt(start) == ' ') {
        end++;
        continue;
      }
      boolean unspaced = isUnspaced(plain.codePointAt(start));
      while (end < plain.length()
          && plain.charAt(end) != ' '
          && isUnspaced(plain.codePointAt(end)) == unspaced) {
        end = plain.offsetByCodePoints(end, 1);
      }
      words.add(plain.substring(start, end));
    }
    return words;
  }

  private static boolean isUnspaced(int c) {
    return c >= 0x80
        && switch (UScript.getScript(c)) {
          case UScript.HAN,
              UScript.HIRAGANA,
              UScript.KATAKANA,
              UScript.HANGUL,
              UScript.BOPOMOFO,
              UScript.YI,
              UScript.THAI,
              UScript.LAO,
              UScript.KHMER,
              UScript.MYANMAR,
              UScript.TIBETAN,
              UScript.TAI_LE,
              UScript.NEW_TAI_LUE,
              UScript.LANNA,
              UScript.TAI_VIET,
              UScript.JAVANESE,
              UScript.BALINESE ->
              true;
          default -> c == LONG_VOWEL;
        };
  }

  private static boolean isAscii(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= 0x80) {
        return false;
      }
    }
    return true;
  }
}

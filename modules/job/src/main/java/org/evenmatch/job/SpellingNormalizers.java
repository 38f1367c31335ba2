package org.evenmatch.job;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Normalizers that respell single characters, or cut a value at its punctuation. */
final class SpellingNormalizers {
  /** From here on, signs such as ㈱ stand for words of Chinese or Japanese. */
  private static final int FIRST_CJK_SIGN = 0x2E80;

  private static final int LAST_CJK_SIGN = 0x33FF;

  private static final byte[] SAME = {};

  /** By character, what {@link #letters} writes for it. Threads fill it alike. */
  private static final AtomicReferenceArray<byte @Nullable []> SPELLINGS =
      new AtomicReferenceArray<>(Character.MAX_VALUE + 1);

  private SpellingNormalizers() {}

  /** Spells out letters that fold leaves alone, and drops what it would make a space or letters. */
  static Normalizer letters() {
    return new SparseNormalizer(SpellingNormalizers::nextSign, SpellingNormalizers::letters);
  }

  /** The same for one text. */
  static String letters(String text) {
    StringBuilder out = new StringBuilder(text.length());
    for (int at = 0, c; at < text.length(); at += Character.charCount(c)) {
      c = text.codePointAt(at);
      String plain = plain(c);
      if (plain == null) {
        out.appendCodePoint(c);
      } else {
        out.append(plain);
      }
    }
    return out.toString();
  }

  /** Spells out the signs that belong to a word, as in C++, C# and B♭. */
  static Normalizer signs() {
    return new SparseNormalizer(
        SpellingNormalizers::nextWordSign,
        Normalizer.ofText(SpellingNormalizers::signs).unless(SpellingNormalizers::keepUnsigned));
  }

  /** Keeps a value in which {@link #nextWordSign} finds only parts of letters, as in Hebrew. */
  private static boolean keepUnsigned(byte[] utf8, int from, int to, FieldBuilder results) {
    for (int at = nextWordSign(utf8, from, to); at < to; at = nextWordSign(utf8, at + 1, to)) {
      if (utf8[at] >= 0 || utf8[at - 1] == (byte) 0xE2) {
        return false;
      }
    }
    results.add(utf8, from, to - from);
    return true;
  }

  /** The next byte that is not ASCII, or one of {@code & ' [ \ ] ^ _ `}. */
  private static int nextSign(byte[] utf8, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, at);
      long marks =
          (word & ByteScan.TOP_BITS)
              | ByteScan.within(word, '&', '\'')
              | ByteScan.within(word, '[', '`');
      if (marks != 0) {
        return ByteScan.first(marks, at, to);
      }
    }
    return to;
  }

  /** The next + or #, or the byte 0x99, which ♯ and ♭ have in the middle. */
  private static int nextWordSign(byte[] utf8, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, at);
      long marks =
          ByteScan.equal(word, '+')
              | ByteScan.equal(word, '#')
              | ByteScan.equal(word ^ ByteScan.TOP_BITS, (char) 0x19);
      if (marks != 0) {
        return ByteScan.first(marks, at, to);
      }
    }
    return to;
  }

  @SuppressWarnings("ReferenceEquality") // SAME is a marker.
  private static void letters(byte[] utf8, int offset, int length, FieldBuilder results) {
    ByteWriter out = results.bytes();
    int end = offset + length;
    int run = offset;
    for (int at = nextSign(utf8, offset, end); at < end; ) {
      int width = Prefix.length(utf8, at, end - at, 1);
      byte[] plain = plain(utf8, at, width);
      if (plain != SAME) {
        out.write(utf8, run, at - run);
        out.write(plain);
        run = at + width;
      }
      at = nextSign(utf8, at + width, end);
    }
    results.add(utf8, run, end - run);
  }

  private static int codePoint(byte[] utf8, int at, int width) {
    int c = width == 1 ? utf8[at] & 0x7F : utf8[at] & (0x7F >>> width);
    for (int i = 1; i < width; i++) {
      c = (c << 6) | (utf8[at + i] & 0x3F);
    }
    return c;
  }

  /** One character's spelling, or {@link #SAME}. */
  private static byte[] plain(byte[] utf8, int at, int width) {
    int c = codePoint(utf8, at, width);
    boolean isKept = c >= 0 && c < SPELLINGS.length();
    byte[] spelling = isKept ? SPELLINGS.getAcquire(c) : null;
    if (spelling == null) {
      String plain = plain(c);
      spelling = plain == null ? SAME : plain.getBytes(StandardCharsets.UTF_8);
      if (isKept) {
        SPELLINGS.setRelease(c, spelling);
      }
    }
    return spelling;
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

  static String signs(String text) {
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

  static void squeeze(byte[] utf8, int offset, int length, FieldBuilder results) {
    int size = results.bytes().size();
    byte[] target = results.bytes().room(length + Long.BYTES);
    for (int at = offset, end = offset + length; at < end; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, at);
      long kept = ByteScan.inside(at, end) & ~ByteScan.equal(word, ' ');
      ByteWriter.setLong(target, size, ByteScan.only(word, kept));
      size += Long.bitCount(kept);
    }
    results.bytes().truncate(size);
    results.endValue();
  }

  /** Drops each e after a, o or u, so that "Kueste" equals the folded "Küste". */
  static Normalizer umlauts() {
    return new SparseNormalizer(SpellingNormalizers::nextUmlaut, SpellingNormalizers::umlauts);
  }

  private static int nextUmlaut(byte[] utf8, int from, int to) {
    for (int at = from + 1; at < to; at += Long.BYTES) {
      long last = ByteReader.paddedLongAt(utf8, at - 1);
      long marks =
          ByteScan.equal(ByteReader.paddedLongAt(utf8, at), 'e')
              & (ByteScan.equal(last, 'a') | ByteScan.equal(last, 'o') | ByteScan.equal(last, 'u'));
      if (marks != 0) {
        return ByteScan.first(marks, at, to);
      }
    }
    return to;
  }

  private static void umlauts(byte[] utf8, int offset, int length, FieldBuilder results) {
    for (int run = offset, end = offset + length; run < end; ) {
      int umlaut = nextUmlaut(utf8, run, end);
      results.bytes().writeValue(utf8, run, umlaut - run);
      run = umlaut;
      while (run < end && utf8[run] == 'e') {
        run++;
      }
    }
    results.endValue();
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
    for (int at = offset + comma(utf8, offset, length), end = offset + length; at < end; ) {
      int width = Prefix.length(utf8, at, end - at, 1);
      if (isInitial(codePoint(utf8, at, width))) {
        results.add(utf8, offset, at + width - offset);
        return;
      }
      at += width;
    }
  }

  /** A letter, or the stand-in for an undecodable one. The mark in "ʻAli" is none. */
  private static boolean isInitial(int c) {
    return c == 0xFFFD
        || (Character.isLetter(c) && Character.getType(c) != Character.MODIFIER_LETTER);
  }

  private static int comma(byte[] utf8, int offset, int length) {
    return ByteScan.find(utf8, offset, offset + length, ',', ',') - offset;
  }

  private static boolean isNobody(byte[] utf8, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      int c = utf8[at] | ' ';
      if (c >= 'a' && c <= 'z' && "anonymous unknown".indexOf(c) < 0) {
        return false;
      }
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

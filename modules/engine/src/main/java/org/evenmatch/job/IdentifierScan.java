package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Takes the numbers that are bare digits, as most are, and leaves the rest to {@link Identifiers}.
 */
final class IdentifierScan {
  private static final int MOST_OCLC_DIGITS = 12;
  private static final int SERIAL_DIGITS = 6;
  private static final byte[] BOOKLAND = "978".getBytes(StandardCharsets.UTF_8);

  private IdentifierScan() {}

  static Normalizer oclc() {
    return Normalizer.ofText(Identifiers::oclc).unless(IdentifierScan::oclc);
  }

  static Normalizer lccn() {
    return Normalizer.ofText(Identifiers::lccn).unless(IdentifierScan::lccn);
  }

  static Normalizer isbn() {
    return Normalizer.ofTexts(Identifiers::isbns).unless(IdentifierScan::isbn);
  }

  private static boolean oclc(byte[] utf8, int from, int to, FieldBuilder results) {
    int start = afterZeros(utf8, from, to);
    if (to - start > MOST_OCLC_DIGITS || !isDigits(utf8, start, to)) {
      return false;
    }
    results.add(utf8, start, to - start);
    return true;
  }

  /** Up to three letters, any spaces, and a year of two or four digits with its serial number. */
  private static boolean lccn(byte[] utf8, int from, int to, FieldBuilder results) {
    int letters = from;
    while (letters < Math.min(to, from + 3) && utf8[letters] >= 'a' && utf8[letters] <= 'z') {
      letters++;
    }
    int start = letters;
    while (start < to && utf8[start] == ' ') {
      start++;
    }
    int year = to - start - SERIAL_DIGITS;
    if ((year != 2 && year != 4)
        || !isDigits(utf8, start, to)
        || afterZeros(utf8, start + year, to) == to) {
      return false;
    }
    results.bytes().writeValue(utf8, from, letters - from);
    results.add(utf8, start, to - start);
    return true;
  }

  /** Ten or thirteen characters, with the right check digit. */
  private static boolean isbn(byte[] utf8, int from, int to, FieldBuilder results) {
    boolean isLong = to - from == 13 && Arrays.equals(utf8, from, from + 3, BOOKLAND, 0, 3);
    int start = to - 10;
    if ((!isLong && start != from) || !isDigits(utf8, start, to - 1)) {
      return false;
    }
    // A placeholder has one digit throughout, or 123456789.
    int step = utf8[start + 1] - utf8[start];
    boolean isRegular = true;
    int sum11 = 0;
    int sum10 = 9 + 3 * 7 + 8;
    for (int i = 0; i < 9; i++) {
      int digit = utf8[start + i] - '0';
      isRegular &= utf8[start + i] == utf8[start] + i * step;
      sum11 += (i + 1) * digit;
      sum10 += (i % 2 == 0 ? 3 : 1) * digit;
    }
    int check = '0' + (10 - sum10 % 10) % 10;
    if (isRegular || utf8[to - 1] != (isLong ? check : "0123456789X".charAt(sum11 % 11))) {
      return false;
    }
    results.bytes().write(BOOKLAND);
    results.bytes().writeValue(utf8, start, 9);
    results.bytes().writeByte(check);
    results.endValue();
    return true;
  }

  private static int afterZeros(byte[] utf8, int from, int to) {
    int at = from;
    while (at < to && utf8[at] == '0') {
      at++;
    }
    return at;
  }

  private static boolean isDigits(byte[] utf8, int from, int to) {
    return ByteScan.digitsEnd(utf8, from, to) == to;
  }
}

package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Takes the numbers that are written plainly, as most are, and leaves the rest to {@link
 * Identifiers}.
 */
final class IdentifierScan {
  private static final int MOST_OCLC_DIGITS = 12;
  private static final int SERIAL_DIGITS = 6;
  private static final byte[] BOOKLAND = "97".getBytes(StandardCharsets.UTF_8);

  private final byte[] digits = new byte[13];

  private IdentifierScan() {}

  static Normalizer oclc() {
    return Normalizer.ofText(Identifiers::oclc).unless(IdentifierScan::oclc);
  }

  static Normalizer lccn() {
    return Normalizer.ofText(Identifiers::lccn).unless(IdentifierScan::lccn);
  }

  static Normalizer isbn() {
    return Normalizer.ofTexts(Identifiers::isbns).unless(new IdentifierScan()::isbn);
  }

  /** Digits, which may follow "ocm", "ocn" or "on". */
  private static boolean oclc(byte[] utf8, int from, int to, FieldBuilder results) {
    int prefix = 0;
    if (to - from > 3 && utf8[from] == 'o') {
      boolean isOlder = utf8[from + 1] == 'c' && (utf8[from + 2] == 'm' || utf8[from + 2] == 'n');
      prefix = isOlder ? 3 : utf8[from + 1] == 'n' ? 2 : 0;
    }
    int start = afterZeros(utf8, from + prefix, to);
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

  /** Ten or thirteen characters with the right check digit, any hyphens, and then no digits. */
  private boolean isbn(byte[] utf8, int from, int to, FieldBuilder results) {
    int count = 0;
    int at = from;
    for (;
        at < to && count < digits.length && (ByteScan.isDigit(utf8[at]) || utf8[at] == 'X');
        at++) {
      digits[count++] = utf8[at];
      at += at + 2 < to && utf8[at + 1] == '-' ? 1 : 0;
    }
    boolean isLong = count == 13 && Arrays.equals(digits, 0, 2, BOOKLAND, 0, 2);
    int third = isLong ? digits[2] - '0' : 8;
    isLong &= third == 8 || third == 9;
    int start = count - 10;
    if ((!isLong && start != 0) || !isDigits(digits, start, count - 1) || !isRemark(utf8, at, to)) {
      return false;
    }
    // A placeholder has one digit throughout, or 123456789.
    int step = digits[start + 1] - digits[start];
    boolean isRegular = true;
    int sum11 = 0;
    int sum10 = 9 + 3 * 7 + third;
    for (int i = 0; i < 9; i++) {
      int digit = digits[start + i] - '0';
      isRegular &= digits[start + i] == digits[start] + i * step;
      sum11 += (i + 1) * digit;
      sum10 += (i % 2 == 0 ? 3 : 1) * digit;
    }
    int check = '0' + (10 - sum10 % 10) % 10;
    if (isRegular || digits[count - 1] != (isLong ? check : "0123456789X".charAt(sum11 % 11))) {
      return false;
    }
    results.bytes().write(BOOKLAND);
    results.bytes().writeByte('0' + third);
    results.bytes().writeValue(digits, start, 9);
    results.bytes().writeByte(check);
    results.endValue();
    return true;
  }

  /** Whether there is nothing, or ASCII without digits that starts as " (pbk.)" and " :" do. */
  private static boolean isRemark(byte[] utf8, int from, int to) {
    int first = from + 1 < to && utf8[from] == ' ' ? from + 1 : from;
    boolean isRemark = first == to || utf8[first] == '(' || utf8[first] == ':';
    for (int at = first; at < to; at++) {
      isRemark &= utf8[at] >= 0 && !ByteScan.isDigit(utf8[at]);
    }
    return isRemark;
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

package org.evenmatch.format.chunk;

import org.evenmatch.base.ByteReader;

/** Checks bytes as the JDK's decoder would, without decoding them. */
public final class Utf8Check {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8Check() {}

  public static boolean isValid(byte[] bytes, int start, int end) {
    for (int at = start; at < end; ) {
      if (at <= bytes.length - Long.BYTES) {
        long high = ByteReader.longAt(bytes, at) & HIGH_BITS;
        if (high == 0) {
          at += Long.BYTES;
          continue;
        }
        at += Long.numberOfTrailingZeros(high) >>> 3;
      }
      at = at >= end || bytes[at] >= 0 ? at + 1 : afterCharacter(bytes, at, end);
      if (at < 0) {
        return false;
      }
    }
    return true;
  }

  public static boolean isAscii(byte[] bytes, int start, int end) {
    int allBits = 0;
    for (int at = start; at < end; at++) {
      allBits |= bytes[at];
    }
    return allBits >= 0;
  }

  /** The end of a character of several bytes, or -1. */
  private static int afterCharacter(byte[] bytes, int at, int end) {
    int lead = bytes[at] & 0xFF;
    int length = lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
    if (lead < 0xC2 || lead > 0xF4 || length > end - at) {
      return -1;
    }
    // The second byte rules out overlong forms, surrogates, and what lies beyond Unicode.
    int second = bytes[at + 1] & 0xFF;
    int least = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int most = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    boolean valid = second >= least && second <= most;
    for (int i = 2; i < length; i++) {
      valid &= (bytes[at + i] & 0xC0) == 0x80;
    }
    return valid ? at + length : -1;
  }
}

package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/** Fixed words, each with a number above 0, to be looked up by their UTF-8 bytes. */
final class WordList {
  /** Most slots are empty, so that most words are turned away without being compared. */
  private static final int SLOTS = 4096;

  private final byte[][] words = new byte[SLOTS][];
  private final byte[] numbers = new byte[SLOTS];

  /** For each first byte, a bit for each length that a word has. */
  private final long[] lengths = new long[256];

  /** The words of each list, between spaces, count from 1. */
  WordList(String... lists) {
    for (String list : lists) {
      byte[][] listed =
          Stream.of(list.split(" ", -1))
              .map(word -> word.getBytes(StandardCharsets.UTF_8))
              .toArray(byte[][]::new);
      for (int i = 0; i < listed.length; i++) {
        int slot = slot(listed[i], 0, listed[i].length);
        words[slot] = listed[i];
        lengths[listed[i][0] & 0xFF] |= 1L << listed[i].length;
        numbers[slot] = (byte) Math.min(i + 1, Byte.MAX_VALUE);
      }
    }
  }

  /** The word's number, or 0. */
  int find(byte[] text, int from, int length) {
    return length == 0 || (lengths[text[from] & 0xFF] >>> length & 1) == 0
        ? 0
        : numbers[slot(text, from, length)];
  }

  private int slot(byte[] text, int from, int length) {
    int hash =
        text[from]
            + (text[from + length / 2] << 8)
            + (text[from + length - 1] << 16)
            + (length << 24);
    int slot = (hash * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(SLOTS - 1);
    while (numbers[slot] != 0
        && !Arrays.equals(words[slot], 0, words[slot].length, text, from, from + length)) {
      slot = (slot + 1) % SLOTS;
    }
    return slot;
  }
}

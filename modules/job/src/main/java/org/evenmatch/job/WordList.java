package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.evenmatch.base.ByteReader;

/** Fixed words, each with a number above 0, to be looked up by their UTF-8 bytes. */
final class WordList {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A key holds this many of a word's bytes, and its length. */
  private static final int KEY_BYTES = 7;

  private final Map<String, Integer> listed;

  /** A bit for each hash, of which few are set, so that most other words take no branch. */
  private final long[] filter;

  private final int shift;
  private final long[] keys;
  private final byte[][] words;
  private final byte[] numbers;

  /** The words of each list, between spaces, count from 1. */
  WordList(String... lists) {
    this(numbered(lists));
  }

  WordList(Map<String, Integer> listed) {
    this.listed = listed;
    int slots = 4 * Integer.highestOneBit(listed.size() + 8);
    shift = Long.numberOfLeadingZeros((long) Long.SIZE * slots - 1);
    filter = new long[slots];
    keys = new long[slots];
    words = new byte[slots][];
    numbers = new byte[slots];
    listed.forEach(
        (text, number) -> {
          byte[] word = text.getBytes(StandardCharsets.UTF_8);
          long key = key(word, 0, word.length);
          int hash = hash(key);
          filter[hash >>> 6] |= 1L << hash;
          int slot = slot(key, word, 0, word.length);
          keys[slot] = key;
          words[slot] = word;
          numbers[slot] = (byte) Math.min(number, Byte.MAX_VALUE);
        });
  }

  /** The words of all these lists, whose numbers mean nothing there. */
  static WordList union(WordList... lists) {
    Map<String, Integer> all = new HashMap<>();
    Arrays.stream(lists).forEach(list -> all.putAll(list.listed));
    return new WordList(all);
  }

  private static Map<String, Integer> numbered(String... lists) {
    Map<String, Integer> numbered = new HashMap<>();
    for (String list : lists) {
      String[] words = list.split(" ", -1);
      for (int i = 0; i < words.length; i++) {
        numbered.put(words[i], i + 1);
      }
    }
    return numbered;
  }

  /** The word's number, or 0. */
  int find(byte[] text, int from, int length) {
    long key = key(text, from, length);
    return passes(key) ? numbers[slot(key, text, from, length)] : 0;
  }

  /** True for each listed word, and for about one in two hundred others. */
  boolean mayHold(byte[] text, int from, int length) {
    return passes(key(text, from, length));
  }

  /**
   * The first of some words that it {@link #mayHold}, or else {@code count}. Word i runs from
   * {@code starts[i]} up to the space before {@code starts[i + 1]}.
   */
  int next(byte[] text, int[] starts, int from, int count) {
    int word = from;
    while (word < count && !passes(key(text, starts[word], starts[word + 1] - starts[word] - 1))) {
      word++;
    }
    return word;
  }

  private static long key(byte[] text, int from, int length) {
    long start = ByteReader.paddedLongAt(text, from) & ~(-1L << (8 * Math.min(length, KEY_BYTES)));
    return (start << 8) | Math.min(length, 0xFF);
  }

  private int hash(long key) {
    return (int) ((key * MULTIPLIER) >>> shift);
  }

  private boolean passes(long key) {
    int hash = hash(key);
    return ((filter[hash >>> 6] >>> hash) & 1) != 0;
  }

  private int slot(long key, byte[] text, int from, int length) {
    int slot = hash(key) >>> 6;
    while (numbers[slot] != 0
        && (keys[slot] != key || (length > KEY_BYTES && !holds(slot, text, from, length)))) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }

  private boolean holds(int slot, byte[] text, int from, int length) {
    return Arrays.equals(words[slot], 0, words[slot].length, text, from, from + length);
  }
}

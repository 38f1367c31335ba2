package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Text;
import org.evenmatch.score.kernel.Utf8;

/**
 * The set of words of each value of a list. At first its words are only hashed, which settles most
 * pairs. They get exact numbers when a pair needs those.
 *
 * <p>A set's <i>signature</i> has a bit for each word, which other words may share. Each bit that
 * only one of two signatures has thus stands for at least one word that the other set lacks.
 */
final class WordSets extends Summaries {
  // A list's numbers: the bits of all its signatures, those of any, and its highest count of words.
  static final int ALL = 0;
  static final int ANY = 1;
  static final int LARGEST = 2;

  /** The sets of a list's values are numbered from this one on. */
  static final int FIRST_SET = 3;

  /** Where a long list's filter starts, and its number of longs. */
  private static final int FILTER = 4;

  private static final int FILTER_SIZE = 5;

  /** A list with more words fills its signature. Its <i>filter</i> is a wider one. */
  private static final int MANY_WORDS = 32;

  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final Vocabulary vocabulary = new Vocabulary();

  /** The words of set s, repeats included, have the hashes from {@code starts[s]} on. */
  private int[] starts = new int[1];

  private int[] hashes = IntArrays.EMPTY_ARRAY;

  /** Where each of those words starts and ends in its text. */
  private int[] bounds = IntArrays.EMPTY_ARRAY;

  /** From the same start on, the distinct numbers of a numbered set. */
  private int[] words = IntArrays.EMPTY_ARRAY;

  /** How many those are, or 0 before the set is numbered. */
  private int[] sizes = IntArrays.EMPTY_ARRAY;

  private long[] signatures = LongArrays.EMPTY_ARRAY;
  private int sets;
  private long[] filters = LongArrays.EMPTY_ARRAY;
  private int filtersSize;

  /** For each word, one of the sets that have it, plus one. */
  private int[] marks = IntArrays.EMPTY_ARRAY;

  /** The set whose words all have its mark. */
  private int marked = -1;

  WordSets(Lists lists) {
    super(lists, 6);
  }

  @Override
  void summarize(int list, int at) {
    Waits.checkInterrupt();
    table[at + FIRST_SET] = sets;
    int[] values = lists.starts(list);
    long all = -1;
    long any = 0;
    int largest = 0;
    for (int value = lists.first(list); value < lists.end(list); value++) {
      int set = split(lists.bytes(list), values[value], values[value + 1]);
      all &= signatures[set];
      any |= signatures[set];
      largest = Math.max(largest, count(set));
    }
    table[at + ALL] = all;
    table[at + ANY] = any;
    table[at + LARGEST] = largest;
    makeFilter(at);
  }

  private void makeFilter(int at) {
    int from = starts[(int) table[at + FIRST_SET]];
    int count = starts[sets] - from;
    int size = count > MANY_WORDS ? Integer.highestOneBit(count / 2) : 0;
    table[at + FILTER] = filtersSize;
    table[at + FILTER_SIZE] = size;
    if (size > 0) {
      filters = LongArrays.grow(filters, filtersSize + size);
      Arrays.fill(filters, filtersSize, filtersSize + size, 0);
      for (int i = from; i < from + count; i++) {
        filters[filtersSize + ((hashes[i] >> 12) & (size - 1))] |= filterBits(hashes[i]);
      }
      filtersSize += size;
    }
  }

  /**
   * False if the list whose numbers are {@code at} surely lacks more than so many words of a set.
   */
  boolean mayLackOnly(int most, int set, int at) {
    int size = (int) table[at + FILTER_SIZE];
    int first = (int) table[at + FILTER];
    long lacking = 0;
    for (int i = starts[set]; size > 0 && i < starts[set + 1]; i++) {
      if ((filterBits(hashes[i]) & ~filters[first + ((hashes[i] >> 12) & (size - 1))]) != 0) {
        // A repeated word must count once.
        lacking |= 1L << hashes[i];
        if (Long.bitCount(lacking) > most) {
          return false;
        }
      }
    }
    return true;
  }

  private static long filterBits(int hash) {
    return 1L << hash | 1L << (hash >> 6);
  }

  @Override
  void clear() {
    Arrays.fill(marks, 0, Math.min(marks.length, vocabulary.size()), 0);
    vocabulary.clear();
    sets = 0;
    filtersSize = 0;
    marked = -1;
  }

  /** A set's words with their repeats, which is no less than its {@link #size}. */
  int count(int set) {
    return starts[set + 1] - starts[set];
  }

  long signature(int set) {
    return signatures[set];
  }

  /** Numbers the words of one of a list's sets, and returns how many distinct ones it has. */
  int size(int list, int set) {
    if (sizes[set] == 0) {
      sizes[set] = number(lists.bytes(list), set);
    }
    return sizes[set];
  }

  /** The number of words that two sets share. Both must have told their {@link #size}. */
  int shared(int one, int other) {
    if (marked != one) {
      marked = one;
      for (int at = starts[one]; at < starts[one] + sizes[one]; at++) {
        marks[words[at]] = one + 1;
      }
    }
    int shared = 0;
    for (int at = starts[other]; at < starts[other] + sizes[other]; at++) {
      shared += ((marks[words[at]] ^ (one + 1)) - 1) >>> 31;
    }
    return shared;
  }

  private int split(byte[] text, int from, int to) {
    int set = sets++;
    starts = IntArrays.grow(starts, sets + 1);
    sizes = IntArrays.grow(sizes, sets);
    signatures = LongArrays.grow(signatures, sets);
    starts[sets] = starts[set];
    sizes[set] = 0;
    signatures[set] = 0;
    int start = from;
    for (int chunk = from; chunk < to; chunk += Long.BYTES) {
      long eight = ByteReader.paddedLongAt(text, chunk);
      // A space starts with a byte below 33, or with a lead byte.
      long low = ~((eight | HIGH_BITS) - 0x2121212121212121L) & ~eight;
      long found = (low | (eight & eight << 1)) & HIGH_BITS;
      for (found &= -1L >>> Math.max(0, 64 - 8L * (to - chunk)); found != 0; found &= found - 1) {
        int at = chunk + (Long.numberOfTrailingZeros(found) >> 3);
        if (text[at] == ' ' || Text.isSpace(Utf8.codePointAt(text, at))) {
          add(set, text, start, at);
          start = at + Utf8.width(text[at]);
        }
      }
    }
    add(set, text, start, to);
    return set;
  }

  private void add(int set, byte[] text, int from, int to) {
    if (from == to) {
      return;
    }
    int word = starts[sets]++;
    if (word == hashes.length) {
      hashes = IntArrays.grow(hashes, word + 1);
      bounds = Arrays.copyOf(bounds, 2 * hashes.length);
    }
    long sum = ByteReader.wordAt(text, from, to);
    for (int end = to; end > from + Long.BYTES; end -= Long.BYTES) {
      sum = Long.rotateLeft(sum * MULTIPLIER, 29) + ByteReader.longAt(text, end - Long.BYTES);
    }
    int hash = (int) ((HashCommon.mix(sum) * MULTIPLIER) >>> Integer.SIZE);
    hashes[word] = hash;
    bounds[2 * word] = from;
    bounds[2 * word + 1] = to;
    signatures[set] |= 1L << hash;
  }

  private int number(byte[] text, int set) {
    marked = set;
    words = IntArrays.grow(words, starts[set + 1]);
    int end = starts[set];
    for (int at = end; at < starts[set + 1]; at++) {
      int word = vocabulary.add(text, bounds[2 * at], bounds[2 * at + 1]);
      marks = IntArrays.grow(marks, word + 1);
      if (marks[word] != set + 1) {
        marks[word] = set + 1;
        words[end++] = word;
      }
    }
    return end - starts[set];
  }
}

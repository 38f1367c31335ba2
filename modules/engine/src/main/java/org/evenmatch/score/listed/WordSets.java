package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Text;
import org.evenmatch.score.kernel.Utf8;

/**
 * The set of words of each value of a list, as the words' numbers. A set's <i>signature</i> has a
 * bit for each word, which other words may share. Each bit that only one of two signatures has thus
 * stands for at least one word that the other set lacks.
 */
final class WordSets extends Summaries {
  // A list's numbers: the bits of all its signatures, those of any, and its largest set's size.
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

  private static final long HIGH_BITS = 0x8080808080808080L;

  private final Vocabulary vocabulary = new Vocabulary();

  /** Set s has the words {@code words[starts[s]]} up to {@code words[starts[s + 1]]}. */
  private int[] starts = new int[1];

  private int[] words = IntArrays.EMPTY_ARRAY;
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
      largest = Math.max(largest, size(set));
    }
    table[at + ALL] = all;
    table[at + ANY] = any;
    table[at + LARGEST] = largest;
    makeFilter(at);
  }

  private void makeFilter(int at) {
    int from = starts[(int) table[at + FIRST_SET]];
    int count = starts[sets] - from;
    int size = count > MANY_WORDS ? Integer.highestOneBit(count / 8) : 0;
    table[at + FILTER] = filtersSize;
    table[at + FILTER_SIZE] = size;
    if (size > 0) {
      filters = LongArrays.grow(filters, filtersSize + size);
      Arrays.fill(filters, filtersSize, filtersSize + size, 0);
      for (int i = from; i < from + count; i++) {
        filters[filtersSize + ((words[i] >> 6) & (size - 1))] |= 1L << words[i];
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
    long room = most;
    for (int i = starts[set]; size > 0 && i < starts[set + 1] && room >= 0; i++) {
      room -= ~filters[first + ((words[i] >> 6) & (size - 1))] >>> words[i] & 1;
    }
    return room >= 0;
  }

  @Override
  void clear() {
    Arrays.fill(marks, 0, Math.min(marks.length, vocabulary.size()), 0);
    vocabulary.clear();
    sets = 0;
    filtersSize = 0;
    marked = -1;
  }

  int size(int set) {
    return starts[set + 1] - starts[set];
  }

  long signature(int set) {
    return signatures[set];
  }

  /** The number of words that two sets share. */
  int shared(int one, int other) {
    if (marked != one) {
      marked = one;
      for (int at = starts[one]; at < starts[one + 1]; at++) {
        marks[words[at]] = one + 1;
      }
    }
    int shared = 0;
    for (int at = starts[other]; at < starts[other + 1]; at++) {
      shared += ((marks[words[at]] ^ (one + 1)) - 1) >>> 31;
    }
    return shared;
  }

  private int split(byte[] text, int from, int to) {
    int set = sets++;
    marked = set;
    starts = IntArrays.grow(starts, sets + 1);
    signatures = LongArrays.grow(signatures, sets);
    starts[sets] = starts[set];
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
    int word = vocabulary.add(text, from, to);
    marks = IntArrays.grow(marks, word + 1);
    if (marks[word] != set + 1) {
      marks[word] = set + 1;
      words = IntArrays.grow(words, starts[sets] + 1);
      // The newest word goes first. It is the likeliest to be lacking elsewhere.
      int end = starts[sets]++;
      words[end] = word;
      int first = words[starts[set]];
      words[end] = Math.min(word, first);
      words[starts[set]] = Math.max(word, first);
      signatures[set] |= 1L << word;
    }
  }
}

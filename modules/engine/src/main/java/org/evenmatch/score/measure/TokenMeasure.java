package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Text;
import org.evenmatch.score.kernel.Utf8;

/** The Jaccard similarity or the overlap of sets of words, counted through an inverted index. */
final class TokenMeasure implements Measure<TokenMeasure.Index> {
  /** The distinct words, each value's words, and each word's values. */
  record Index(Dictionary words, Postings byValue, Postings byWord, int[] sizes) {}

  private final ThresholdLevels thresholds;

  /** Whether shared words are counted against the smaller set instead of the union. */
  private final boolean overlap;

  /** A level needs the shared words to be this part of the smaller size, or else of both. */
  private final float leastShare;

  private final IntArrayList found = new IntArrayList();

  TokenMeasure(ThresholdLevels thresholds, boolean overlap) {
    this.overlap = overlap;
    this.thresholds = thresholds;
    double least = Math.max(0, thresholds.least());
    leastShare = (float) ((overlap ? least : least / (1 + least)) * (1 - 1e-5));
  }

  private int level(int shared, int leftSize, int rightSize) {
    int whole = overlap ? Math.min(leftSize, rightSize) : leftSize + rightSize - shared;
    return thresholds.level(shared == 0 ? 0 : (double) shared / whole);
  }

  /** Leaves the ids of a text's words in {@code found}, repeats included. */
  private void split(byte[] text, int from, int to, WordNumbers words) {
    found.clear();
    int start = from;
    for (int at = nextCandidate(text, from, to); at < to; at = nextCandidate(text, at + 1, to)) {
      if (text[at] == ' '
          || (!Utf8.continues(text[at]) && Text.isSpace(Utf8.codePointAt(text, at)))) {
        if (at > start) {
          found.add(words.of(text, start, at));
        }
        start = at + Utf8.width(text[at]);
      }
    }
    if (to > start) {
      found.add(words.of(text, start, to));
    }
  }

  /** The first byte that is no visible ASCII, or a place at or after {@code to}. */
  private static int nextCandidate(byte[] text, int from, int to) {
    int at = from;
    for (; at < to && at + Long.BYTES <= text.length; at += Long.BYTES) {
      long bytes = ByteReader.longAt(text, at);
      long found = (bytes - 0x2121212121212121L | bytes) & 0x8080808080808080L;
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >> 3);
      }
    }
    while (at < to && text[at] > ' ') {
      at++;
    }
    return at;
  }

  /** Numbers words. It remembers recent short ones as longs, which spares them the dictionary. */
  private static final class WordNumbers {
    final Dictionary words;
    private final long[] keys;
    private final int[] ids;

    WordNumbers(int expected) {
      words = new Dictionary(expected);
      keys = new long[Integer.highestOneBit(Math.clamp(4L * expected, 1, 2048))];
      ids = new int[keys.length];
    }

    int of(byte[] text, int from, int to) {
      int length = to - from;
      if (length >= Long.BYTES || from + Long.BYTES > text.length) {
        return words.add(text, from, to);
      }
      long key = (ByteReader.longAt(text, from) << (-Byte.SIZE * length)) | length;
      int slot = (int) (((key ^ (key >>> 32)) * 0x9E3779B97F4A7C15L) >>> 53) & (keys.length - 1);
      if (keys[slot] != key) {
        keys[slot] = key;
        ids[slot] = words.add(text, from, to);
      }
      return ids[slot];
    }
  }

  @Override
  public Index index(Dictionary values) {
    WordNumbers numbers = new WordNumbers(values.size());
    int[] sizes = new int[values.size()];
    int[] starts = new int[values.size() + 1];
    int[] wordIds = IntArrays.EMPTY_ARRAY;
    int[] lastValues = IntArrays.EMPTY_ARRAY;
    int count = 0;
    for (int value = 0; value < values.size(); starts[++value] = count) {
      Waits.checkInterrupt();
      split(values.bytes(), values.start(value), values.end(value), numbers);
      wordIds = IntArrays.grow(wordIds, count + found.size());
      lastValues = IntArrays.grow(lastValues, numbers.words.size());
      for (int i = 0; i < found.size(); i++) {
        int word = found.getInt(i);
        wordIds[count] = word;
        count += lastValues[word] == value + 1 ? 0 : 1;
        lastValues[word] = value + 1;
      }
      sizes[value] = count - starts[value];
    }
    Postings byValue = new Postings(starts, Arrays.copyOf(wordIds, count));
    return new Index(
        numbers.words, byValue, byValue.invert(sizes.length, numbers.words.size()), sizes);
  }

  @Override
  public long heapBytes(Index index) {
    return index.words.heapBytes()
        + index.byValue.heapBytes()
        + index.byWord.heapBytes()
        + 4L * index.sizes.length;
  }

  @Override
  public void join(Index left, Index right, HitSink hits) {
    if (thresholds.least() >= 1 - 2 * ThresholdLevels.SLACK) {
      joinByRarestWord(left, right, 0, hits);
      joinByRarestWord(right, left, 1, (part, whole, level) -> hits.add(whole, part, level));
    } else {
      joinByCounting(left, right, hits);
    }
  }

  /** The id in {@code to} of each word of {@code from}, or -1. */
  private static int[] translate(Index from, Index to) {
    int[] ids = new int[from.words.size()];
    Arrays.setAll(ids, word -> to.words.find(from.words, word));
    return ids;
  }

  /**
   * Reports each part with the wholes that have all its words, and at least {@code surplus} more.
   * Such a whole has the part's rarest word, so no other is looked at.
   */
  private void joinByRarestWord(Index parts, Index wholes, int surplus, HitSink hits) {
    int[] wholeWords = translate(parts, wholes);
    int[] lastPart = new int[wholes.words.size()];
    Arrays.fill(lastPart, -1);
    int[] starts = wholes.byWord.starts();
    for (int part = 0; part < parts.sizes.length; part++) {
      Waits.checkInterrupt();
      int rarest = -1;
      for (int i = parts.byValue.starts()[part]; i < parts.byValue.starts()[part + 1]; i++) {
        int word = wholeWords[parts.byValue.members()[i]];
        if (word < 0) {
          rarest = -1;
          break;
        }
        lastPart[word] = part;
        if (rarest < 0 || starts[word + 1] - starts[word] < starts[rarest + 1] - starts[rarest]) {
          rarest = word;
        }
      }
      if (rarest < 0) {
        continue;
      }
      int size = parts.sizes[part];
      for (int i = starts[rarest]; i < starts[rarest + 1]; i++) {
        int whole = wholes.byWord.members()[i];
        if (wholes.sizes[whole] >= size + surplus
            && countMarked(wholes.byValue, whole, lastPart, part) == size) {
          hits.add(part, whole, level(size, size, wholes.sizes[whole]));
        }
      }
    }
  }

  private static int countMarked(Postings byValue, int value, int[] marks, int mark) {
    int count = 0;
    for (int i = byValue.starts()[value]; i < byValue.starts()[value + 1]; i++) {
      count += marks[byValue.members()[i]] == mark ? 1 : 0;
    }
    return count;
  }

  private void joinByCounting(Index left, Index right, HitSink hits) {
    int[] rightWords = translate(left, right);
    int[] shared = new int[right.sizes.length];
    int[] starts = left.byValue.starts();
    for (int value = 0; value < left.sizes.length; value++) {
      Waits.checkInterrupt();
      Arrays.fill(shared, 0);
      for (int i = starts[value]; i < starts[value + 1]; i++) {
        int word = rightWords[left.byValue.members()[i]];
        if (word >= 0) {
          count(right.byWord, word, shared);
        }
      }
      report(value, left.sizes[value], shared, right.sizes, hits);
    }
  }

  private static void count(Postings byWord, int word, int[] shared) {
    int[] values = byWord.members();
    for (int i = byWord.starts()[word]; i < byWord.starts()[word + 1]; i++) {
      shared[values[i]]++;
    }
  }

  private void report(int value, int size, int[] shared, int[] sizes, HitSink hits) {
    for (int other = 0; other < shared.length; other++) {
      int base = overlap ? Math.min(size, sizes[other]) : size + sizes[other];
      if (shared[other] >= leastShare * base) {
        hits.add(value, other, level(shared[other], size, sizes[other]));
      }
    }
  }

  @Override
  public double cost(double length) {
    return 2 + length / 50;
  }
}

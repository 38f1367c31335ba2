package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Text;
import org.evenmatch.score.kernel.Utf8;
import org.jspecify.annotations.Nullable;

/** The Jaccard similarity or the overlap of sets of words, counted through an inverted index. */
final class TokenMeasure implements Measure<TokenMeasure.Index> {
  /** The distinct words, and each value's words. */
  record Index(WordTable words, Postings byValue, int[] sizes, Supplier<Inverted> inverted) {}

  /**
   * What only this measure's own joins need, which are the rare way to join words.
   *
   * @param byWord each word's values
   * @param filter has each word's hash
   * @param rarest the hash of each value's rarest word
   */
  record Inverted(Postings byWord, HashFilter filter, int[] rarest) {
    static Inverted of(WordTable words, Postings byValue, int values) {
      Postings byWord = byValue.invert(values, words.size());
      HashFilter filter = new HashFilter(words.size());
      for (int word = 0; word < words.size(); word++) {
        filter.add(words.hash(word));
      }
      int[] rarest = new int[values];
      for (int value = 0; value < values; value++) {
        int fewest = Integer.MAX_VALUE;
        for (int i = byValue.starts()[value]; i < byValue.starts()[value + 1] && fewest > 1; i++) {
          int word = byValue.members()[i];
          if (byWord.count(word) < fewest) {
            fewest = byWord.count(word);
            rarest[value] = words.hash(word);
          }
        }
      }
      return new Inverted(byWord, filter, rarest);
    }
  }

  private static final int BYTES_PER_WORD = 8;

  private final ThresholdLevels thresholds;

  /** Whether shared words are counted against the smaller set instead of the union. */
  private final boolean overlap;

  /** A level needs the shared words to be this part of the smaller size, or else of both. */
  private final float leastShare;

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

  /**
   * Splits the values of one text. Several readings of one thing often differ only in their first
   * word, so it remembers the last <i>tail</i>: the text after a first word, and its words.
   */
  private static final class Splitter {
    private final byte[] text;
    private final WordTable words;
    private int tailStart;
    private int tailEnd;

    /** A first word, and then the tail's words. */
    final IntArrayList found = IntArrayList.of(0);

    Splitter(byte[] text, WordTable words) {
      this.text = text;
      this.words = words;
    }

    /**
     * Returns the number of a value's words, repeats included, with which {@link #found} starts.
     */
    int split(int from, int to) {
      int start = from;
      int end = nextSpace(text, start, to);
      while (end == start && start < to) {
        start += Utf8.width(text[start]);
        end = nextSpace(text, start, to);
      }
      if (start >= to) {
        return 0;
      }
      found.set(0, words.add(start, end));
      if (end == to) {
        return 1;
      }
      if (!Arrays.equals(text, end, to, text, tailStart, tailEnd)) {
        splitTail(end, to);
      }
      return found.size();
    }

    private void splitTail(int from, int to) {
      tailStart = from;
      tailEnd = to;
      found.size(1);
      for (int end = from; end < to; ) {
        int start = end + Utf8.width(text[end]);
        end = nextSpace(text, start, to);
        if (end > start) {
          found.add(words.add(start, end));
        }
      }
    }
  }

  /** Where the first space starts, or else {@code to}. */
  static int nextSpace(byte[] text, int from, int to) {
    int at = nextCandidate(text, from, to);
    while (at < to
        && text[at] != ' '
        && (Utf8.continues(text[at]) || !Text.isSpace(Utf8.codePointAt(text, at)))) {
      at = nextCandidate(text, at + 1, to);
    }
    return Math.min(at, to);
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

  @Override
  public Index index(Dictionary values) {
    WordTable words =
        new WordTable(values.bytes(), values.size() + Math.min(3 * values.size(), 2048));
    Splitter splitter = new Splitter(values.bytes(), words);
    int[] sizes = new int[values.size()];
    int[] starts = new int[values.size() + 1];
    int[] wordIds = new int[values.start(values.size()) / BYTES_PER_WORD];
    int[] lastValues = IntArrays.EMPTY_ARRAY;
    int count = 0;
    for (int value = 0; value < values.size(); starts[++value] = count) {
      Waits.checkInterrupt();
      int found = splitter.split(values.start(value), values.end(value));
      wordIds = IntArrays.grow(wordIds, count + found);
      lastValues = IntArrays.grow(lastValues, words.size());
      for (int i = 0; i < found; i++) {
        int word = splitter.found.getInt(i);
        wordIds[count] = word;
        count += lastValues[word] == value + 1 ? 0 : 1;
        lastValues[word] = value + 1;
      }
      sizes[value] = count - starts[value];
    }
    words.trim();
    Postings byValue = new Postings(starts, Arrays.copyOf(wordIds, count));
    // Threads that race make equal ones.
    AtomicReference<@Nullable Inverted> made = new AtomicReference<>();
    return new Index(
        words,
        byValue,
        sizes,
        () -> {
          Inverted inverted = made.get();
          if (inverted == null) {
            inverted = Inverted.of(words, byValue, sizes.length);
            made.set(inverted);
          }
          return inverted;
        });
  }

  @Override
  public long heapBytes(Index index) {
    return index.words.heapBytes()
        + 2 * index.byValue.heapBytes()
        + 8L * (index.words.size() + index.sizes.length);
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
    for (int word = 0; word < ids.length; word++) {
      ids[word] = to.words.find(from.words, word);
    }
    return ids;
  }

  /**
   * Reports each part with the wholes that have all its words, and at least {@code surplus} more.
   * Such a whole has the part's rarest word, so no other is looked at.
   */
  private void joinByRarestWord(Index parts, Index wholes, int surplus, HitSink hits) {
    int[] hashes = parts.inverted.get().rarest;
    Inverted inverted = wholes.inverted.get();
    int[] marks = new int[wholes.words.size()];
    for (int part = 0; part < hashes.length; part++) {
      if (inverted.filter.mayHave(hashes[part])) {
        Waits.checkInterrupt();
        int rarest = mark(parts, part, wholes, marks);
        if (rarest >= 0) {
          int size = parts.sizes[part];
          for (int i = inverted.byWord.starts()[rarest];
              i < inverted.byWord.starts()[rarest + 1];
              i++) {
            int whole = inverted.byWord.members()[i];
            if (wholes.sizes[whole] >= size + surplus
                && countMarked(wholes.byValue, whole, marks, part + 1) == size) {
              hits.add(part, whole, level(size, size, wholes.sizes[whole]));
            }
          }
        }
      }
    }
  }

  /**
   * Marks the wholes' words that a part has with its number plus one. Returns the rarest of them,
   * or -1 if the part has a word that no whole has.
   */
  private static int mark(Index parts, int part, Index wholes, int[] marks) {
    Postings byWord = wholes.inverted.get().byWord;
    int rarest = -1;
    for (int i = parts.byValue.starts()[part]; i < parts.byValue.starts()[part + 1]; i++) {
      int word = wholes.words.find(parts.words, parts.byValue.members()[i]);
      if (word < 0) {
        return -1;
      }
      marks[word] = part + 1;
      rarest = rarest < 0 || byWord.count(word) < byWord.count(rarest) ? word : rarest;
    }
    return rarest;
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
    Postings byWord = right.inverted.get().byWord;
    int[] shared = new int[right.sizes.length];
    int[] starts = left.byValue.starts();
    for (int value = 0; value < left.sizes.length; value++) {
      Waits.checkInterrupt();
      Arrays.fill(shared, 0);
      for (int i = starts[value]; i < starts[value + 1]; i++) {
        int word = rightWords[left.byValue.members()[i]];
        if (word >= 0) {
          count(byWord, word, shared);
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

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
   * What only this measure's own joins need.
   *
   * @param byWord each word's values
   * @param signatures for each value, a bit for each of its words
   * @param rarest each value's rarest word, or -1 if it has none
   */
  record Inverted(Postings byWord, long[] signatures, int[] rarest) {
    static Inverted of(WordTable words, Postings byValue, int values) {
      Inverted inverted =
          new Inverted(byValue.invert(values, words.size()), new long[values], new int[values]);
      long[] ranks = new long[words.size()];
      for (int word = 0; word < ranks.length; word++) {
        ranks[word] =
            (long) inverted.byWord.count(word) << 37 | (long) word << 6 | words.hash(word) >>> 26;
      }
      for (int value = 0; value < values; value++) {
        inverted.summarize(value, byValue, ranks);
      }
      return inverted;
    }

    /** A word's rank has its count, its number, and in the lowest bits its bit of a signature. */
    private void summarize(int value, Postings byValue, long[] ranks) {
      long signature = 0;
      long lowest = Long.MAX_VALUE;
      for (int i = byValue.starts()[value]; i < byValue.starts()[value + 1]; i++) {
        long rank = ranks[byValue.members()[i]];
        signature |= 1L << rank;
        lowest = Math.min(lowest, rank);
      }
      signatures[value] = signature;
      rarest[value] = signature == 0 ? -1 : (int) (lowest >> 6) & Integer.MAX_VALUE;
    }
  }

  private static final int BYTES_PER_WORD = 4;

  /**
   * If more wholes have a part's rarest word, it pays to look for the word that is rarest there.
   */
  private static final int MANY_WHOLES = 128;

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
        + 4L * index.words.size()
        + 12L * index.sizes.length;
  }

  @Override
  public void join(Index left, Index right, HitSink hits) {
    if (thresholds.least() >= 1 - 2 * ThresholdLevels.SLACK) {
      new Search(left, right, false, hits).run();
      new Search(right, left, true, hits).run();
    } else {
      joinByCounting(left, right, hits);
    }
  }

  /** The id in {@code to} of each word of {@code from}, or -1. */
  static int[] translate(Index from, Index to) {
    int[] ids = new int[from.words.size()];
    for (int word = 0; word < ids.length; word++) {
      ids[word] = to.words.find(from.words, word);
    }
    return ids;
  }

  /**
   * Reports each part with the wholes that have all its words. Such a whole has the part's rarest
   * word, so no other is looked at. Values with the same words are reported only from the left.
   */
  private final class Search {
    private final Index parts;
    private final Index wholes;
    private final Inverted ofParts;
    private final Inverted ofWholes;
    private final boolean partsAreRight;
    private final HitSink hits;

    /** For each of the wholes' words, the last part that was marked as having it, plus one. */
    private final int[] marks;

    private int marked = -1;

    Search(Index parts, Index wholes, boolean partsAreRight, HitSink hits) {
      this.parts = parts;
      this.wholes = wholes;
      this.partsAreRight = partsAreRight;
      this.hits = hits;
      ofParts = parts.inverted.get();
      ofWholes = wholes.inverted.get();
      marks = new int[wholes.words.size()];
    }

    void run() {
      for (int part = 0; part < parts.sizes.length; part++) {
        int rarest = ofParts.rarest[part];
        int word = rarest < 0 ? -1 : wholes.words.find(parts.words, rarest);
        if (word >= 0 && ofWholes.byWord.count(word) > MANY_WHOLES) {
          word = mark(part);
        }
        if (word >= 0) {
          lookAt(word, part);
        }
      }
    }

    private void lookAt(int word, int part) {
      long signature = ofParts.signatures[part];
      long[] signatures = ofWholes.signatures;
      int[] having = ofWholes.byWord.members();
      int at = ofWholes.byWord.starts()[word];
      for (int end = ofWholes.byWord.starts()[word + 1]; at < end; at++) {
        if ((signature & ~signatures[having[at]]) == 0) {
          check(part, having[at]);
        }
      }
    }

    private void check(int part, int whole) {
      int size = parts.sizes[part];
      if (wholes.sizes[whole] >= size + (partsAreRight ? 1 : 0)
          && countShared(part, whole) == size) {
        hits.add(
            partsAreRight ? whole : part,
            partsAreRight ? part : whole,
            level(size, size, wholes.sizes[whole]));
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private int countShared(int part, int whole) {
      if (parts == wholes && part == whole) {
        return parts.sizes[part];
      }
      if (marked != part) {
        mark(part);
      }
      int count = 0;
      for (int i = wholes.byValue.starts()[whole]; i < wholes.byValue.starts()[whole + 1]; i++) {
        count += marks[wholes.byValue.members()[i]] == part + 1 ? 1 : 0;
      }
      return count;
    }

    /** Returns the part's word that fewest wholes have, or -1 if it has one that none has. */
    private int mark(int part) {
      Waits.checkInterrupt();
      marked = part;
      Postings byWord = ofWholes.byWord;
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

package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/** A value's words, split at spaces, and the words of its result. It works on UTF-8 in place. */
final class Words {
  private ByteWriter out = new ByteWriter(0);
  private int outStart;
  private byte[] text = new byte[0];

  /** Word i runs from {@code starts[i]} up to the space before {@code starts[i + 1]}. */
  private int[] starts = new int[32];

  private int count;

  /** A normalizer whose result is the words that {@code rewrite} keeps and adds. */
  static Normalizer normalizer(Consumer<Words> rewrite) {
    Words words = new Words();
    return (utf8, offset, length, results) -> {
      words.rewrite(utf8, offset, length, rewrite, results.bytes());
      results.endValue();
    };
  }

  /**
   * A normalizer whose result is what {@code rewrite} keeps of the words in which a search finds a
   * byte. No other words are split: it sees the word before, the word, and all the rest as one.
   */
  static Normalizer ofFound(SparseNormalizer.Search search, ObjIntConsumer<Words> rewrite) {
    Words words = new Words();
    return (utf8, offset, length, results) -> {
      words.begin(results.bytes());
      int to = offset + length;
      for (int at = search.next(utf8, offset, to); at < to; ) {
        int word = words.splitAround(utf8, offset, at, to);
        rewrite.accept(words, word);
        at = search.next(utf8, words.starts[word + 1], to);
      }
      words.end();
      results.endValue();
    };
  }

  /** The words that {@code rewrite} makes of a text. */
  static Words of(String text, Consumer<Words> rewrite) {
    Words words = new Words();
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    words.become(utf8, utf8.length, rewrite);
    return words;
  }

  /** Becomes the words that {@code rewrite} makes of the first bytes of a text. */
  void become(byte[] utf8, int length, Consumer<Words> rewrite) {
    out.truncate(0);
    rewrite(utf8, 0, length, rewrite, out);
    split(out.array(), 0, out.size());
  }

  private void rewrite(
      byte[] utf8, int offset, int length, Consumer<Words> rewrite, ByteWriter result) {
    split(utf8, offset, offset + length);
    begin(result);
    rewrite.accept(this);
    end();
  }

  private void begin(ByteWriter result) {
    out = result;
    outStart = out.size();
  }

  private void end() {
    out.truncate(Math.max(outStart, out.size() - 1));
  }

  /** Returns the number of the word that has the byte {@code at}. */
  private int splitAround(byte[] utf8, int from, int at, int to) {
    int start = wordStart(utf8, from, at);
    int end = ByteScan.find(utf8, at, to, ' ', ' ');
    int word = start > from ? 1 : 0;
    starts[0] = wordStart(utf8, from, start - word);
    starts[word] = start;
    starts[word + 1] = end + 1;
    starts[word + 2] = to + 1;
    count = end < to ? word + 2 : word + 1;
    text = utf8;
    return word;
  }

  private static int wordStart(byte[] utf8, int from, int inside) {
    int at = inside;
    while (at > from && utf8[at - 1] != ' ') {
      at--;
    }
    return at;
  }

  private void split(byte[] utf8, int from, int to) {
    if (starts.length < to - from + 2) {
      starts = Arrays.copyOf(starts, 2 * (to - from + 2));
    }
    int[] found = starts;
    found[0] = from;
    int next = 1;
    for (int block = from; block < to; block += Long.SIZE) {
      for (long spaces = ByteScan.spaces(utf8, block, to); spaces != 0; spaces &= spaces - 1) {
        found[next++] = block + 1 + Long.numberOfTrailingZeros(spaces);
      }
    }
    found[next] = to + 1;
    count = next;
    text = utf8;
  }

  int count() {
    return count;
  }

  /** In bytes. */
  int length(int word) {
    return starts[word + 1] - starts[word] - 1;
  }

  int byteAt(int word, int index) {
    return text[starts[word] + index] & 0xFF;
  }

  boolean isDigit(int word, int index) {
    return index >= 0
        && index < length(word)
        && byteAt(word, index) >= '0'
        && byteAt(word, index) <= '9';
  }

  /** Where the digits end that start at one of the word's bytes. */
  int digitsEnd(int word, int start) {
    int from = starts[word] + start;
    return ByteScan.digitsEnd(text, from, Math.max(from, starts[word + 1] - 1)) - starts[word];
  }

  /** The bytes in the word's first code points. */
  int prefixLength(int word, int codePoints) {
    return codePoints < Long.BYTES && startsInAscii(word)
        ? Math.min(length(word), codePoints)
        : Prefix.length(text, starts[word], length(word), codePoints);
  }

  /** Whether the eight bytes from the word's start on are ASCII. */
  boolean startsInAscii(int word) {
    return (ByteReader.paddedLongAt(text, starts[word]) & ByteScan.TOP_BITS) == 0;
  }

  /** The word's number in the list, or 0 if it is not there or there is no such word. */
  int find(int word, WordList list) {
    return word < 0 || word >= count ? 0 : list.find(text, starts[word], length(word));
  }

  boolean isIn(int word, WordList list) {
    return find(word, list) > 0;
  }

  /** The first word from this one on that {@link #mayBeIn} the list, or else {@link #count}. */
  int next(int from, WordList list) {
    return list.next(text, starts, from, count);
  }

  /** False for most words that are not in the list. */
  boolean mayBeIn(int word, WordList list) {
    return list.mayHold(text, starts[word], length(word));
  }

  /** Like {@link #find}, for the word from one of its bytes on. */
  int findEnding(int word, int from, WordList list) {
    return list.find(text, starts[word] + from, length(word) - from);
  }

  /** A hash of six bits, which is the same for equal words. */
  int shortHash(int word) {
    long start = ByteReader.paddedLongAt(text, starts[word]);
    long kept = start & ~(-1L << (8 * Math.min(length(word), Long.BYTES - 1)));
    return (int) ((kept * 0x9E3779B97F4A7C15L) >>> 58);
  }

  boolean areEqual(int word, int other) {
    return length(word) == length(other)
        && Arrays.equals(
            text, starts[word], starts[word + 1] - 1, text, starts[other], starts[other + 1] - 1);
  }

  String text(int word) {
    return new String(text, starts[word], length(word), StandardCharsets.UTF_8);
  }

  void keep(int word) {
    keep(word, 0, length(word));
  }

  void keep(int word, int from, int to) {
    out.writeValue(text, starts[word] + from, to - from);
    out.writeByte(' ');
  }

  /** Keeps up to seven bytes from the word's start, with no branch. */
  void keepShort(int word, int length) {
    long kept = ByteReader.paddedLongAt(text, starts[word]) & ~(-1L << (8 * length));
    int size = out.size();
    out.writeLong(kept | ((long) ' ' << (8 * length)));
    out.truncate(size + length + 1);
  }

  /** Lets the next word follow the last without a space. */
  void runOn() {
    out.truncate(out.size() - 1);
  }

  /** Keeps the words from one up to another. */
  void keepAll(int from, int to) {
    if (from < to) {
      keep(from, 0, starts[to] - starts[from] - 1);
    }
  }

  void add(String word) {
    out.write(word.getBytes(StandardCharsets.UTF_8));
    out.writeByte(' ');
  }

  boolean keptAny() {
    return out.size() > outStart;
  }
}

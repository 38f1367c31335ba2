package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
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
    out = result;
    outStart = out.size();
    rewrite.accept(this);
    out.truncate(Math.max(outStart, out.size() - 1));
  }

  private void split(byte[] utf8, int from, int to) {
    if (starts.length < to - from + 5) {
      starts = Arrays.copyOf(starts, 2 * (to - from + 5));
    }
    int[] found = starts;
    found[0] = from;
    int next = 1;
    for (int at = from; at < to; at += Long.BYTES) {
      long spaces = ByteScan.equal(ByteReader.wordAt(utf8, at, to), ' ');
      // Three take no branch, and eight bytes seldom have more.
      int end = next + Long.bitCount(spaces);
      do {
        found[next] = at + 1 + (Long.numberOfTrailingZeros(spaces) >>> 3);
        spaces &= spaces - 1;
        found[next + 1] = at + 1 + (Long.numberOfTrailingZeros(spaces) >>> 3);
        spaces &= spaces - 1;
        found[next + 2] = at + 1 + (Long.numberOfTrailingZeros(spaces) >>> 3);
        spaces &= spaces - 1;
        next += 3;
      } while (spaces != 0);
      next = end;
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
    int at = starts[word] + start;
    int end = starts[word + 1] - 1;
    while (at < end && ByteScan.isDigit(text[at])) {
      at++;
    }
    return at - starts[word];
  }

  /** The bytes in the word's first code points. */
  int prefixLength(int word, int codePoints) {
    return Prefix.length(text, starts[word], length(word), codePoints);
  }

  /** The word's number in the list, or 0 if it is not there or there is no such word. */
  int find(int word, WordList list) {
    return word < 0 || word >= count ? 0 : list.find(text, starts[word], length(word));
  }

  boolean isIn(int word, WordList list) {
    return find(word, list) > 0;
  }

  /** False for most words that are not in the list. */
  boolean mayBeIn(int word, WordList list) {
    return list.mayHold(text, starts[word], length(word));
  }

  /** Like {@link #find}, for the word from one of its bytes on. */
  int findEnding(int word, int from, WordList list) {
    return list.find(text, starts[word] + from, length(word) - from);
  }

  /** The first word from this one on that has a digit, or else {@link #count}. */
  int nextWithDigit(int from) {
    int digit = ByteScan.find(text, starts[from], starts[count] - 1, '0', '9');
    if (digit == starts[count] - 1) {
      return count;
    }
    int word = from;
    while (starts[word + 1] <= digit) {
      word++;
    }
    return word;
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

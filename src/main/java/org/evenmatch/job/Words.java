package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.evenmatch.base.ByteWriter;

/** A value's words, split at spaces, and the words of its result. It works on UTF-8 in place. */
final class Words {
  private final ByteWriter out = new ByteWriter();
  private byte[] text = new byte[0];

  /** Word i runs from {@code starts[i]} up to the space before {@code starts[i + 1]}. */
  private int[] starts = new int[32];

  private int count;

  private Words() {}

  /** A normalizer whose result is the words that {@code rewrite} keeps and adds. */
  static Normalizer normalizer(Consumer<Words> rewrite) {
    Words words = new Words();
    return (utf8, offset, length, results) -> {
      words.split(utf8, offset, offset + length);
      rewrite.accept(words);
      results.add(words.out.array(), 0, Math.max(0, words.out.size() - 1));
    };
  }

  private void split(byte[] utf8, int from, int to) {
    if (starts.length < to - from + 3) {
      starts = Arrays.copyOf(starts, 2 * (to - from + 3));
    }
    int[] found = starts;
    found[0] = from;
    int next = 1;
    for (int at = from; at < to; at++) {
      found[next] = at + 1;
      next += (((utf8[at] & 0xFF) ^ ' ') - 1) >>> 31;
    }
    found[next] = to + 1;
    count = next;
    text = utf8;
    out.truncate(0);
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

  String text(int word) {
    return new String(text, starts[word], length(word), StandardCharsets.UTF_8);
  }

  void keep(int word) {
    keep(word, 0, length(word));
  }

  void keep(int word, int from, int to) {
    out.write(text, starts[word] + from, to - from);
    out.writeByte(' ');
  }

  /** Keeps this word and all after it. */
  void keepFrom(int word) {
    keep(word, 0, starts[count] - starts[word] - 1);
  }

  void add(String word) {
    out.write(word.getBytes(StandardCharsets.UTF_8));
    out.writeByte(' ');
  }

  boolean keptAny() {
    return out.size() > 0;
  }
}

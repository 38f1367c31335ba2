package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/** A value's words, split at spaces, and the words of its result. It works on UTF-8 in place. */
final class Words {
  private static final long SPACES = 0x2020202020202020L;
  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

  private ByteWriter out = new ByteWriter(0);
  private int outStart;
  private byte[] text = new byte[0];

  /** Word i runs from {@code starts[i]} up to the space before {@code starts[i + 1]}. */
  private int[] starts = new int[32];

  private int count;

  private Words() {}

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
    ByteWriter result = new ByteWriter();
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    words.rewrite(utf8, 0, utf8.length, rewrite, result);
    words.split(result.array(), 0, result.size());
    return words;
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
    if (starts.length < to - from + 3) {
      starts = Arrays.copyOf(starts, 2 * (to - from + 3));
    }
    int[] found = starts;
    found[0] = from;
    int next = 1;
    for (int at = from; at < to; at += Long.BYTES) {
      long others = ByteReader.wordAt(utf8, at, to) ^ SPACES;
      long spaces = ~(((others & LOW_BITS) + LOW_BITS) | others | LOW_BITS);
      // Two take no branch, and eight bytes seldom have more.
      int end = next + Long.bitCount(spaces);
      do {
        found[next] = at + 1 + (Long.numberOfTrailingZeros(spaces) >>> 3);
        spaces &= spaces - 1;
        found[next + 1] = at + 1 + (Long.numberOfTrailingZeros(spaces) >>> 3);
        spaces &= spaces - 1;
        next += 2;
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
    out.writeValue(text, starts[word] + from, to - from);
    out.writeByte(' ');
  }

  /** Lets the next word follow the last without a space. */
  void runOn() {
    out.truncate(out.size() - 1);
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
    return out.size() > outStart;
  }
}

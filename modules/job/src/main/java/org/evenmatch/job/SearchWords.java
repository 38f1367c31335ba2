package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * The words by which a field's values are found: those of all their {@link Spellings}, and any
 * {@link StandardNumber}. It serves one thread.
 */
public final class SearchWords {
  /** Rises whenever some value would give other words, unless one of the normalizers does. */
  private static final int REVISION = 5;

  private static final List<String> NORMALIZERS =
      List.of("fold", "letters", "scripts", "isbn", "issn", "oclc", "lccn", "doi");

  /** Takes what a value has, some of it more than once. */
  public interface Listener {
    /** The bytes are only lent. */
    void word(byte[] utf8, int offset, int length);

    /** Text of a script without spaces, closed up. Any part of it counts as a word. */
    void run(String text);
  }

  private final @Nullable StandardNumber kind;
  private final ByteWriter folded = new ByteWriter();

  /** The stretches that have been spelled, if each is to be spelled only once. */
  private @Nullable Set<String> spelled;

  /** A null field stands for the records' ids. */
  public SearchWords(@Nullable String field) {
    kind = field == null ? null : StandardNumber.ofField(field).orElse(null);
  }

  /** The same for a listener that wants the words of all values together. */
  public static SearchWords ofAll(@Nullable String field) {
    SearchWords words = new SearchWords(field);
    words.spelled = new HashSet<>();
    return words;
  }

  /** An index that was made under another revision lacks some words. */
  public static String revision() {
    return Stream.concat(Stream.of(REVISION), NORMALIZERS.stream().map(Revisions::current))
        .map(String::valueOf)
        .collect(Collectors.joining("."));
  }

  /** A number as a word that no text gives. */
  static String wordOf(String number) {
    return "#" + number;
  }

  /** Gives what the values from {@code first} up to {@code end} have. */
  public void read(Column column, int first, int end, Listener listener) {
    for (int value = first; value < end; value++) {
      readWords(column.bytes(), column.start(value), column.start(value + 1), listener);
      if (kind != null) {
        kind.in(column.text(value)).forEach(number -> give(wordOf(number), listener));
      }
    }
  }

  /** Spelling is slow, so it gets only the stretches of words that need it. */
  private void readWords(byte[] utf8, int from, int to, Listener listener) {
    for (int at = from; at < to; ) {
      int start = Spellings.nextToSpell(utf8, at, to);
      readPlain(utf8, at, start, listener);
      at = start;
      while (at < to && Spellings.nextToSpell(utf8, at, wordEnd(utf8, at, to)) == at) {
        at = wordEnd(utf8, at, to);
      }
      if (at > start) {
        String text = new String(utf8, start, at - start, StandardCharsets.UTF_8);
        if (spelled == null || spelled.add(text)) {
          Spellings.of(text).forEach(words -> give(words, listener));
        }
      }
    }
  }

  /** The place after the next space. */
  private static int wordEnd(byte[] utf8, int from, int to) {
    return Math.min(to, ByteScan.find(utf8, from, to, ' ', ' ') + 1);
  }

  private void readPlain(byte[] text, int from, int to, Listener listener) {
    folded.truncate(0);
    Fold.fold(text, from, to, folded);
    byte[] utf8 = folded.array();
    for (int start = 0, end = 0; start < folded.size(); start = ++end) {
      while (end < folded.size() && utf8[end] != ' ') {
        end++;
      }
      listener.word(utf8, start, end - start);
    }
  }

  /** Libraries space Chinese, Japanese and Korean by different rules, so a run ignores spaces. */
  private static void give(List<String> words, Listener listener) {
    for (int start = 0, end = 0; start < words.size(); start = end) {
      while (end < words.size() && Spellings.isUnspaced(words.get(end))) {
        end++;
      }
      if (end == start) {
        give(words.get(end++), listener);
      } else {
        listener.run(String.join("", words.subList(start, end)));
      }
    }
  }

  private static void give(String word, Listener listener) {
    byte[] utf8 = word.getBytes(StandardCharsets.UTF_8);
    listener.word(utf8, 0, utf8.length);
  }
}

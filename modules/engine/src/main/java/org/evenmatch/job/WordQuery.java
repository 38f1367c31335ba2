package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;

/** Finds the rows that have all words of a text, after {@code fold}. It serves one thread. */
public final class WordQuery {
  private final List<byte[]> words;
  private final ByteWriter folded = new ByteWriter();

  /** Refuses a text without words. */
  public WordQuery(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    Fold.fold(utf8, 0, utf8.length, folded);
    if (folded.size() == 0) {
      throw Failure.badInput("'" + text + "' has no word to search for");
    }
    words =
        Arrays.stream(new String(folded.toArray(), StandardCharsets.UTF_8).split(" ", -1))
            .distinct()
            .map(word -> word.getBytes(StandardCharsets.UTF_8))
            .toList();
  }

  /** Takes a folded word, whose bytes are only lent. */
  public interface WordConsumer {
    void accept(byte[] utf8, int offset, int length);
  }

  /** It changes whenever some text would give other words, or another ISBN. */
  public static String revision() {
    return Revisions.current("fold") + "." + Revisions.current("isbn");
  }

  /** Gives every word by which a row of the column can be found. */
  public static void forEachWord(Column column, WordConsumer words) {
    ByteWriter text = new ByteWriter();
    for (int value = 0; value < column.values(); value++) {
      text.truncate(0);
      Fold.fold(column.bytes(), column.start(value), column.start(value + 1), text);
      byte[] utf8 = text.array();
      for (int start = 0, end = 0; start < text.size(); start = ++end) {
        while (end < text.size() && utf8[end] != ' ') {
          end++;
        }
        words.accept(utf8, start, end - start);
      }
    }
  }

  /** The words may lie in different values of a list. */
  public boolean matches(Column column, int row) {
    folded.truncate(0);
    for (int value = column.rowStarts()[row]; value < column.rowStarts()[row + 1]; value++) {
      Fold.fold(column.bytes(), column.start(value), column.start(value + 1), folded);
      folded.writeByte(' ');
    }
    for (byte[] word : words) {
      if (!has(word)) {
        return false;
      }
    }
    return true;
  }

  private boolean has(byte[] word) {
    byte[] text = folded.array();
    for (int at = 0; at + word.length < folded.size(); at++) {
      if (text[at] == word[0]
          && text[at + word.length] == ' '
          && (at == 0 || text[at - 1] == ' ')
          && Arrays.equals(text, at, at + word.length, word, 0, word.length)) {
        return true;
      }
    }
    return false;
  }
}

package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * What a search asks of the {@link SearchWords} of a field.
 *
 * @param clauses all must hold. One holds if the record has all words of any of its spellings.
 */
public record WordQuery(List<List<List<String>>> clauses) {
  private static final int MOST_CHARACTERS = 10_000;

  /**
   * Asks for each typed word, or in a field of standard numbers also for the text as a number.
   *
   * @param field null for the records' ids
   */
  public static WordQuery of(@Nullable String field, String text) {
    if (text.length() > MOST_CHARACTERS) {
      throw Failure.badInput("a text to search for is limited to 10,000 characters");
    }
    List<List<String>> number =
        Optional.ofNullable(field).flatMap(StandardNumber::ofField).stream()
            .map(kind -> kind.spell(text).stream().map(SearchWords::wordOf).toList())
            .filter(words -> !words.isEmpty())
            .toList();
    List<List<List<String>>> clauses =
        Text.words(text)
            .map(Spellings::of)
            // A sign such as & may be a word of the record, but need not be.
            .filter(spellings -> !spellings.contains(List.<String>of()))
            .distinct()
            .map(spellings -> Stream.concat(number.stream(), spellings.stream()).toList())
            .toList();
    if (clauses.isEmpty()) {
      throw Failure.badInput("'" + text + "' has no word to search for");
    }
    return new WordQuery(clauses);
  }

  /** Asks for an ISBN. Refuses a text that is not one valid ISBN. */
  public static WordQuery ofIsbn(String text) {
    List<String> isbns =
        Identifiers.isbns(text).stream().filter(isbn -> !isbn.isEmpty()).distinct().toList();
    if (isbns.size() != 1) {
      throw Failure.badInput(
          "'"
              + text
              + "' is not one ISBN: an ISBN has 10 or 13 digits, of which the last checks the others");
    }
    return new WordQuery(List.of(List.of(List.of(SearchWords.wordOf(isbns.getFirst())))));
  }

  /** Whether a word is looked for within {@link SearchWords.Listener#run runs}. */
  public static boolean isPartOfRun(String word) {
    return Spellings.isUnspaced(word);
  }

  /**
   * Tells the rows that meet the query. It serves one thread.
   *
   * @param columns of the field and of others like it. The words may lie in any of their values.
   */
  public IntPredicate rowsOf(@Nullable String field, List<Column> columns) {
    IntPredicate spelling = spelling(field, columns);
    DigitFilter filter = DigitFilter.of(field, this);
    if (filter == null) {
      return spelling;
    }
    return row -> {
      for (Column column : columns) {
        if (filter.mayMatch(column, row)) {
          return spelling.test(row);
        }
      }
      return false;
    };
  }

  /** The same, by spelling every row. */
  IntPredicate spelling(@Nullable String field, List<Column> columns) {
    SearchWords words = new SearchWords(field);
    Matcher matcher = new Matcher(clauses);
    return row -> {
      matcher.found.clear();
      for (Column column : columns) {
        words.read(column, column.rowStarts()[row], column.rowStarts()[row + 1], matcher);
      }
      return matcher.isMet();
    };
  }

  /** Notes which of the wanted words a record has. */
  private static final class Matcher implements SearchWords.Listener {
    private final List<String> wanted;
    private final byte[][] bytes;
    private final int[] partsOfRuns;
    private final List<List<int[]>> clauses;
    private final BitSet found = new BitSet();

    Matcher(List<List<List<String>>> query) {
      wanted = query.stream().flatMap(List::stream).flatMap(List::stream).distinct().toList();
      bytes =
          wanted.stream().map(word -> word.getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);
      partsOfRuns =
          IntStream.range(0, wanted.size()).filter(at -> isPartOfRun(wanted.get(at))).toArray();
      clauses = query.stream().map(clause -> clause.stream().map(this::places).toList()).toList();
    }

    private int[] places(List<String> words) {
      return words.stream().mapToInt(wanted::indexOf).toArray();
    }

    @Override
    public void word(byte[] utf8, int offset, int length) {
      for (int at = 0; at < bytes.length; at++) {
        if (bytes[at].length == length
            && Arrays.equals(utf8, offset, offset + length, bytes[at], 0, length)) {
          found.set(at);
        }
      }
    }

    @Override
    public void run(String text) {
      for (int at : partsOfRuns) {
        if (text.contains(wanted.get(at))) {
          found.set(at);
        }
      }
    }

    boolean isMet() {
      return !found.isEmpty()
          && clauses.stream()
              .allMatch(
                  clause ->
                      clause.stream().anyMatch(words -> IntStream.of(words).allMatch(found::get)));
    }
  }
}

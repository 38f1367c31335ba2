package org.evenmatch.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

class SearchWordsTest {
  private static final String RUN = "run ";
  private static final List<String> TEXTS =
      RandomTexts.of(
          "Ab cd E 1 000 0378-5955 ocm012345 85-2 10.5555/x 0306406152 ( ) ' \" . - & [ ] ` _ : ø Ü ʻ ŋ ™"
              + " \u00AD 歷史 の ー ไทย 한 שָׁ ی 𠮷",
          6,
          5000);

  @Test
  void theQuickWayGivesTheWordsOfAllSpellings() {
    for (String text : TEXTS) {
      assertThat(wordsOf("title", List.of(text)).stream().filter(word -> !word.startsWith(RUN)))
          .as(text)
          .hasSameElementsAs(
              Spellings.of(text).stream()
                  .flatMap(List::stream)
                  .filter(word -> !Spellings.isUnspaced(word))
                  .toList());
    }
  }

  @Test
  void aValueIsFoundByItselfAndByEachWordThatFoldGives() {
    for (String text : TEXTS) {
      List<Column> stored = List.of(Column.of(List.of(List.of(text))));
      Stream.concat(Stream.of(text), Stream.of(UnicodeFold.fold(text).split(" ", -1)))
          .filter(typed -> typed.matches("(?s).*[\\p{L}0-9&&[^ʻ]].*"))
          .forEach(
              typed ->
                  assertThat(WordQuery.of("oclc", typed).rowsOf("oclc", stored).test(0))
                      .as("'%s' in '%s'", typed, text)
                      .isTrue());
    }
  }

  @Test
  void anOverlongTextIsRefused() {
    assertThatThrownBy(() -> WordQuery.of("title", "a ".repeat(5001)))
        .hasMessageContaining("limited");
  }

  @Test
  void aRevisionKeepsItsWords() {
    List<String> words =
        Stream.of("title isbn issn oclc lccn doi barcode document_number".split(" ", -1))
            .map(field -> wordsOf(field, TEXTS).toString())
            .toList();

    assertThat(SearchWords.revision() + " " + words.hashCode())
        .as("other words need another revision, or stored indexes miss records")
        .isEqualTo("5.1.1.1.1.1.3.1.2 1917371302");
  }

  private static SortedSet<String> wordsOf(String field, List<String> values) {
    SortedSet<String> words = new TreeSet<>();
    SearchWords.Listener listener =
        new SearchWords.Listener() {
          @Override
          public void word(byte[] utf8, int offset, int length) {
            words.add(new String(utf8, offset, length, UTF_8));
          }

          @Override
          public void run(String text) {
            words.add(RUN + text);
          }
        };
    new SearchWords(field).read(Column.of(List.of(values)), 0, values.size(), listener);
    return words;
  }
}

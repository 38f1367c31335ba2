package org.evenmatch.job;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;

/** The entries of vocabulary.properties, each of which is one or more lists of words. */
final class Lexicon {
  private static final Properties ENTRIES = load();

  private Lexicon() {}

  /** An entry's lists, each with spaces between its words. */
  static List<String> lists(String entry) {
    return List.of(Objects.requireNonNull(ENTRIES.getProperty(entry), entry).split(", ", -1));
  }

  static List<String> words(String entry) {
    return List.of(String.join(" ", lists(entry)).split(" ", -1));
  }

  /** The words of these entries, each numbered by its place in the last list that has it. */
  static WordList wordList(String... entries) {
    List<String> lists = new ArrayList<>();
    for (String entry : entries) {
      lists.addAll(lists(entry));
    }
    return new WordList(lists.toArray(String[]::new));
  }

  /** Maps each word to the first of its list. */
  static Map<String, String> synonyms(String entry) {
    Map<String, String> first = new HashMap<>();
    for (String list : lists(entry)) {
      List<String> names = List.of(list.split(" ", -1));
      names.forEach(name -> first.put(name, names.getFirst()));
    }
    return Map.copyOf(first);
  }

  private static Properties load() {
    try (InputStream in =
        Objects.requireNonNull(Lexicon.class.getResourceAsStream("vocabulary.properties"))) {
      Properties entries = new Properties();
      entries.load(new InputStreamReader(in, StandardCharsets.UTF_8));
      return entries;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

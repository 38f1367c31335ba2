package org.evenmatch.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded made-up text. */
final class BenchmarkWords {
  private static final String CONSONANTS = "bcdfghlmnprstvwsthr";
  private static final String VOWELS = "aeiou";
  private static final List<String> GLUE = List.of("of", "the", "and", "in", "a", "for");

  private final SplittableRandom random;

  BenchmarkWords(long seed) {
    random = new SplittableRandom(seed);
  }

  static String cyrillic(String latin) {
    int[] letters = latin.chars().map(c -> c == ' ' ? c : c - 'a' + 'а').toArray();
    return new String(letters, 0, letters.length);
  }

  String text(int shortest, int longest) {
    int length = random.nextInt(shortest, longest + 1);
    StringBuilder text = new StringBuilder(word());
    while (text.length() < length) {
      text.append(' ').append(oneIn(4) ? GLUE.get(random.nextInt(GLUE.size())) : word());
    }
    return text.substring(0, length);
  }

  /** Drawn from 4,000 ideographs, the first ones far more often. */
  String ideographs(int shortest, int longest) {
    int length = random.nextInt(shortest, longest + 1);
    return new String(
        random.doubles(length).mapToInt(x -> 0x4E00 + (int) Math.pow(4000, x)).toArray(),
        0,
        length);
  }

  String number(int bound) {
    return Integer.toString(random.nextInt(bound));
  }

  String edited(String original, int edits) {
    StringBuilder text = new StringBuilder(original);
    for (int edit = 0; edit < edits; edit++) {
      int at = random.nextInt(text.length());
      text.replace(at, at + random.nextInt(2), oneIn(3) ? "" : pick(CONSONANTS));
    }
    return text.toString();
  }

  boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  List<String> list(Supplier<String> values) {
    return Stream.generate(values).limit(random.nextInt(1, 5)).distinct().toList();
  }

  Supplier<String> few(int count, Supplier<String> values) {
    List<String> chosen = Stream.generate(values).limit(count).toList();
    return () -> chosen.get(random.nextInt(count));
  }

  Supplier<List<String>> gaps(int percent, Supplier<String> values) {
    return () -> random.nextInt(100) < percent ? List.of() : List.of(values.get());
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    for (int syllables = random.nextInt(1, 4); syllables > 0; syllables--) {
      word.append(pick(CONSONANTS)).append(pick(VOWELS)).append(oneIn(3) ? "" : pick("nrsl"));
    }
    return word.toString();
  }

  private String pick(String letters) {
    return String.valueOf(letters.charAt(random.nextInt(letters.length())));
  }
}

package org.evenmatch.job;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evenmatch.record.Text;

/** Seeded texts that are made of given words. */
final class RandomTexts {
  private static final List<String> GAPS = List.of(" ", " ", " ", " ", "", "", ", ", "-", ". ");

  private RandomTexts() {}

  /** Texts of up to so many of the words between spaces. None is blank. */
  static List<String> of(String words, int mostWords, int count) {
    Random random = new Random(words.hashCode());
    String[] choices = words.split(" ", -1);
    return Stream.generate(
            () -> {
              StringBuilder text = new StringBuilder(choices[random.nextInt(choices.length)]);
              for (int left = random.nextInt(mostWords); left > 0; left--) {
                text.append(GAPS.get(random.nextInt(GAPS.size())));
                text.append(choices[random.nextInt(choices.length)]);
              }
              return text.toString();
            })
        .filter(text -> !Text.isBlank(text))
        .limit(count)
        .toList();
  }
}

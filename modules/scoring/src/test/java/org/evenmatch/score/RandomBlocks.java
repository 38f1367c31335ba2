package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** Random models, and rows that are close enough to one another to sit on their thresholds. */
final class RandomBlocks {
  private static final String[] ALPHABETS = {
    "ab",
    "abc ",
    "abcdefghijklmnopqrstuvwxyz   ",
    "абвгдежзик ",
    "日本語の書籍目録\u3000",
    "aé€😀𠀀\u00a0\t"
  };
  private static final int[] LENGTHS = {2, 5, 12, 31, 33, 64, 70, 130, 300};
  private static final double[] THRESHOLDS = {
    0, 0.3, 0.5, 2 / 3.0, 0.7, 0.75, 0.8, 0.88, 0.9, 0.95, 1
  };
  private static final int[] LIMITS = {0, 1, 2, 3, 5, 12, 40, 100, Integer.MAX_VALUE};
  private static final String[] DISTANCES = {"0", "0.1", "1", "2.5", "30", "1e30"};
  private static final String[] ODD_NUMBERS = {
    "-0",
    "007",
    "7",
    "7.0",
    " 7",
    "8\t",
    "\u00a0-1.5\u3000",
    "1 0",
    "- 1",
    "7é",
    "1.",
    ".5",
    "+1",
    "1e1",
    "-",
    "x",
    "1.1",
    "1.0",
    "999999999999999999",
    "1000000000000000000",
    "123456789012345678901234567890.5",
    "123456789012345678901234567891.5"
  };

  private final Random random;

  RandomBlocks(long seed) {
    random = new Random(seed);
  }

  ScoreModel model(int comparisons) {
    List<Comparison> entries = new ArrayList<>();
    for (int c = 0; c < comparisons; c++) {
      boolean numeric = random.nextInt(4) == 0;
      List<Comparison.Level> levels =
          Stream.generate(() -> level(numeric, comparisons)).limit(1 + random.nextInt(4)).toList();
      entries.add(
          new Comparison((numeric ? "number" : "text") + random.nextInt(comparisons), levels, -1));
    }
    return new ScoreModel(0, entries);
  }

  Column[] rows(ScoreModel model, int rows, int maxLength) {
    return model.fields().stream()
        .map(field -> column(rows, field.startsWith("number") ? this::number : texts(maxLength)))
        .toArray(Column[]::new);
  }

  /** One level in four tests another field. */
  private Comparison.Level level(boolean numeric, int fields) {
    String other = (numeric ? "number" : "text") + random.nextInt(fields + 1);
    return new Comparison.Level(
        condition(numeric),
        Math.floor(random.nextDouble() * 80 - 40) / 2,
        random.nextInt(4) == 0 ? other : null);
  }

  private Condition condition(boolean numeric) {
    return switch (numeric && random.nextInt(4) > 0 ? 8 : random.nextInt(8)) {
      case 0 -> new Condition.Exact();
      case 1, 2 -> new Condition.JaroWinkler(THRESHOLDS[random.nextInt(THRESHOLDS.length)]);
      case 3, 4 -> new Condition.Levenshtein(LIMITS[random.nextInt(LIMITS.length)]);
      case 5 -> new Condition.TokenJaccard(THRESHOLDS[random.nextInt(THRESHOLDS.length)]);
      case 6 -> new Condition.TokenOverlap(THRESHOLDS[random.nextInt(THRESHOLDS.length)]);
      case 7 -> new Condition.FirstWords();
      default -> new Condition.Within(new BigDecimal(DISTANCES[random.nextInt(DISTANCES.length)]));
    };
  }

  private Column column(int rows, Supplier<String> values) {
    int most = random.nextInt(3) == 0 ? 3 : 1;
    double missing = random.nextInt(20) == 0 ? 1 : 0.2 * random.nextInt(2);
    return Column.of(
        Stream.generate(
                () ->
                    Stream.generate(values)
                        .limit(random.nextDouble() < missing ? 0 : 1 + random.nextInt(most))
                        .filter(value -> !Text.isBlank(value))
                        .distinct()
                        .toList())
            .limit(rows)
            .toList());
  }

  private String number() {
    return switch (random.nextInt(3)) {
      case 0 -> ODD_NUMBERS[random.nextInt(ODD_NUMBERS.length)];
      case 1 -> BigDecimal.valueOf(random.nextInt(-40, 40), 1).toPlainString();
      default -> Integer.toString(random.nextInt(60));
    };
  }

  /** Edited copies of a few texts, perhaps after a common stem. */
  private Supplier<String> texts(int maxLength) {
    int[] alphabet = ALPHABETS[random.nextInt(ALPHABETS.length)].codePoints().toArray();
    int length = Math.min(maxLength, LENGTHS[random.nextInt(LENGTHS.length)]);
    String stem = text(letters(alphabet, random.nextBoolean() ? 0 : random.nextInt(length + 1)));
    List<IntArrayList> originals =
        Stream.generate(
                () -> letters(alphabet, length - random.nextInt(2) * random.nextInt(length)))
            .limit(1 + random.nextInt(4))
            .toList();
    int edits = 1 + random.nextInt(1 + length / 3);
    return () -> {
      IntArrayList letters = originals.get(random.nextInt(originals.size())).clone();
      for (int edit = random.nextInt(edits + 1); edit > 0; edit--) {
        if (random.nextBoolean() && !letters.isEmpty()) {
          letters.removeInt(random.nextInt(letters.size()));
        } else {
          letters.add(
              random.nextInt(letters.size() + 1), alphabet[random.nextInt(alphabet.length)]);
        }
      }
      return stem + text(letters);
    };
  }

  private IntArrayList letters(int[] alphabet, int length) {
    return IntArrayList.toList(random.ints(length, 0, alphabet.length).map(i -> alphabet[i]));
  }

  private static String text(IntArrayList letters) {
    return new String(letters.elements(), 0, letters.size());
  }
}

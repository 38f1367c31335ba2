package org.evenmatch.score;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;

/** Makes long lists of values that differ little, with equal, short and missing ones among them. */
public final class RandomLists {
  private RandomLists() {}

  /** With every fourth seed, the first third of the rows has only short lists. */
  public static Column column(int seed, int size) {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<String>> rows = new ArrayList<>();
    while (rows.size() < size) {
      boolean isShort = random.nextInt(6) == 0 || (seed % 4 == 3 && rows.size() < size / 3);
      rows.add(
          !rows.isEmpty() && random.nextInt(8) == 0
              ? rows.get(random.nextInt(rows.size()))
              : list(random, isShort ? random.nextInt(3) : random.nextInt(8, 40), 4 << seed % 7));
    }
    return Column.of(rows);
  }

  /** Two such lists have a value within one of the other if their numbers' halves are equal. */
  public static List<String> readings(int number) {
    String tail = " " + "word".repeat(15) + (number % 2 == 0 ? "" : " more");
    return IntStream.range(0, 8).mapToObj(kind -> kind + "." + number / 2 + tail).toList();
  }

  private static List<String> list(SplittableRandom random, int length, int numbers) {
    int number = random.nextInt(numbers);
    String space = List.of(" ", " ", "  ", "\u2003").get(random.nextInt(4));
    String tail =
        random
            .ints(random.nextInt(1, 9), 0, 3 + numbers)
            .mapToObj(word -> space + "lëngthy".repeat(1 + word % 2) + word)
            .collect(Collectors.joining());
    List<String> values = new ArrayList<>();
    while (values.size() < length) {
      String head = "k" + random.nextInt(60) + "." + number;
      values.add(
          switch (random.nextInt(50)) {
            case 0 -> tail;
            case 1 -> head + space;
            default -> head + (values.size() % 2 == 0 ? tail : tail.replace(space, "+"));
          });
    }
    return values.stream().distinct().toList();
  }
}

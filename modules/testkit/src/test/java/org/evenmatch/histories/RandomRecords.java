package org.evenmatch.histories;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Draws the fields that {@link Shape#jobFile} reads, and {@code shelf}, which it does not read. */
final class RandomRecords {
  static final String GIANT = "giant";

  private static final int WORKS = 150;
  private static final List<String> FIELDS =
      List.of("work", "tags", "place", "edition", "name", "note", "shelf");

  private final Shape shape;
  private final Random random;

  RandomRecords(Shape shape, Random random) {
    this.shape = shape;
    this.random = random;
  }

  String anyWork() {
    return "work " + (int) (Math.pow(random.nextDouble(), 1.5) * WORKS);
  }

  Map<String, List<String>> draw(String work) {
    Map<String, List<String>> fields = new LinkedHashMap<>();
    FIELDS.forEach(field -> fields.put(field, values(field, work)));
    return fields;
  }

  /** Draws one field again. */
  Map<String, List<String>> edit(Map<String, List<String>> old) {
    String field = FIELDS.get(random.nextInt(FIELDS.size()));
    Map<String, List<String>> fields = new LinkedHashMap<>(old);
    fields.put(field, values(field, field.equals("work") ? anyWork() : workOf(old)));
    return fields;
  }

  static String workOf(Map<String, List<String>> fields) {
    return String.join("", fields.getOrDefault("work", List.of())).replace("!", "");
  }

  private List<String> values(String field, String work) {
    boolean giant = work.equals(GIANT);
    return switch (field) {
      // Both spellings give one key.
      case "work" -> unless(12, random.nextBoolean() ? work : work + "!");
      case "tags" -> tags(giant);
      case "place" -> unless(15, random.nextInt(giant ? 1 + shape.giant() / 3 : 5));
      case "edition" -> random.nextInt(3) == 0 ? List.of("e" + random.nextInt(2)) : List.of();
      case "name" -> unless(3, "name " + random.nextInt(90));
      case "note" -> List.of(("note " + random.nextInt(4)).repeat(shape.large() ? 60 : 1));
      default -> List.of("shelf " + random.nextInt(1000));
    };
  }

  /** A wide record has over 16 keys, or over 64. Some members of the giant share a second key. */
  private List<String> tags(boolean giant) {
    if (shape.wide() && random.nextInt(12) == 0) {
      return Stream.generate(() -> "t" + random.nextInt(6000))
          .distinct()
          .limit(17 + random.nextInt(70))
          .toList();
    }
    return Stream.generate(
            () ->
                giant && random.nextBoolean()
                    ? "g" + random.nextInt(12)
                    : "t" + random.nextInt(500))
        .distinct()
        .limit(random.nextInt(3))
        .toList();
  }

  /** Missing once in so many draws. */
  private List<String> unless(int oneIn, Object value) {
    return random.nextInt(oneIn) == 0 ? List.of() : List.of(value.toString());
  }
}

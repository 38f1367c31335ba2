package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.train.Training;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Households among duplicates in which each field is often replaced. */
class EngineRelativesTest extends TrainingFixture {
  private static final List<String> FIELDS = List.of("first", "born", "last", "street", "postcode");
  private static final List<Integer> VALUES = List.of(300, 20_000, 500, 5_000, 200);

  /** A household shares the fields from this one on. */
  private static final int SHARED = 2;

  private static final String BY_POSTCODE =
      JOB.replace("[[last], [street], [born]]", "[[postcode]]")
          .replace("  - {field: suburb, levels: *text}\n", "");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void duplicatesWithAnotherForenameDoNotGoWithTheRelatives(int seed) {
    add(null, invent(new Random(seed)));

    Training trained = engine.train(BY_POSTCODE);

    assertThat(trained.levels())
        .filteredOn(level -> level.field().equals("first") && level.level().equals("else"))
        .singleElement()
        .satisfies(level -> assertThat(level.m()).isBetween(0.15, 0.45));
  }

  private static List<Map<String, String>> invent(Random random) {
    List<List<String>> pools =
        VALUES.stream().map(n -> Stream.generate(() -> word(random)).limit(n).toList()).toList();
    List<Map<String, String>> records = new ArrayList<>();
    Map<String, String> person = new HashMap<>();
    for (int number = 0; number < 2000; number++) {
      int drawn = number > 0 && random.nextInt(10) < 3 ? SHARED : FIELDS.size();
      Map<String, String> copy = new HashMap<>(Map.of("id", number + "-1"));
      person.put("id", number + "-0");
      for (int field = 0; field < FIELDS.size(); field++) {
        List<String> pool = pools.get(field);
        if (field < drawn) {
          person.put(FIELDS.get(field), pool.get(random.nextInt(pool.size())));
        }
        copy.put(
            FIELDS.get(field),
            random.nextInt(10) < 3
                ? pool.get(random.nextInt(pool.size()))
                : person.get(FIELDS.get(field)) + "x".repeat(random.nextInt(2)));
      }
      records.add(Map.copyOf(person));
      if (random.nextInt(10) < 6) {
        records.add(copy);
      }
    }
    return records;
  }

  private static String word(Random random) {
    return random.ints(7, 'a', 'w').mapToObj(Character::toString).collect(Collectors.joining());
  }
}

package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The nights of a data set that is published, as a pure function of a seed. Records match if their
 * keys are equal. Each night changes some records, and makes or forgets one override. For three
 * nights in six, a rule keeps different keys apart, so that a move and a join of whole entities
 * differ.
 */
final class PublishedNights {
  private static final int IDS = 120;
  private static final int KEYS = 50;

  /** Override n is about the records 2n and 2n + 1, which are always live. */
  private static final int OVERRIDES = 10;

  /**
   * One more override joins a copy of the records of override 0 with the second of them. Its entity
   * has the first, so it acts as a move while that override parts the two.
   */
  private static final int FORBIDDEN = OVERRIDES;

  private static final String COPY = id(2 * FORBIDDEN);

  /** The records' keys and the overrides that hold, of which {@code decided} is new or has gone. */
  record Night(Map<String, String> keys, Set<Integer> overrides, int decided, boolean ruled) {
    String records() {
      return keys.entrySet().stream()
          .map(record -> record.getKey().substring("s:".length()) + "," + record.getValue())
          .collect(Collectors.joining("\n", "id,key\n", "\n"));
    }

    String jobFile(String dataset) {
      return """
        dataset: %s
        blocking: [[key]]
        threshold: 1
        compare: [{field: key, levels: [{exact: true, weight: 9}], else: -9}]
        %s
        """
          .formatted(dataset, ruled ? "entities: {apart_below: -5}" : "");
    }

    Map<String, Object> decision() {
      return Map.of(
          "action", overrides.contains(decided) ? action(decided) : "forget", "ids", pair(decided));
    }

    /** The first three columns of {@code overrides}. */
    Set<List<String>> decisions() {
      return overrides.stream()
          .map(each -> List.of(action(each), pair(each).getFirst(), pair(each).getLast()))
          .collect(Collectors.toSet());
    }

    /** Each entity's members, in order. */
    Collection<List<String>> entities() {
      Map<String, String> labels = new TreeMap<>(keys);
      for (int override : overrides) {
        List<String> pair = pair(override);
        if (parts(override)) {
          labels.put(pair.getLast(), "parted " + override);
        } else if (tears(override)) {
          pair.forEach(id -> labels.put(id, "moved " + override));
        }
      }
      for (int override : overrides) {
        String first = labels.get(pair(override).getFirst());
        String second = labels.get(pair(override).getLast());
        if (override == FORBIDDEN) {
          labels.put(COPY, second);
        } else if (!parts(override)) {
          labels.replaceAll((_, label) -> label.equals(second) ? first : label);
        }
      }
      return labels.keySet().stream().collect(Collectors.groupingBy(labels::get)).values();
    }

    /** Whether the rule keeps the copies of its two records out of their entity. */
    private boolean tears(int override) {
      return ruled
          && action(override).equals("move")
          && pair(override).stream().map(keys::get).distinct().count() > 1;
    }
  }

  private final SplittableRandom random;
  private final List<Night> nights = new ArrayList<>();

  PublishedNights(long seed) {
    random = new SplittableRandom(seed);
  }

  static String someId(SplittableRandom random) {
    return id(random.nextInt(IDS));
  }

  Night night(int number) {
    while (nights.size() <= number) {
      nights.add(next());
    }
    return nights.get(number);
  }

  private Night next() {
    Night last = nights.isEmpty() ? new Night(Map.of(), Set.of(), 0, false) : nights.getLast();
    Map<String, String> keys = new TreeMap<>(last.keys());
    for (int record = 0; record < IDS; record++) {
      boolean decided = record / 2 < OVERRIDES;
      if (decided && parts(record / 2)) {
        keys.put(id(record), "own" + record / 2);
      } else if (nights.isEmpty() || random.nextInt(5) == 0) {
        keys.put(id(record), "key" + random.nextInt(KEYS));
      } else if (!decided && random.nextInt(20) == 0) {
        keys.remove(id(record));
      }
    }
    keys.put(COPY, "own0");
    Set<Integer> overrides = new TreeSet<>(last.overrides());
    int decided = random.nextInt(OVERRIDES + 1);
    if (!overrides.add(decided)) {
      overrides.remove(decided);
    }
    return new Night(keys, overrides, decided, nights.size() % 6 >= 3);
  }

  private static boolean parts(int override) {
    return override % 2 == 0 && override != FORBIDDEN;
  }

  private static String action(int override) {
    return parts(override) ? "apart" : override % 4 == 3 ? "move" : "together";
  }

  private static List<String> pair(int override) {
    return List.of(id(2 * override), id(override == FORBIDDEN ? 1 : 2 * override + 1));
  }

  private static String id(int record) {
    return "s:r" + record;
  }
}

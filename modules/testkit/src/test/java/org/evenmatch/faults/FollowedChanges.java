package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The changes of a followed data set, as a pure function of a seed. Each source and the overrides
 * have a series of their own. Two states of a source with the same ids have the same records, so a
 * publication's ids tell what it must hold.
 *
 * <p>Records match if they agree in {@code a}, or under every other follow also in {@code b}.
 */
final class FollowedChanges {
  static final List<String> SOURCES = List.of("s0", "s1", "s2");

  /** The name of the series of overrides. */
  static final String DECIDER = "overrides";

  private static final int IDS = 700;
  private static final int KEYS = 1500;

  /** Override n is about the records 2n and 2n + 1 of the first source, which never change. */
  private static final int OVERRIDES = 8;

  /** A record's fields. */
  record Keys(String a, String b) {}

  /** A request below the data set's path, and the source's records after it. */
  record Change(String path, String content, Map<String, Keys> records) {}

  private final long seed;
  private final Map<String, List<Change>> series = new HashMap<>();

  FollowedChanges(long seed) {
    this.seed = seed;
  }

  static String jobFile(String dataset, int follow) {
    return """
      dataset: %s
      blocking: [[a]%s]
      threshold: 1
      compare:
        - {field: a, levels: [{exact: true, weight: 9}], else: 0}
        - {field: b, levels: [{exact: true, weight: 4}], else: 0}
      """
        .formatted(dataset, blocksOnB(follow) ? ", [b]" : "");
  }

  static boolean blocksOnB(int follow) {
    return follow % 4 < 2;
  }

  static String someId(SplittableRandom random) {
    return Catalog.pick(SOURCES, random) + ":r" + random.nextInt(IDS);
  }

  /** One value of {@code a} in 25 is the same, which gives a large block and a large entity. */
  static Keys someKeys(SplittableRandom random) {
    return new Keys(
        "a" + (random.nextInt(25) == 0 ? 0 : random.nextInt(KEYS)), "b" + random.nextInt(4 * KEYS));
  }

  synchronized Change change(String source, int number) {
    List<Change> changes = series.computeIfAbsent(source, _ -> new ArrayList<>());
    while (changes.size() <= number) {
      changes.add(next(source, changes));
    }
    return changes.get(number);
  }

  /** The request that leads to {@code overrides(number)}, from 1 on. */
  String decision(int number) {
    int override = decided(number);
    String action = override % 2 == 0 ? "apart" : "together";
    return History.JSON.writeValueAsString(
        Map.of(
            "action",
            overrides(number).contains(override) ? action : "forget",
            "ids",
            pair(override)));
  }

  /** Each entity's members, in order. */
  Collection<List<String>> entities(Map<String, Keys> records, int decisions, int follow) {
    Set<Integer> overrides = overrides(decisions);
    Set<String> parted =
        overrides.stream()
            .filter(override -> override % 2 == 0)
            .map(override -> pair(override).getLast())
            .collect(Collectors.toSet());
    Map<String, String> parents = new HashMap<>();
    records.forEach(
        (id, keys) -> {
          if (!parted.contains(id)) {
            join(parents, id, keys.a);
            join(parents, id, blocksOnB(follow) ? keys.b : id);
          }
        });
    overrides.stream()
        .filter(override -> override % 2 == 1)
        .forEach(override -> join(parents, pair(override).getFirst(), pair(override).getLast()));
    return records.keySet().stream()
        .sorted()
        .collect(Collectors.groupingBy(id -> root(parents, id)))
        .values();
  }

  static void join(Map<String, String> parents, String one, String other) {
    String from = root(parents, one);
    String to = root(parents, other);
    if (!from.equals(to)) {
      parents.put(from, to);
    }
  }

  static String root(Map<String, String> parents, String start) {
    String at = start;
    while (parents.containsKey(at)) {
      at = parents.get(at);
    }
    return at;
  }

  private Set<Integer> overrides(int decisions) {
    Set<Integer> overrides = new TreeSet<>();
    for (int number = 1; number <= decisions; number++) {
      if (!overrides.add(decided(number))) {
        overrides.remove(decided(number));
      }
    }
    return overrides;
  }

  private int decided(int number) {
    return new SplittableRandom(seed * 1_000_003 + number).nextInt(OVERRIDES);
  }

  private static List<String> pair(int override) {
    return List.of("s0:fixed" + 2 * override, "s0:fixed" + (2 * override + 1));
  }

  private Change next(String source, List<Change> earlier) {
    int number = earlier.size();
    var random = new SplittableRandom((seed * 31 + source.hashCode()) * 1_000_003 + number);
    String load = "batches?format=csv&source=" + source;
    if (number == 0) {
      Map<String, Keys> all = new TreeMap<>();
      IntStream.range(0, IDS).forEach(id -> all.put(source + ":r" + id, someKeys(random)));
      for (int override = 0; source.equals("s0") && override < OVERRIDES; override++) {
        Keys own = new Keys("aown" + override, "bown" + override);
        for (String id : pair(override)) {
          all.put(id, override % 2 == 0 ? own : someKeys(random));
        }
      }
      return new Change(load, csv(all), all);
    }
    Change last = earlier.getLast();
    int choice = random.nextInt(12);
    if (choice == 0 && number > 1 && !last.path.startsWith("undo")) {
      return new Change("undo?source=" + source, "", earlier.get(number - 2).records);
    }
    Map<String, Keys> records = new TreeMap<>(last.records);
    List<String> ids =
        random
            .ints(1 + random.nextInt(random.nextInt(10) == 0 ? 60 : 4), 0, IDS)
            .mapToObj(id -> source + ":r" + id)
            .toList();
    if (choice < 4) {
      ids.forEach(records::remove);
      String list = ids.stream().map(FollowedChanges::bare).collect(Collectors.joining("\n"));
      return new Change("deletions?source=" + source, list, records);
    }
    Map<String, Keys> loaded = new TreeMap<>();
    ids.forEach(id -> loaded.put(id, someKeys(random)));
    loaded.put(source + ":mark" + number, someKeys(random));
    if (choice == 4) {
      records.keySet().removeIf(id -> id.contains(":mark"));
      records.putAll(loaded);
      return new Change(load + "&replace=true&max_shrink=100", csv(records), records);
    }
    records.putAll(loaded);
    return new Change(load, csv(loaded), records);
  }

  private static String csv(Map<String, Keys> records) {
    return records.entrySet().stream()
        .map(each -> bare(each.getKey()) + "," + each.getValue().a + "," + each.getValue().b)
        .collect(Collectors.joining("\n", "id,a,b\n", "\n"));
  }

  static String bare(String id) {
    return id.substring(id.indexOf(':') + 1);
  }
}

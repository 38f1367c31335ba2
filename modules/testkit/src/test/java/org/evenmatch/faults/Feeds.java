package org.evenmatch.faults;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What three libraries deliver in MARC, and what the manual says becomes of it, as a pure function
 * of a seed. No two states of a source have the same ids, so a publication's ids tell its states.
 */
final class Feeds {
  /** Sends dumps, of which some are damaged or unfinished. */
  static final String NORTH = "north";

  /** Sends files of changes and lists of deletions. */
  static final String SOUTH = "south";

  /** Is harvested. */
  static final String WEST = "west";

  static final List<String> SOURCES = List.of(NORTH, SOUTH, WEST);

  /** So many near misses never change, and a reviewer decides on them. */
  static final int CASES = 4;

  private static final int IDS = 400;

  /** The records at the end of a whole dump, which are never withdrawn. */
  private static final int TAIL = 6;

  /** An empty text is missing. No rule reads the shelf mark, which tells the record's version. */
  record Book(String title, String author, String edition, String shelf) {}

  /**
   * A source after a delivery.
   *
   * @param holding what the library itself has, which differs from the live records after a dump
   * @param last the id that ended its dump
   * @param file where the delivery goes, or empty for a harvest
   */
  @SuppressWarnings("ArrayRecordComponent")
  record State(
      Map<String, Book> records,
      Set<String> held,
      int rejects,
      Map<String, Book> holding,
      String last,
      String file,
      byte[] content) {}

  private final long seed;
  private final Map<String, List<State>> series = new HashMap<>();

  Feeds(long seed) {
    this.seed = seed;
  }

  /** The number of the state that a source has delivered at a step of the clients. */
  int delivered(String source, int step) {
    return new SplittableRandom(seed * 31 + source.hashCode())
        .ints(step, 0, source.equals(SOUTH) ? 4 : 2)
        .sum();
  }

  synchronized State state(String source, int number) {
    List<State> states = series.computeIfAbsent(source, _ -> new ArrayList<>());
    while (states.size() <= number) {
      states.add(next(source, states));
    }
    return states.get(number);
  }

  static List<String> nearMiss(int number) {
    return List.of(SOUTH + ":case" + number + "a", SOUTH + ":case" + number + "b");
  }

  /** One title in 25 is the same, which gives a large component with rival editions. */
  static String someTitle(SplittableRandom random) {
    return "title" + (random.nextInt(25) == 0 ? 0 : random.nextInt(2 * IDS));
  }

  private State next(String source, List<State> earlier) {
    int number = earlier.size();
    var random = new SplittableRandom((seed * 31 + source.hashCode()) * 1_000_003 + number);
    Map<String, Book> before = number == 0 ? Map.of() : earlier.getLast().holding;
    Map<String, Book> holding = new TreeMap<>(before);
    boolean onlyDeletions = source.equals(SOUTH) && number > 0 && random.nextInt(3) == 0;
    if (number == 0) {
      fill(source, holding, random);
    } else {
      List<String> live = before.keySet().stream().filter(id -> id.contains(":r")).toList();
      random
          .ints(1 + random.nextInt(5), 0, live.size())
          .forEach(at -> holding.remove(live.get(at)));
    }
    if (!onlyDeletions) {
      for (int id : random.ints(random.nextInt(12), 0, IDS).toArray()) {
        holding.compute(source + ":r" + id, (_, old) -> edited(old, number, random));
      }
      holding.put(source + ":mark" + number, someBook(number, random));
    }
    if (source.equals(NORTH)) {
      return dump(holding, earlier, random);
    }
    List<String> gone = before.keySet().stream().filter(id -> !holding.containsKey(id)).toList();
    Map<String, Book> changed = new TreeMap<>(holding);
    changed.entrySet().removeAll(before.entrySet());
    String file = onlyDeletions ? "south-gone/gone-%06d.txt" : "south/changed-%06d.xml";
    String content =
        onlyDeletions
            ? gone.stream().map(id -> FollowedChanges.bare(id) + "\n").collect(Collectors.joining())
            : Marc.collection(changed, gone);
    return new State(
        holding,
        Set.of(),
        0,
        holding,
        "",
        source.equals(WEST) ? "" : file.formatted(number),
        content.getBytes(StandardCharsets.UTF_8));
  }

  private static void fill(String source, Map<String, Book> holding, SplittableRandom random) {
    IntStream.range(0, IDS).forEach(id -> holding.put(source + ":r" + id, someBook(0, random)));
    IntStream.range(0, TAIL).forEach(id -> holding.put(source + ":tail" + id, someBook(0, random)));
    for (int each = 0; source.equals(SOUTH) && each < CASES; each++) {
      for (String id : nearMiss(each)) {
        holding.put(id, new Book("own" + FollowedChanges.bare(id), "own" + each, "", "v0"));
      }
    }
  }

  /** Applies the manual's rules for held records. */
  private static State dump(
      Map<String, Book> holding, List<State> earlier, SplittableRandom random) {
    boolean first = earlier.isEmpty();
    var sent = new TreeMap<>(holding);
    for (int cut = first || random.nextInt(4) > 0 ? 0 : 1 + random.nextInt(TAIL); cut > 0; cut--) {
      sent.pollLastEntry();
    }
    boolean damaged = !first && random.nextInt(5) < 2;
    Map<String, Book> records = new TreeMap<>(sent);
    Set<String> held = new TreeSet<>();
    if (!first) {
      State before = earlier.getLast();
      boolean unfinished = !sent.containsKey(before.last);
      held.addAll(damaged || unfinished ? before.records.keySet() : before.held);
      held.removeAll(sent.keySet());
      if (!unfinished && Collections.disjoint(before.held, sent.keySet())) {
        held.removeAll(before.held);
      }
      held.forEach(id -> records.put(id, before.records.get(id)));
    }
    return new State(
        records,
        held,
        damaged ? 1 : 0,
        holding,
        sent.lastKey(),
        "north/dump-%06d.mrc".formatted(earlier.size()),
        Marc.binary(sent, damaged));
  }

  private static Book edited(Book old, int number, SplittableRandom random) {
    return old == null || random.nextBoolean()
        ? someBook(number, random)
        : new Book(old.title, old.author, old.edition, "v" + number);
  }

  private static Book someBook(int number, SplittableRandom random) {
    return new Book(
        someTitle(random),
        random.nextInt(10) == 0 ? "" : "author" + random.nextInt(6 * IDS),
        random.nextInt(3) == 0 ? "edition" + random.nextInt(3) : "",
        "v" + number);
  }

  /** The near misses that are kept apart after so many decisions, each of which toggles one. */
  Set<Integer> decided(int decisions) {
    Set<Integer> apart = new HashSet<>();
    IntStream.rangeClosed(1, decisions)
        .map(this::caseOf)
        .filter(each -> !apart.add(each))
        .forEach(apart::remove);
    return apart;
  }

  String decision(int number) {
    String action = decided(number).contains(caseOf(number)) ? "apart" : "forget";
    return History.JSON.writeValueAsString(
        Map.of("action", action, "ids", nearMiss(caseOf(number))));
  }

  private int caseOf(int decision) {
    return new SplittableRandom(seed * 1_000_003 + decision).nextInt(CASES);
  }
}

package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The endless changes to a data set of a few sources, as a pure function of a seed: small loads,
 * deletions, whole holdings, dumps that may look unfinished, and undos of each. They pile up fast
 * enough to keep compaction busy.
 */
final class Libraries {
  static final String SUFFIX = "-libraries";
  static final int SOURCES = 4;

  private static final int IDS = 300;

  enum Kind {
    LOAD,
    /** A dump that is stated to be whole. */
    REPLACE,
    /** One that is not, so that it may hold what it lacks. */
    DUMP,
    DELETE,
    UNDO
  }

  /** The ids of the content lack the source. */
  record Change(String source, Kind kind, Catalog.Batch content) {}

  /** What decides the removals of a source's dumps, none of which is damaged or repeats another. */
  private static final class Source {
    private final Set<String> ends = new HashSet<>();
    private final Set<String> held = new HashSet<>();
    private final Set<String> loaded = new HashSet<>();
    private boolean hadDump;

    /** Returns those of the live ids that the change removes because it lacks them. */
    Set<String> apply(Change change, Set<String> live) {
      List<String> sent = change.content().rows().stream().map(Row::id).toList();
      boolean bringsBack = held.removeAll(Set.copyOf(sent));
      change.content().deleted().forEach(held::remove);
      if (change.kind() == Kind.LOAD && !hadDump) {
        ends.add(sent.getLast());
      } else if (change.kind() == Kind.LOAD) {
        loaded.addAll(sent);
      }
      if (change.kind() != Kind.REPLACE && change.kind() != Kind.DUMP) {
        return Set.of();
      }
      Set<String> lacking = new HashSet<>(live);
      sent.forEach(lacking::remove);
      if (change.kind() == Kind.DUMP && looksUnfinished(sent.getLast(), live, lacking)) {
        held.addAll(lacking);
      } else if (change.kind() == Kind.REPLACE || !bringsBack) {
        held.clear();
      }
      lacking.removeAll(held);
      hadDump = true;
      loaded.clear();
      ends.clear();
      ends.add(sent.getLast());
      return lacking;
    }

    private boolean looksUnfinished(String last, Set<String> live, Set<String> lacking) {
      boolean endsElsewhere = live.contains(last) && !ends.contains(last);
      return !Collections.disjoint(lacking, ends)
          || (endsElsewhere && !live.containsAll(ends))
          || (endsElsewhere && loaded.contains(last) && !Collections.disjoint(lacking, loaded));
    }
  }

  private final long seed;
  private final Catalog catalog;
  private final List<Change> changes = new ArrayList<>();

  Libraries(History.Setup setup, String dataset) {
    seed = new SplittableRandom(setup.seed()).nextLong();
    catalog = new Catalog(setup.seed(), dataset, SOURCES * IDS);
  }

  static String someId(SplittableRandom random) {
    return "lib" + random.nextInt(SOURCES) + ":" + Catalog.id(random.nextInt(IDS));
  }

  Change change(int number) {
    while (changes.size() <= number) {
      changes.add(draw(changes.size()));
    }
    return changes.get(number);
  }

  /** Whether it is an undo of a source whose latest batch is already taken back. */
  boolean isRefused(int number) {
    Change change = change(number);
    return change.kind() == Kind.UNDO
        && changes.subList(0, number).reversed().stream()
            .filter(earlier -> earlier.source().equals(change.source()))
            .findFirst()
            .filter(earlier -> earlier.kind() != Kind.UNDO)
            .isEmpty();
  }

  /** The live records after so many changes. */
  Catalog.Batch after(int count) {
    List<Change> kept = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Change change = change(number);
      if (change.kind() != Kind.UNDO) {
        kept.add(change);
      } else if (!isRefused(number)) {
        kept.remove(kept.stream().map(Change::source).toList().lastIndexOf(change.source()));
      }
    }
    Map<String, Row> live = new HashMap<>();
    Map<String, Source> sources = new HashMap<>();
    for (Change change : kept) {
      String prefix = change.source() + ":";
      Set<String> own = new HashSet<>();
      live.keySet().stream()
          .filter(id -> id.startsWith(prefix))
          .forEach(id -> own.add(id.substring(prefix.length())));
      sources
          .computeIfAbsent(prefix, _ -> new Source())
          .apply(change, own)
          .forEach(id -> live.remove(prefix + id));
      for (Row row : change.content().rows()) {
        live.put(prefix + row.id(), new Row(prefix + row.id(), row.fields()));
      }
      change.content().deleted().forEach(id -> live.remove(prefix + id));
    }
    return new Catalog.Batch(List.copyOf(live.values()), List.of());
  }

  /** Every source begins with a whole holding, and the first source with two. */
  private Change draw(int number) {
    var random = new SplittableRandom(seed + number);
    String source = "lib" + (number <= SOURCES ? number % SOURCES : random.nextInt(SOURCES));
    int choice = number <= SOURCES ? 0 : random.nextInt(20);
    if (choice >= 16) {
      return new Change(source, Kind.UNDO, new Catalog.Batch(List.of(), List.of()));
    }
    if (choice >= 13) {
      List<String> ids = random.ints(1 + random.nextInt(20), 0, IDS).mapToObj(Catalog::id).toList();
      return new Change(source, Kind.DELETE, new Catalog.Batch(List.of(), ids));
    }
    int count = choice < 2 ? IDS : 1 + random.nextInt(random.nextBoolean() ? 5 : 80);
    List<Row> rows = new ArrayList<>(List.of(new Row("mark", Map.of("mark", List.of("m")))));
    if (choice == 2) {
      // The source sends all that it has, with a few changes.
      after(number).rows().stream()
          .filter(row -> row.id().startsWith(source + ":"))
          .forEach(row -> rows.add(new Row(row.id().substring(source.length() + 1), row.fields())));
    }
    for (int i = 0; i < count; i++) {
      rows.add(catalog.row(random.nextInt(IDS), random));
    }
    Kind kind = choice == 1 ? Kind.DUMP : choice <= 2 ? Kind.REPLACE : Kind.LOAD;
    return new Change(source, kind, new Catalog.Batch(rows, List.of()));
  }
}

package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Frozen;

/**
 * The files that owners and {@link Reference named references} keep but did not write. Such a file
 * goes with the last who keeps it. A file that lists others is their keeper too, so a whole layer
 * is kept by one name.
 *
 * <p>Jobs that build on each other keep nearly the same files. So the heap and a snapshot hold each
 * name once, however many keep it.
 */
final class FileReferences {
  /** The files that have just these keepers, such as a layer of a result. */
  record Group(List<String> keepers, List<String> names) {}

  private static final class Referenced {
    final String name;
    int keepers;

    /** How many of its keepers are named references. */
    int named;

    /** The files that list it, which count among its keepers. */
    List<String> lists = List.of();

    Referenced(String name) {
      this.name = name;
    }
  }

  /** Comes before a file's name, if that file is the keeper. No owner's id starts so. */
  private static final String LIST = "#";

  /** Each list is sorted. */
  private final TreeMap<String, List<String>> byKeeper = new TreeMap<>();

  private final Map<String, Referenced> referenced = new HashMap<>();

  /** Referenced files that their writers have given up. */
  private final Set<String> orphans = new HashSet<>();

  static String asKeeper(String list) {
    return LIST + list;
  }

  /** Whether a file passes a test, or is listed by one that does, however indirectly. */
  boolean isUnder(String name, Predicate<String> test) {
    Referenced file = referenced.get(name);
    return test.test(name)
        || (file != null && file.lists.stream().anyMatch(list -> isUnder(list, test)));
  }

  boolean has(String keeper, String name) {
    return Collections.binarySearch(of(keeper), name) >= 0;
  }

  /** The names of the files that a keeper refers to, in order. */
  List<String> of(String keeper) {
    return byKeeper.getOrDefault(keeper, List.of());
  }

  /** The keepers whose ids start with a prefix. */
  List<String> keepers(String prefix) {
    return byKeeper.tailMap(prefix).keySet().stream()
        .takeWhile(keeper -> keeper.startsWith(prefix))
        .toList();
  }

  /** The files that would go if these keepers did. */
  Set<String> keptOnlyBy(List<String> keepers) {
    Map<String, Integer> counts = new HashMap<>();
    keepers.stream()
        .flatMap(keeper -> of(keeper).stream())
        .filter(orphans::contains)
        .forEach(name -> counts.merge(name, 1, Integer::sum));
    counts
        .entrySet()
        .removeIf(
            file ->
                file.getValue() < Objects.requireNonNull(referenced.get(file.getKey())).keepers);
    return counts.keySet();
  }

  /** Takes files that their writer gives up, and returns those that must stay. */
  Set<String> releaseWriter(List<String> names) {
    Set<String> staying =
        names.stream().filter(referenced::containsKey).collect(Collectors.toSet());
    orphans.addAll(staying);
    return staying;
  }

  /**
   * Gives some keepers new sets of files, all at once, so that a file may pass from one to another.
   * Returns the files that nobody keeps any more.
   */
  Collection<String> replace(Map<String, List<String>> kept) {
    List<String> former = kept.keySet().stream().flatMap(keeper -> of(keeper).stream()).toList();
    kept.keySet().forEach(keeper -> link(keeper, false));
    kept.forEach(this::put);
    Set<String> unkept = new TreeSet<>();
    for (String name : former) {
      if (--Objects.requireNonNull(referenced.get(name)).keepers == 0) {
        referenced.remove(name);
        if (orphans.remove(name)) {
          unkept.add(name);
        }
      }
    }
    return unkept;
  }

  private void put(String keeper, List<String> names) {
    List<String> sorted = new ArrayList<>();
    for (String name : new TreeSet<>(names)) {
      Referenced file = referenced.computeIfAbsent(name, Referenced::new);
      file.keepers++;
      sorted.add(file.name);
    }
    byKeeper.compute(keeper, (_, _) -> sorted.isEmpty() ? null : List.copyOf(sorted));
    link(keeper, true);
  }

  /** Whether a named reference keeps the file, perhaps through lists. */
  boolean isNamed(String name) {
    return isUnder(name, it -> referenced.containsKey(it) && referenced.get(it).named > 0);
  }

  private void link(String keeper, boolean on) {
    if (keeper.startsWith(Reference.pin(""))) {
      of(keeper).forEach(name -> Objects.requireNonNull(referenced.get(name)).named += on ? 1 : -1);
    } else if (keeper.startsWith(LIST)) {
      List<String> alone = List.of(keeper.substring(LIST.length()));
      for (String name : of(keeper)) {
        Referenced file = Objects.requireNonNull(referenced.get(name));
        Stream<String> others = file.lists.stream().filter(list -> !alone.contains(list));
        file.lists =
            on && file.lists.isEmpty()
                ? alone
                : Stream.concat(others, on ? alone.stream() : Stream.empty()).toList();
      }
    }
  }

  @JsonProperty("orphans")
  Frozen snapshotOrphans() {
    List<String> names = new ArrayList<>(orphans);
    return Frozen.later(names.size(), () -> names.stream().sorted().toList());
  }

  @JsonProperty("orphans")
  void restoreOrphans(List<String> names) {
    names.forEach(name -> orphans.add(name.intern()));
  }

  @JsonProperty("groups")
  Frozen snapshotGroups() {
    Map<String, List<String>> copy = new TreeMap<>(byKeeper);
    return Frozen.later(referenced.size(), () -> groups(copy));
  }

  private static List<Group> groups(Map<String, List<String>> byKeeper) {
    Map<String, List<String>> keepers = new HashMap<>();
    byKeeper.forEach(
        (keeper, names) ->
            names.forEach(
                name -> keepers.computeIfAbsent(name, _ -> new ArrayList<>()).add(keeper)));
    Map<List<String>, Group> groups = new LinkedHashMap<>();
    new TreeMap<>(keepers)
        .forEach(
            (name, own) ->
                groups
                    .computeIfAbsent(own, _ -> new Group(own, new ArrayList<>()))
                    .names
                    .add(name));
    return List.copyOf(groups.values());
  }

  @JsonProperty("groups")
  void restoreGroups(List<Group> groups) {
    Map<String, List<String>> kept = new HashMap<>();
    for (Group group : groups) {
      for (String keeper : group.keepers) {
        kept.computeIfAbsent(keeper, _ -> new ArrayList<>()).addAll(group.names);
      }
    }
    restoreKeepers(kept);
  }

  /** Formats 4 and 5 list the names under each keeper. */
  @JsonProperty("byOwner")
  void restoreKeepers(Map<String, List<String>> restored) {
    restored.forEach(this::put);
  }
}

package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The files that owners and {@link Reference named references} keep but did not write. Such a file
 * goes with the last who keeps it.
 */
final class FileReferences {
  private final TreeMap<String, TreeSet<String>> byKeeper = new TreeMap<>();
  private final Map<String, Integer> keeperCounts = new HashMap<>();

  /** Referenced files that their writers have given up. */
  @JsonProperty private final TreeSet<String> orphans = new TreeSet<>();

  void add(String keeper, String name) {
    if (byKeeper.computeIfAbsent(keeper, _ -> new TreeSet<>()).add(name)) {
      keeperCounts.merge(name, 1, Integer::sum);
    }
  }

  boolean has(String keeper, String name) {
    Set<String> names = byKeeper.get(keeper);
    return names != null && names.contains(name);
  }

  /** The names of the files that a keeper refers to, in order. */
  List<String> of(String keeper) {
    Set<String> names = byKeeper.get(keeper);
    return names == null ? List.of() : List.copyOf(names);
  }

  /** Takes files that their writer gives up, and returns those that must stay. */
  Set<String> releaseWriter(List<String> names) {
    Set<String> referenced = names.stream().filter(this::isReferenced).collect(Collectors.toSet());
    orphans.addAll(referenced);
    return referenced;
  }

  /**
   * Gives some keepers new sets of files, all at once, so that a file may pass from one to another.
   * Returns the files that nobody keeps any more.
   */
  Collection<String> replace(Map<String, List<String>> kept) {
    Set<String> former = new TreeSet<>();
    for (String keeper : kept.keySet()) {
      for (String name : of(keeper)) {
        keeperCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
        former.add(name);
      }
      byKeeper.remove(keeper);
    }
    kept.forEach((keeper, names) -> names.forEach(name -> add(keeper, name)));
    former.removeIf(name -> isReferenced(name) || !orphans.contains(name));
    orphans.removeAll(former);
    return former;
  }

  private boolean isReferenced(String name) {
    return keeperCounts.containsKey(name);
  }

  @JsonProperty("byOwner")
  Map<String, ? extends Set<String>> snapshotKeepers() {
    return byKeeper;
  }

  @JsonProperty("byOwner")
  void restoreKeepers(Map<String, List<String>> restored) {
    restored.forEach((keeper, names) -> names.forEach(name -> add(keeper, name)));
  }
}

package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The files that owners keep but did not write. Such a file goes with the last who keeps it. */
final class FileReferences {
  @JsonProperty private final TreeMap<String, TreeSet<String>> byOwner = new TreeMap<>();

  /** Referenced files whose writers have been released. */
  @JsonProperty private final TreeSet<String> orphans = new TreeSet<>();

  void add(String owner, String name) {
    byOwner.computeIfAbsent(owner, _ -> new TreeSet<>()).add(name);
  }

  boolean has(String owner, String name) {
    Set<String> names = byOwner.get(owner);
    return names != null && names.contains(name);
  }

  /** Takes the files of a writer that is released, and returns those that must stay. */
  Set<String> releaseWriter(List<String> names) {
    Set<String> referenced = names.stream().filter(this::isReferenced).collect(Collectors.toSet());
    orphans.addAll(referenced);
    return referenced;
  }

  /** Ends an owner's references, and returns the files that nobody keeps any more. */
  List<String> end(String owner) {
    Set<String> names = byOwner.remove(owner);
    List<String> unkept =
        names == null
            ? List.of()
            : names.stream().filter(name -> orphans.contains(name) && !isReferenced(name)).toList();
    unkept.forEach(orphans::remove);
    return unkept;
  }

  private boolean isReferenced(String name) {
    return byOwner.values().stream().anyMatch(names -> names.contains(name));
  }
}

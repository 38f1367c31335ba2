package org.evenmatch.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tables of names that mean the same. */
final class Synonyms {
  private Synonyms() {}

  /** Maps each name of a group, in which {@code |} parts them, to the group's first. */
  static Map<String, String> toFirst(String... groups) {
    Map<String, String> first = new HashMap<>();
    for (String group : groups) {
      List<String> names = List.of(group.split("\\|", -1));
      names.forEach(name -> first.put(name, names.getFirst()));
    }
    return Map.copyOf(first);
  }
}

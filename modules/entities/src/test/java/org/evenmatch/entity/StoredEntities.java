package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.table.HashSpan;

/** Checks the tables of stored entities. */
final class StoredEntities {
  private StoredEntities() {}

  /**
   * Requires the same entities and components, and links that both ends name. The neighbours must
   * be the same too, but for the entities that either set has bound.
   */
  static void requireEqual(MemoryFiles files, EntitySet set, EntitySet expected) {
    assertThat(Books.rows(files, set).equals(Books.rows(files, expected)))
        .as("the records")
        .isTrue();
    assertThat(List.of(set.records(), set.entities()))
        .isEqualTo(List.of(expected.records(), expected.entities()));
    assertThat(
            links(files, set, EntityRows.Link.MEMBER)
                .equals(links(files, expected, EntityRows.Link.MEMBER)))
        .as("the members")
        .isTrue();
    assertThat(components(files, set).equals(components(files, expected)))
        .as("the components")
        .isTrue();
    Set<String> bound = new HashSet<>(links(files, set, EntityRows.Link.BOUND).keySet());
    bound.addAll(links(files, expected, EntityRows.Link.BOUND).keySet());
    Map<String, Set<String>> ours = links(files, set, EntityRows.Link.NEIGHBOUR);
    Map<String, Set<String>> theirs = links(files, expected, EntityRows.Link.NEIGHBOUR);
    ours.keySet().removeAll(bound);
    theirs.keySet().removeAll(bound);
    assertThat(ours.equals(theirs)).as("the neighbours").isTrue();
  }

  /** Requires that a set names exactly the records in which an earlier one differs. */
  static void requireRegrouped(MemoryFiles files, EntitySet earlier, EntitySet later) {
    Map<String, String> before = Books.rows(files, earlier);
    Map<String, String> after = Books.rows(files, later);
    assertThat(
            later.regroupedSince(earlier.grouping()).orElseThrow().stream()
                .flatMap(table -> table.read(files, HashSpan.ALL, 1 << 20).stream())
                .map(row -> row.key().toString()))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .filter(id -> !Objects.equals(before.get(id), after.get(id)))
                .toList());
  }

  private static Map<String, Set<String>> links(
      MemoryFiles files, EntitySet set, EntityRows.Link link) {
    Map<String, Set<String>> links = new HashMap<>();
    set.tables().entities().read(files, HashSpan.ALL).stream()
        .filter(row -> EntityRows.Link.of(row) == link)
        .forEach(
            row ->
                links
                    .computeIfAbsent(row.key().toString(), _ -> new HashSet<>())
                    .add(EntityRows.named(row).toString()));
    if (link != EntityRows.Link.MEMBER) {
      assertThat(
              links.keySet().stream()
                  .filter(
                      one ->
                          !links.get(one).stream()
                              .allMatch(
                                  other -> links.getOrDefault(other, Set.of()).contains(one))))
          .as("links of one end")
          .isEmpty();
    }
    return links;
  }

  private static Map<String, String> components(MemoryFiles files, EntitySet set) {
    Map<String, Set<String>> links = links(files, set, EntityRows.Link.NEIGHBOUR);
    links(files, set, EntityRows.Link.BOUND)
        .forEach((one, others) -> links.computeIfAbsent(one, _ -> new HashSet<>()).addAll(others));
    Map<String, String> components = new HashMap<>();
    for (String first : new TreeSet<>(links.keySet())) {
      for (ArrayDeque<String> open = new ArrayDeque<>(List.of(first)); !open.isEmpty(); ) {
        String id = open.pop();
        if (components.putIfAbsent(id, first) == null) {
          open.addAll(links.get(id));
        }
      }
    }
    return components;
  }
}

package org.evenmatch.catalogue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The rules of lasting ids as the manual states them, on plain maps. A lower id is older. A record
 * is known by its first id, whatever it is called later.
 */
final class PlainCatalogue {
  /** One publication: each record's entity and content, and each retired id's successor. */
  record State(
      Map<String, Integer> entityOf,
      Map<String, String> contents,
      Map<Integer, Integer> successors,
      Map<Integer, List<String>> lastMembers,
      Map<String, Left> departures,
      Map<String, String> names) {
    String name(String record) {
      return names.getOrDefault(record, record);
    }

    List<String> members(int id) {
      return entityOf.keySet().stream()
          .filter(record -> entityOf.get(record) == id)
          .sorted(Comparator.comparing(this::name))
          .toList();
    }

    Integer resolve(Integer id) {
      if (id == null || entityOf.containsValue(id)) {
        return id;
      }
      List<Integer> now =
          lastMembers.get(id).stream().map(entityOf::get).filter(Objects::nonNull).toList();
      return now.stream()
          .min(
              Comparator.comparingInt((Integer each) -> -Collections.frequency(now, each))
                  .thenComparing(each -> name(members(each).getFirst())))
          .orElseGet(
              () ->
                  resolve(
                      lastMembers.get(id).stream()
                          .map(departures::get)
                          .filter(left -> left != null && left.entity != id && left.lastId >= id)
                          .min(
                              Comparator.comparingInt(Left::publication)
                                  .reversed()
                                  .thenComparing(Left::name))
                          .map(Left::entity)
                          .orElse(successors.get(id))));
    }
  }

  /** {@code lastId} is the newest id at that time. */
  record Left(int entity, int publication, int lastId, String name) {}

  private record Share(int old, List<String> members, long records) {}

  /** By number, from the empty state before the first. */
  final List<State> states =
      new ArrayList<>(
          List.of(new State(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of())));

  private int issued;

  /** The latest ids of the renamed records. */
  final Map<String, String> names = new HashMap<>();

  /** Each entity lists its members in order. */
  void publish(Collection<List<String>> entities, Map<String, String> contents) {
    Map<List<String>, Integer> ids = new HashMap<>();
    for (Share share : shares(entities, names)) {
      if (!ids.containsValue(share.old)) {
        ids.putIfAbsent(share.members, share.old);
      }
    }
    Map<String, Integer> entityOf = new HashMap<>();
    for (List<String> members :
        entities.stream().sorted(Comparator.comparing(each -> first(each, names))).toList()) {
      int id = ids.computeIfAbsent(members, _ -> ++issued);
      members.forEach(record -> entityOf.put(record, id));
    }
    Map<String, Left> departures = new HashMap<>(states.getLast().departures);
    states
        .getLast()
        .entityOf
        .forEach(
            (record, id) -> {
              if (!entityOf.containsKey(record)) {
                departures.put(
                    record,
                    new Left(id, states.size(), issued, names.getOrDefault(record, record)));
              }
            });
    add(entityOf, Map.copyOf(contents), departures, Map.copyOf(names));
  }

  void revert() {
    revertTo(states.size() - 2);
  }

  void revertTo(int number) {
    State before = states.get(number);
    add(before.entityOf, before.contents, before.departures, before.names);
  }

  private void add(
      Map<String, Integer> entityOf,
      Map<String, String> contents,
      Map<String, Left> departures,
      Map<String, String> names) {
    State last = states.getLast();
    State next =
        new State(
            entityOf,
            contents,
            new HashMap<>(last.successors),
            new HashMap<>(last.lastMembers),
            departures,
            names);
    entityOf.values().forEach(id -> next.lastMembers.put(id, next.members(id)));
    for (Share share :
        shares(entityOf.values().stream().distinct().map(next::members).toList(), names)) {
      next.successors.putIfAbsent(share.old, entityOf.get(share.members.getFirst()));
    }
    next.successors.keySet().removeAll(Set.copyOf(entityOf.values()));
    states.add(next);
  }

  private static String first(List<String> members, Map<String, String> names) {
    return names.getOrDefault(members.getFirst(), members.getFirst());
  }

  private List<Share> shares(Collection<List<String>> entities, Map<String, String> names) {
    List<Share> shares = new ArrayList<>();
    for (List<String> members : entities) {
      members.stream()
          .map(states.getLast().entityOf::get)
          .filter(Objects::nonNull)
          .collect(Collectors.groupingBy(old -> old, Collectors.counting()))
          .forEach((old, records) -> shares.add(new Share(old, members, records)));
    }
    shares.sort(
        Comparator.comparingLong(Share::records)
            .reversed()
            .thenComparingInt(Share::old)
            .thenComparing(share -> first(share.members, names)));
    return shares;
  }
}

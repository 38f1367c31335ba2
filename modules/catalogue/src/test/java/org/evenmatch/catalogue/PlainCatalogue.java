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

/** The rules of lasting ids as the manual states them, on plain maps. A lower id is older. */
final class PlainCatalogue {
  /** One publication: each record's entity and content, and each retired id's successor. */
  record State(
      Map<String, Integer> entityOf,
      Map<String, String> contents,
      Map<Integer, Integer> successors,
      Map<Integer, List<String>> lastMembers,
      Map<String, Left> departures) {
    List<String> members(int id) {
      return entityOf.keySet().stream()
          .filter(record -> entityOf.get(record) == id)
          .sorted()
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
                  .thenComparing(each -> members(each).getFirst()))
          .orElseGet(
              () ->
                  resolve(
                      lastMembers.get(id).stream()
                          .map(departures::get)
                          .filter(left -> left != null && left.entity != id && left.lastId >= id)
                          .reduce((one, next) -> next.publication > one.publication ? next : one)
                          .map(Left::entity)
                          .orElse(successors.get(id))));
    }
  }

  /** {@code lastId} is the newest id at that time. */
  record Left(int entity, int publication, int lastId) {}

  private record Share(int old, List<String> members, long records) {}

  /** By number, from the empty state before the first. */
  final List<State> states =
      new ArrayList<>(List.of(new State(Map.of(), Map.of(), Map.of(), Map.of(), Map.of())));

  private int issued;

  /** Each entity lists its members in order. */
  void publish(Collection<List<String>> entities, Map<String, String> contents) {
    Map<List<String>, Integer> ids = new HashMap<>();
    for (Share share : shares(entities)) {
      if (!ids.containsValue(share.old)) {
        ids.putIfAbsent(share.members, share.old);
      }
    }
    Map<String, Integer> entityOf = new HashMap<>();
    for (List<String> members :
        entities.stream().sorted(Comparator.comparing(List::getFirst)).toList()) {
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
                departures.put(record, new Left(id, states.size(), issued));
              }
            });
    add(entityOf, Map.copyOf(contents), departures);
  }

  void revert() {
    State before = states.get(states.size() - 2);
    add(before.entityOf, before.contents, before.departures);
  }

  private void add(
      Map<String, Integer> entityOf, Map<String, String> contents, Map<String, Left> departures) {
    State last = states.getLast();
    State next =
        new State(
            entityOf,
            contents,
            new HashMap<>(last.successors),
            new HashMap<>(last.lastMembers),
            departures);
    entityOf.values().forEach(id -> next.lastMembers.put(id, next.members(id)));
    for (Share share : shares(entityOf.values().stream().distinct().map(next::members).toList())) {
      next.successors.putIfAbsent(share.old, entityOf.get(share.members.getFirst()));
    }
    next.successors.keySet().removeAll(Set.copyOf(entityOf.values()));
    states.add(next);
  }

  private List<Share> shares(Collection<List<String>> entities) {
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
            .thenComparing(share -> share.members.getFirst()));
    return shares;
  }
}

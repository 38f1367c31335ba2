package org.evenmatch.faults;

import static org.evenmatch.faults.FollowChecker.parameter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.faults.FollowedChanges.Keys;
import org.evenmatch.faults.Violation.Rule;

/**
 * Checks what the {@link LargeOrderClients} saw, one publication after another. Each must be the
 * full job of a state that is no older than the one before, and that has every change for which
 * someone waited. Each read must show the publication that it named.
 */
final class LargeOrderChecker {
  /** What a publication replaced: entity ids, empty for a new record, and fields, null for one. */
  private record Replaced(Map<String, String> ids, Map<String, Keys> fields) {}

  private final List<Op> ops;
  private final LargeChanges model;
  private final LastingIds ids = new LastingIds();
  private final Map<String, String> table = new HashMap<>();
  private final List<Replaced> rounds = new ArrayList<>();
  private final List<Violation> found = new ArrayList<>();

  private LargeOrderChecker(History history, int size) {
    ops = history.ops().stream().filter(op -> op.ok() && LargeOrderClients.sent(op)).toList();
    model = new LargeChanges(history.setup.seed(), size);
  }

  static List<Violation> check(History history, int size) {
    var checker = new LargeOrderChecker(history, size);
    for (Op round : checker.of(Op.Kind.ROUND).toList()) {
      if (!checker.explain(round)) {
        break;
      }
      checker.checkReads();
    }
    return checker.found;
  }

  /** Moves the table and the model on to the next publication, if some state fits it. */
  private boolean explain(Op round) {
    var replaced = new Replaced(new HashMap<>(), new HashMap<>());
    rounds.add(replaced);
    for (List<String> row : FollowChecker.changes(round)) {
      String old =
          row.get(2).isEmpty() ? table.remove(row.get(0)) : table.put(row.get(0), row.get(2));
      if (replaced.ids.put(row.get(0), row.get(1)) != null
          || !row.get(1).equals(Objects.requireNonNullElse(old, ""))
          || row.get(1).equals(row.get(2))) {
        return wrong("has the change " + row + ", where the id was " + old);
      }
    }
    long due =
        of(Op.Kind.AWAIT_ROUND)
            .filter(op -> FollowChecker.publication(op) <= rounds.size())
            .mapToLong(op -> op.start)
            .max()
            .orElse(0);
    long least = of(Op.Kind.FOLLOWED_CHANGE).filter(op -> op.end <= due).count();
    long most = of(Op.Kind.FOLLOWED_CHANGE).filter(op -> op.start <= round.end).count();
    while (model.count < least || !model.records.keySet().equals(table.keySet())) {
      if (model.count >= most) {
        return wrong("has the ids of no change from " + least + " on");
      }
      keepFirst(replaced.fields, model.next().replaced());
    }
    checkLastingIds(replaced);
    return hasTheModelsEntities() || wrong("has other entities than change " + model.count);
  }

  private boolean hasTheModelsEntities() {
    Map<String, String> parents = new HashMap<>();
    model.records.values().forEach(keys -> FollowedChanges.join(parents, keys.b(), keys.a()));
    Map<String, String> byRoot = new HashMap<>();
    return table.keySet().stream()
            .allMatch(
                id -> {
                  String root = FollowedChanges.root(parents, model.records.get(id).a());
                  return table.get(id).equals(byRoot.computeIfAbsent(root, _ -> table.get(id)));
                })
        && new HashSet<>(byRoot.values()).size() == byRoot.size();
  }

  /** The other entities have kept their members and their ids. */
  private void checkLastingIds(Replaced replaced) {
    Map<String, List<String>> touched = entitiesOf(replaced.ids.keySet(), replaced);
    Map<String, String> after = new HashMap<>();
    touched.forEach((id, members) -> members.forEach(member -> after.put(member, id)));
    Map<String, String> before = new HashMap<>(after);
    before.putAll(replaced.ids);
    before.values().removeIf(String::isEmpty);
    ids.check(
        before,
        touched.values().stream().filter(all -> !all.isEmpty()).toList(),
        after,
        this::wrong);
  }

  /** The present members, in order, of the entities that have or had any of these records. */
  private Map<String, List<String>> entitiesOf(Set<String> records, Replaced replaced) {
    Map<String, List<String>> entities = new HashMap<>();
    records.stream()
        .flatMap(id -> Stream.of(table.getOrDefault(id, ""), replaced.ids.getOrDefault(id, "")))
        .filter(entity -> !entity.isEmpty())
        .forEach(entity -> entities.put(entity, new ArrayList<>()));
    table.keySet().stream()
        .filter(id -> entities.containsKey(table.get(id)))
        .sorted()
        .forEach(id -> entities.get(table.get(id)).add(id));
    return entities;
  }

  private void checkReads() {
    String number = Integer.toString(rounds.size());
    for (Op read : of(Op.Kind.FOLLOWED_READ).toList()) {
      if (parameter(read, "publication").orElseThrow().equals(number)) {
        List<List<String>> expected = expected(read).toList();
        if (!LargeOrderClients.digest(expected).equals(read.digest)) {
          found.add(
              new Violation(
                  Rule.WRONG_CATALOGUE_READ,
                  "%s %s gave %s, not the %d rows %.300s"
                      .formatted(read, read.records, read.digest, expected.size(), expected)));
        }
      }
    }
  }

  private Stream<List<String>> expected(Op read) {
    String request = read.about.substring(0, read.about.indexOf('?'));
    String b = parameter(read, "b").orElse("");
    Stream<Map.Entry<String, Keys>> records = model.records.entrySet().stream();
    return switch (request) {
      case "published" -> table.keySet().stream().map(id -> List.of(id, table.get(id)));
      case "changes" ->
          since(read).ids.entrySet().stream()
              .map(
                  old ->
                      List.of(old.getKey(), old.getValue(), table.getOrDefault(old.getKey(), "")));
      case "merged" -> merged(since(read));
      case "find" ->
          records
              .filter(each -> each.getValue().b().equals(b))
              .map(each -> List.of(each.getKey(), table.get(each.getKey()), each.getValue().a()));
      default ->
          records.flatMap(
              each -> FollowChecker.match(read, each.getKey(), each.getValue(), table, true));
    };
  }

  private Stream<List<String>> merged(Replaced since) {
    Set<String> changed =
        Stream.concat(since.ids.keySet().stream(), since.fields.keySet().stream())
            .collect(Collectors.toSet());
    return entitiesOf(changed, since).entrySet().stream()
        .map(
            entity ->
                List.of(
                    entity.getKey(),
                    History.JSON.writeValueAsString(entity.getValue()),
                    entity.getValue().isEmpty()
                        ? ""
                        : model.records.get(entity.getValue().getFirst()).a()));
  }

  /** What was different in the publication that a read gives as {@code since}. */
  private Replaced since(Op read) {
    var all = new Replaced(new HashMap<>(), new HashMap<>());
    int since = Integer.parseInt(parameter(read, "since").orElseThrow());
    for (Replaced round : rounds.subList(since, rounds.size())) {
      keepFirst(all.ids, round.ids);
      keepFirst(all.fields, round.fields);
    }
    all.ids.entrySet().removeIf(old -> old.getValue().equals(table.getOrDefault(old.getKey(), "")));
    all.fields
        .entrySet()
        .removeIf(old -> Objects.equals(old.getValue(), model.records.get(old.getKey())));
    return all;
  }

  /** Unlike {@code putIfAbsent}, it keeps a null too. */
  private static <V> void keepFirst(Map<String, V> first, Map<String, V> later) {
    later.keySet().stream()
        .filter(id -> !first.containsKey(id))
        .forEach(id -> first.put(id, later.get(id)));
  }

  private Stream<Op> of(Op.Kind kind) {
    return ops.stream().filter(op -> op.kind == kind);
  }

  private boolean wrong(String how) {
    found.add(
        new Violation(
            Rule.WRONG_PUBLICATION, "large publication %d %.500s".formatted(rounds.size(), how)));
    return false;
  }
}

package org.evenmatch.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What renamings must do to records, overrides and lasting ids. Both twins would share a fault
 * there, so this follows the records by itself.
 */
final class RenamingModel {
  /**
   * A source's latest renaming.
   *
   * @param named what it made of the ids in decisions
   */
  private record Renamed(
      Map<String, String> table, Map<String, String> named, Map<String, String> recordsBefore) {}

  private static final String UNDONE = " (undone)";

  private final PlayedDataset dataset;

  /** The sources whose latest batches renamed records. */
  private final Map<String, Renamed> undoable = new HashMap<>();

  /**
   * A publication under the ids that its records have now.
   *
   * @param displaced its lasting ids that have lost a member, as another record took its id
   */
  private record Published(Map<String, String> table, Set<String> displaced) {}

  /** The latest two. */
  private final List<Published> publications = new ArrayList<>();

  RenamingModel(PlayedDataset dataset) {
    this.dataset = dataset;
  }

  /** A table as {@link Step#query} has it. */
  static String rows(Map<String, String> table) {
    return table.entrySet().stream()
        .map(row -> (row.getKey() + "," + row.getValue()).replaceAll("\\w+:", "") + "\n")
        .collect(Collectors.joining());
  }

  /** Looks at the data set before a change, and returns the check of that change's answer. */
  Consumer<Optional<JsonNode>> before(Step step) {
    String source = step.query().getOrDefault("source", "");
    if (step.query().containsKey("renamed")) {
      return beforeRenaming(step, source);
    }
    if (step.target().equals("undo") && undoable.containsKey(source)) {
      return beforeUndo(source);
    }
    return answer -> answer.ifPresent(_ -> undoable.remove(source));
  }

  private Consumer<Optional<JsonNode>> beforeRenaming(Step step, String source) {
    Map<String, String> before = records(source);
    Map<String, String> table = new HashMap<>();
    step.query()
        .get("renamed")
        .lines()
        .map(row -> row.split(","))
        .forEach(ids -> table.put(source + ":" + ids[0], source + ":" + ids[1]));
    table
        .entrySet()
        .removeIf(row -> !before.containsKey(row.getKey()) || row.getKey().equals(row.getValue()));
    Map<String, String> renamed = new TreeMap<>();
    before.forEach((id, fields) -> renamed.put(table.getOrDefault(id, id), fields));
    boolean clash = renamed.size() < before.size();
    List<List<String>> decisions = decisions();
    Map<String, String> named = new HashMap<>(table);
    table.keySet().stream()
        .filter(id -> !table.containsValue(id))
        .forEach(freed -> named.put(freed + UNDONE, freed));
    return answer -> {
      if (clash || !mayContradict(decisions, named)) {
        assertThat(answer.isEmpty()).as("refused").isEqualTo(clash);
      }
      if (answer.isEmpty()) {
        assertThat(records(source)).isEqualTo(before);
        assertThat(decisions()).isEqualTo(decisions);
        return;
      }
      assertThat(answer.get().get("renamed").asInt()).as("renamed").isEqualTo(table.size());
      Map<String, String> kept = records(source);
      if (step.query().containsKey("replace")) {
        int all = renamed.size();
        renamed.keySet().retainAll(kept.keySet());
        assertThat(all - renamed.size())
            .as("the records that the dump removed")
            .isEqualTo(answer.get().get("removed").asInt());
        if (step.what().contains("cut")) {
          assertThat(renamed).as("the records after a cut dump").hasSize(all);
        }
      }
      step.body()
          .lines()
          .filter(line -> line.endsWith("}"))
          .map(line -> source + ":" + JsonMapper.shared().readTree(line).get("id").asString())
          .forEach(
              brought -> {
                assertThat(kept.remove(brought)).as(brought).isNotNull();
                renamed.remove(brought);
              });
      assertThat(kept).as("the records that the load did not bring").isEqualTo(renamed);
      checkDecisions(decisions, named);
      follow(table);
      undoable.put(source, new Renamed(table, named, before));
    };
  }

  private Consumer<Optional<JsonNode>> beforeUndo(String source) {
    Renamed latest = undoable.get(source);
    List<List<String>> decisions = decisions();
    Map<String, String> named = inverse(latest.named);
    return answer -> {
      if (answer.isEmpty()) {
        assertThat(mayContradict(decisions, named)).as("the cause of a refused undo").isTrue();
        return;
      }
      assertThat(records(source)).as("the records after an undo").isEqualTo(latest.recordsBefore);
      checkDecisions(decisions, named);
      follow(inverse(latest.table));
      undoable.remove(source);
    };
  }

  private static Map<String, String> inverse(Map<String, String> table) {
    return table.keySet().stream().collect(Collectors.toMap(table::get, id -> id));
  }

  /** Whether a decision would name a record twice, or part records that others join. */
  private static boolean mayContradict(List<List<String>> decisions, Map<String, String> table) {
    Map<String, Set<String>> joined = new HashMap<>();
    List<List<String>> parted = new ArrayList<>();
    for (List<String> each : decisions) {
      List<String> ids = each.stream().skip(1).map(id -> table.getOrDefault(id, id)).toList();
      if (Set.copyOf(ids).size() < ids.size()) {
        return true;
      }
      if (each.contains("apart") || each.contains("split")) {
        parted.add(ids);
      } else {
        Set<String> group = new HashSet<>(ids);
        ids.forEach(id -> group.addAll(joined.getOrDefault(id, Set.of())));
        group.forEach(id -> joined.put(id, group));
      }
    }
    return parted.stream()
        .anyMatch(
            ids ->
                ids.stream().map(id -> joined.getOrDefault(id, Set.of(id))).distinct().count()
                    < ids.size());
  }

  private void checkDecisions(List<List<String>> before, Map<String, String> table) {
    Set<List<String>> now = new HashSet<>();
    decisions().forEach(each -> now.add(each.stream().sorted().toList()));
    Set<List<String>> expected = new HashSet<>();
    for (List<String> each : before) {
      List<String> ids = new ArrayList<>(each);
      if (each.contains("split")) {
        // If a member gets the id of one that has gone, the split names that id once.
        List<String> given = each.stream().filter(table::containsKey).map(table::get).toList();
        ids.removeIf(id -> given.contains(id) && !table.containsKey(id));
      }
      expected.add(ids.stream().map(id -> table.getOrDefault(id, id)).sorted().toList());
    }
    assertThat(now).as("the overrides").isEqualTo(expected);
  }

  private void follow(Map<String, String> table) {
    for (Published published : publications) {
      Map<String, String> moved = new HashMap<>();
      table.forEach(
          (id, next) ->
              Optional.ofNullable(published.table.remove(id))
                  .ifPresent(entity -> moved.put(next, entity)));
      moved.forEach(
          (id, entity) ->
              Optional.ofNullable(published.table.put(id, entity))
                  .ifPresent(published.displaced::add));
    }
  }

  /** An entity with the same records as one of the publication before has that one's id. */
  void published(Map<String, String> table) {
    if (!publications.isEmpty()) {
      Map<Set<String>, String> old = byMembers(publications.getLast().table);
      Map<Set<String>, String> now = byMembers(table);
      old.values().removeAll(publications.getLast().displaced);
      old.keySet().retainAll(now.keySet());
      old.forEach(
          (members, id) -> assertThat(now.get(members)).as("id of %s", members).isEqualTo(id));
    }
    publications.add(new Published(new HashMap<>(table), new HashSet<>()));
    if (publications.size() > 2) {
      publications.removeFirst();
    }
  }

  void reverted() {
    Collections.reverse(publications);
  }

  private static Map<Set<String>, String> byMembers(Map<String, String> table) {
    Map<Set<String>, String> ids = new HashMap<>();
    table.keySet().stream()
        .collect(Collectors.groupingBy(table::get, Collectors.toSet()))
        .forEach((id, members) -> ids.put(members, id));
    return ids;
  }

  /** The fields of a source's live records. */
  private Map<String, String> records(String source) {
    Map<String, String> records = new TreeMap<>();
    dataset
        .objects(dataset.get("records"))
        .forEach(row -> records.put(row.remove("id").asString(), row.toString()));
    records.keySet().removeIf(id -> !RandomHistory.sourceOf(id).equals(source));
    return records;
  }

  /** The kind of each decision, and the ids that it names. */
  private List<List<String>> decisions() {
    return dataset.rows(dataset.get("overrides")).stream()
        .map(
            row ->
                List.of(row.split("[\\[\\]\",]+")).stream()
                    .filter(cell -> !cell.matches("\\d{4}-.*Z"))
                    .toList())
        .toList();
  }
}

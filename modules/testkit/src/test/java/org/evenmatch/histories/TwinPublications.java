package org.evenmatch.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.histories.TwinPlayer.assertSameRows;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.evenmatch.client.ApiCall;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks a data set's publications. Lasting ids must correspond to those of its twin, one to one
 * and throughout. What can be derived from the published tables is checked against those, since a
 * fault in a reader would mislead both twins.
 */
final class TwinPublications {
  private static final List<String> COUNTS =
      List.of("records", "entities", "added", "removed", "edited", "moved", "sources");

  private final PlayedDataset built;
  private final PlayedDataset full;
  private final NavigableMap<Long, Map<String, String>> tables = new TreeMap<>();
  private final NavigableMap<Long, Map<String, JsonNode>> exports = new TreeMap<>();
  private final Map<String, String> twinIds = new TreeMap<>();
  private final Map<String, String> ownIds = new HashMap<>();

  TwinPublications(PlayedDataset built, PlayedDataset full) {
    this.built = built;
    this.full = full;
    tables.put(0L, Map.of());
  }

  Map<String, String> latest() {
    return tables.lastEntry().getValue();
  }

  /** Takes the answers to {@code publish} or {@code revert}. */
  void check(JsonNode own, JsonNode twin) {
    long number = own.get("publication").asLong();
    long before = tables.lastKey();
    Map<String, String> table = built.published();
    Map<String, String> twinTable = full.published();
    assertSameRows(
        "published records", List.copyOf(table.keySet()), List.copyOf(twinTable.keySet()));
    table.forEach(
        (record, id) -> {
          String twinId = twinTable.get(record);
          assertThat(twinIds.computeIfAbsent(id, _ -> twinId))
              .as("lasting id of %s", record)
              .isEqualTo(twinId);
          assertThat(ownIds.computeIfAbsent(twinId, _ -> id))
              .as("lasting id of %s", record)
              .isEqualTo(id);
        });
    COUNTS.forEach(
        count -> assertThat(own.get(count)).as("published: %s", count).isEqualTo(twin.get(count)));
    tables.put(number, table);
    for (long since :
        new TreeSet<>(List.of(before, tables.floorKey(number / 2), tables.floorKey(1L)))) {
      assertSameRows(
          "changes since " + since,
          built.rows(built.get("changes").with("since", since)),
          changesSince(since));
    }
    checkRetiredIds(tables.get(before));
    if (number % 3 == 0) {
      checkMerged(tables.floorKey(number - 1 - number % 2));
    }
    checkReader(number);
  }

  /** The published entities must be these rows of {@code entities}. */
  void checkEntities(List<String> rows) {
    Map<String, String> entities = new TreeMap<>();
    rows.stream().map(row -> row.split(",", -1)).forEach(cells -> entities.put(cells[0], cells[1]));
    assertSameRows("published entities", groups(latest()), groups(entities));
  }

  void checkEntityOf(String record) {
    String id = latest().get(record);
    assertThat(built.entity("record", record).map(this::checkedId))
        .as("entity of %s", record)
        .isEqualTo(Optional.ofNullable(id));
    if (id != null) {
      assertThat(built.entity("id", id).map(this::checkedId)).as("entity %s", id).contains(id);
    }
  }

  /**
   * A copy of a published record must meet that record and its partners.
   *
   * @param pairs a full job's pairs of the record
   */
  void checkMatch(String record, List<String> pairs) {
    JsonNode shown = full.json(full.get("published", "records").with("record", record));
    ObjectNode copy = ((ObjectNode) shown.get("records").get(0).get("fields")).put("id", "copy");
    List<String> found = new ArrayList<>();
    for (String row : built.match(RandomHistory.sourceOf(record), copy)) {
      String[] cells = row.split(",", -1);
      assertThat(cells[2]).as("entity of the match %s", row).isEqualTo(latest().get(cells[1]));
      if (!cells[1].equals(record)) {
        found.add(cells[1] + "," + cells[3]);
      }
    }
    List<String> partners =
        pairs.stream()
            .map(row -> row.split(",", -1))
            .map(cells -> cells[cells[0].equals(record) ? 1 : 0] + "," + cells[2])
            .toList();
    assertSameRows("match of a copy of " + record, found, partners);
  }

  private List<String> changesSince(long since) {
    Map<String, String> old = tables.get(since);
    Set<String> records = new HashSet<>(old.keySet());
    records.addAll(latest().keySet());
    return records.stream()
        .filter(id -> !old.getOrDefault(id, "").equals(latest().get(id)))
        .map(id -> id + "," + old.getOrDefault(id, "") + "," + latest().getOrDefault(id, ""))
        .toList();
  }

  /** Some ids that have just been retired, and some of any age, lead where their twins lead. */
  private void checkRetiredIds(Map<String, String> before) {
    Set<String> current = Set.copyOf(latest().values());
    List<String> retired = twinIds.keySet().stream().filter(id -> !current.contains(id)).toList();
    Set<String> asked = new TreeSet<>();
    retired.stream().filter(before::containsValue).limit(4).forEach(asked::add);
    for (int step = 0; step < 3 && !retired.isEmpty(); step++) {
      asked.add(retired.get((7 * tables.size() + 31 * step) % retired.size()));
    }
    for (String id : asked) {
      assertThat(built.entity("id", id).map(this::checkedId).map(twinIds::get))
          .as("successor of %s", id)
          .isEqualTo(
              full.entity("id", twinIds.get(id)).map(found -> found.get("entity_id").asString()));
    }
  }

  private void checkMerged(long since) {
    ApiCall own = built.get("merged").with("since", since);
    List<String> renamed =
        built.rows(own).stream()
            .map(row -> List.of(row.split(",", -1)))
            .map(cells -> cells.stream().map(cell -> twinIds.getOrDefault(cell, cell)))
            .map(cells -> cells.collect(Collectors.joining(",")))
            .toList();
    assertSameRows(
        "merged since " + since, renamed, full.rows(full.get("merged").with("since", since)));
  }

  /** A reader that applies {@code merged --since} to an earlier export ends with the latest. */
  private void checkReader(long number) {
    Map<String, JsonNode> export = new TreeMap<>();
    built
        .objects(built.get("merged"))
        .forEach(row -> export.put(row.get("entity_id").asString(), row));
    for (long since : exports.descendingKeySet().stream().limit(1 + number % 2 * 2).toList()) {
      Map<String, JsonNode> read = new TreeMap<>(exports.get(since));
      for (ObjectNode row : built.objects(built.get("merged").with("since", since))) {
        boolean deleted = row.path("deleted").asString("").equals("true");
        row.remove(List.of("deleted", "successor"));
        read.compute(row.get("entity_id").asString(), (_, _) -> deleted ? null : row);
      }
      assertSameRows("export %d with its changes".formatted(since), texts(read), texts(export));
    }
    exports.put(number, export);
  }

  private static List<String> texts(Map<String, JsonNode> export) {
    return export.values().stream().map(JsonNode::toString).toList();
  }

  /** The id in an answer to {@code entity}, which must have that entity's members. */
  private String checkedId(JsonNode entity) {
    String id = entity.get("entity_id").asString();
    assertSameRows(
        "members of " + id,
        entity.get("members").valueStream().map(JsonNode::asString).toList(),
        latest().keySet().stream().filter(record -> id.equals(latest().get(record))).toList());
    return id;
  }

  private static List<String> groups(Map<String, String> entities) {
    return entities.keySet().stream()
        .collect(Collectors.groupingBy(entities::get, Collectors.joining(" ")))
        .values()
        .stream()
        .toList();
  }
}

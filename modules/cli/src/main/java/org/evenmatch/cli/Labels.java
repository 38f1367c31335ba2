package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.LabelColumns.Kind;
import org.evenmatch.format.chunk.RecordIds;
import org.evenmatch.format.input.SmallTables;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;

/**
 * What is known about which records match: all the true pairs, some labelled pairs, or each
 * record's true entity.
 */
final class Labels {
  /** Two ids, the lesser first. */
  record Pair(String left, String right) {
    static Pair of(String a, String b) {
      return a.compareTo(b) <= 0 ? new Pair(a, b) : new Pair(b, a);
    }
  }

  private static final Set<String> YES = Set.of("1", "1.0", "true", "yes", "match");
  private static final Set<String> NO = Set.of("0", "0.0", "false", "no", "non-match", "nonmatch");

  private final Path file;
  private final List<String> sources;
  private final Map<Pair, Boolean> pairs = new HashMap<>();
  private final Map<String, String> entities = new HashMap<>();

  /** The ids of the first and of the second id column. */
  private List<Set<String>> ids = List.of(new HashSet<>(), new HashSet<>());

  /** For each column of true pairs, what stands beside its ids. */
  private final List<Map<String, String>> partners = List.of(new HashMap<>(), new HashMap<>());

  private long rows;
  private List<String> header = List.of();
  private LabelColumns columns = new LabelColumns(Kind.TRUE_PAIRS, 0, 1, 1);

  /** One source goes before all ids, and two go before those of the first and second column. */
  Labels(Path file, List<String> sources) throws IOException {
    this.file = file;
    this.sources = sources;
    SmallTables.read(file, this::add);
    if (rows == 0) {
      throw Failure.badInput(file + " has no rows below its header");
    }
    for (int side = 0; side < 2 && columns.kind() == Kind.TRUE_PAIRS; side++) {
      if (ids.get(side).size() == rows && ids.get(1 - side).size() < rows) {
        readAsEntitiesOrRefuse(side, 1 - side);
      }
    }
    if (columns.kind() == Kind.ENTITIES) {
      entitySizes()
          .forEach(
              (entity, size) -> {
                if (size > 1
                    && (meansMissing(entity) || marksNoise(entity))
                    && !isNamedAfterAMember(entity)) {
                  throw Failure.badInput(missingValue(columns.label(), entity));
                }
              });
    }
  }

  /** Clustering tools give -1 to each record that is in no cluster. */
  private boolean marksNoise(String entity) {
    return entity.matches("-1(\\.0)?") && !entities.containsValue(entity.replace('1', '2'));
  }

  private boolean isNamedAfterAMember(String entity) {
    return entities.entrySet().stream()
        .anyMatch(
            member ->
                member.getValue().equals(entity) && local(member.getKey()).equals(local(entity)));
  }

  private static boolean meansMissing(String id) {
    return RecordIds.mayMeanMissing(local(id));
  }

  private static String local(String id) {
    return id.substring(id.indexOf(':') + 1);
  }

  private String missingValue(int column, String word) {
    return "%s: the column '%s' has %s for a missing value; leave those rows out, or give each record an entity of its own"
        .formatted(file, header.get(column), local(word));
  }

  /** Each id has one row, and the other values recur. Entities look so, whatever the header. */
  private void readAsEntitiesOrRefuse(int id, int other) {
    Map<String, String> beside = partners.get(id);
    if (beside.values().stream().allMatch(entity -> entity.equals(beside.get(entity)))) {
      // Each entity is named after one of its records.
      columns = new LabelColumns(Kind.ENTITIES, id, other, other);
      ids = List.of(ids.get(id), ids.get(other));
      entities.putAll(beside);
    } else if (LabelColumns.mayNameEntities(
        header.stream().map(FieldNames::canonical).toList(), other)) {
      throw Failure.badInput(
          "%s: the column '%s' may hold entities or matching records; head the file id,entity_id or id_l,id_r"
              .formatted(file, header.get(other)));
    }
  }

  /** Says what is wrong if most ids of a column, or one such as NULL, name no known record. */
  Optional<String> findStrangeIds(Set<String> known) {
    for (int side = 0; side < ids.size(); side++) {
      List<String> unknown = ids.get(side).stream().filter(id -> !known.contains(id)).toList();
      Optional<String> missing = unknown.stream().filter(Labels::meansMissing).findAny();
      if (missing.isPresent()) {
        return Optional.of(missingValue(columns.id(side), missing.get()));
      }
      if (2L * unknown.size() > ids.get(side).size()) {
        return Optional.of(
            "%s: %d of the %d ids in the column '%s' name no record of the job, such as %s; %s"
                .formatted(
                    file,
                    unknown.size(),
                    ids.get(side).size(),
                    header.get(columns.id(side)),
                    Collections.min(unknown),
                    side == 1 && columns.kind() == Kind.TRUE_PAIRS
                        ? "check --source, or if they are entities, call the column entity_id"
                        : "check the data set and --source"));
      }
    }
    return Optional.empty();
  }

  List<String> header() {
    return header;
  }

  boolean mentions(String id) {
    return ids.getFirst().contains(id) || ids.getLast().contains(id);
  }

  /** Whether the records match, or nothing if the labels do not say. */
  Optional<Boolean> judge(Pair pair) {
    return switch (columns.kind()) {
      case TRUE_PAIRS -> Optional.of(pairs.containsKey(pair));
      case LABELLED_PAIRS -> Optional.ofNullable(pairs.get(pair));
      case ENTITIES -> {
        String left = entities.get(pair.left());
        String right = entities.get(pair.right());
        yield left == null || right == null ? Optional.empty() : Optional.of(left.equals(right));
      }
    };
  }

  long truePairs() {
    if (columns.kind() != Kind.ENTITIES) {
      return pairs.values().stream().filter(match -> match).count();
    }
    return entitySizes().values().stream().mapToLong(size -> size * (size - 1) / 2).sum();
  }

  private Map<String, Long> entitySizes() {
    return entities.values().stream()
        .collect(Collectors.groupingBy(entity -> entity, Collectors.counting()));
  }

  private void add(List<String> row, long line) {
    if (header.isEmpty()) {
      readHeader(row, line);
      return;
    }
    if (row.size() != header.size()) {
      throw bad(line, "the row has " + row.size() + " values but the header has " + header.size());
    }
    rows++;
    String first = id(row, 0, line);
    if (columns.kind() == Kind.ENTITIES) {
      String entity = cell(row, columns.label(), line);
      if (!entity.equals(entities.computeIfAbsent(first, _ -> entity))) {
        throw bad(line, "an earlier line gives " + first + " another entity");
      }
      return;
    }
    String second = id(row, 1, line);
    if (columns.kind() == Kind.TRUE_PAIRS) {
      partners.getFirst().put(first, second);
      partners.getLast().put(second, first);
    }
    Pair pair = Pair.of(first, second);
    boolean match = columns.kind() == Kind.TRUE_PAIRS || label(row.get(columns.label()), line);
    // A record is never paired with itself.
    if (!pair.left().equals(pair.right()) && pairs.computeIfAbsent(pair, _ -> match) != match) {
      throw bad(line, "an earlier line gives this pair the other label");
    }
  }

  private void readHeader(List<String> row, long line) {
    List<String> names = new ArrayList<>(row.stream().map(FieldNames::canonical).toList());
    // Spreadsheets end rows with separators for cells that were once used.
    while (names.getLast().isEmpty()) {
      names.removeLast();
    }
    if (names.size() < 2 || names.subList(0, 2).contains("")) {
      throw bad(
          line,
          "the first row must be a header that starts with two id columns, or an id and an entity_id");
    }
    header = row;
    columns =
        LabelColumns.of(names)
            .orElseThrow(
                () ->
                    bad(
                        line,
                        "the ids or the label are in doubt; call the columns id_l,id_r,label"));
    String label = names.get(columns.label());
    if (columns.kind() == Kind.LABELLED_PAIRS
        && !LabelColumns.LABELS.contains(label)
        && (YES.contains(label) || NO.contains(label))) {
      throw noHeader();
    }
  }

  Failure noHeader() {
    return Failure.badInput(file + " starts with a pair; put a header such as id_l,id_r above it");
  }

  /** An id without spaces around it or its source, as a file may have one after each comma. */
  static String trimmed(String id) {
    int local = id.indexOf(':') + 1;
    return Text.strip(id.substring(0, local)) + Text.strip(id.substring(local));
  }

  private String id(List<String> row, int side, long line) {
    String source = sources.isEmpty() ? "" : sources.get(Math.min(side, sources.size() - 1)) + ":";
    String id = trimmed(source + cell(row, columns.id(side), line));
    ids.get(side).add(id);
    return id;
  }

  private String cell(List<String> row, int column, long line) {
    if (Text.isBlank(row.get(column))) {
      throw bad(line, "an id is missing");
    }
    return Text.strip(row.get(column));
  }

  private boolean label(String text, long line) {
    String label = FieldNames.canonical(text);
    if (!YES.contains(label) && !NO.contains(label)) {
      throw bad(
          line,
          "the label '"
              + text
              + "' in the column '"
              + header.get(columns.label())
              + "' is not 1 or 0, true or false, yes or no");
    }
    return YES.contains(label);
  }

  private Failure bad(long line, String cause) {
    return Failure.badInput(file + ", line " + line + ": " + cause);
  }
}

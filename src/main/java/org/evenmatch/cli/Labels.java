package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.SmallTables;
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

  private enum Kind {
    TRUE_PAIRS,
    LABELLED_PAIRS,
    ENTITIES
  }

  private static final Set<String> ENTITY_COLUMNS =
      Set.of("entity", "entity_id", "cluster", "cluster_id");
  private static final Set<String> LABEL_COLUMNS =
      Set.of("label", "match", "is_match", "matching", "duplicate");
  private static final Set<String> YES = Set.of("1", "1.0", "true", "yes", "match");
  private static final Set<String> NO = Set.of("0", "0.0", "false", "no", "non-match", "nonmatch");

  private final Path file;
  private final List<String> sources;
  private final Map<Pair, Boolean> pairs = new HashMap<>();
  private final Map<String, String> entities = new HashMap<>();
  private final Set<String> ids = new HashSet<>();
  private List<String> header = List.of();
  private Kind kind = Kind.TRUE_PAIRS;
  private int labelColumn;

  /** One source goes before all ids, and two go before those of the first and second column. */
  Labels(Path file, List<String> sources) throws IOException {
    this.file = file;
    this.sources = sources;
    SmallTables.read(file, this::add);
    if (ids.isEmpty()) {
      throw Failure.badInput(file + " has no rows below its header");
    }
  }

  List<String> header() {
    return header;
  }

  boolean mentions(String id) {
    return ids.contains(id);
  }

  /** Whether the records match, or nothing if the labels do not say. */
  Optional<Boolean> judge(Pair pair) {
    return switch (kind) {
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
    if (kind != Kind.ENTITIES) {
      return pairs.values().stream().filter(match -> match).count();
    }
    return entities.values().stream()
        .collect(Collectors.groupingBy(entity -> entity, Collectors.counting()))
        .values()
        .stream()
        .mapToLong(size -> size * (size - 1) / 2)
        .sum();
  }

  private void add(List<String> row, long line) {
    if (header.isEmpty()) {
      readHeader(row, line);
      return;
    }
    if (Text.isBlank(row.get(0)) || Text.isBlank(row.get(1))) {
      throw bad(line, "an id is missing");
    }
    String first = id(row, 0);
    if (kind == Kind.ENTITIES) {
      if (!row.get(1).equals(entities.computeIfAbsent(first, _ -> row.get(1)))) {
        throw bad(line, "an earlier line gives " + first + " another entity");
      }
      return;
    }
    Pair pair = Pair.of(first, id(row, 1));
    boolean match = kind == Kind.TRUE_PAIRS || label(row.get(labelColumn), line);
    // A record is never paired with itself.
    if (!pair.left().equals(pair.right()) && pairs.computeIfAbsent(pair, _ -> match) != match) {
      throw bad(line, "an earlier line gives this pair the other label");
    }
  }

  private void readHeader(List<String> row, long line) {
    if (row.size() < 2) {
      throw bad(line, "the header needs two id columns, or an id and an entity_id");
    }
    header = row;
    List<String> names = row.stream().map(FieldNames::canonical).toList();
    labelColumn =
        IntStream.range(2, names.size())
            .filter(i -> LABEL_COLUMNS.contains(names.get(i)))
            .findFirst()
            .orElse(2);
    if (ENTITY_COLUMNS.contains(names.get(1))) {
      kind = Kind.ENTITIES;
    } else if (row.size() > 2) {
      kind = Kind.LABELLED_PAIRS;
      String name = names.get(labelColumn);
      if (!LABEL_COLUMNS.contains(name) && (YES.contains(name) || NO.contains(name))) {
        throw noHeader();
      }
    }
  }

  Failure noHeader() {
    return Failure.badInput(file + " starts with a pair; put a header such as id_l,id_r above it");
  }

  private String id(List<String> row, int column) {
    String id =
        sources.isEmpty()
            ? row.get(column)
            : sources.get(Math.min(column, sources.size() - 1)) + ":" + row.get(column);
    ids.add(id);
    return id;
  }

  private boolean label(String text, long line) {
    String label = FieldNames.canonical(text);
    if (!YES.contains(label) && !NO.contains(label)) {
      throw bad(
          line,
          "the label '"
              + text
              + "' in the column '"
              + header.get(labelColumn)
              + "' is not 1 or 0, true or false, yes or no");
    }
    return YES.contains(label);
  }

  private Failure bad(long line, String cause) {
    return Failure.badInput(file + ", line " + line + ": " + cause);
  }
}

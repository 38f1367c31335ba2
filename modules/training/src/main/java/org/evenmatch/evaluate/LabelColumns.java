package org.evenmatch.evaluate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What the header of a file of labels says. For entities, {@code label} and {@code second} are both
 * the entity's column.
 *
 * @param sources the columns that name the source of the first and of the second id, or none
 */
record LabelColumns(Kind kind, int first, int second, int label, List<Integer> sources) {
  enum Kind {
    TRUE_PAIRS,
    LABELLED_PAIRS,
    ENTITIES
  }

  /** Splink's label, which is the probability of a match. */
  static final String SCORE = "clerical_match_score";

  static final Set<String> LABELS =
      Set.of("label", "match", "is_match", "matching", "duplicate", SCORE);

  private static final List<String> SOURCES = List.of("source_dataset_l", "source_dataset_r");

  private static final Set<String> ENTITIES =
      Set.of("entity", "entity_id", "cluster", "cluster_id");
  private static final Set<String> IDS = Set.of("id", "record", "record_id", "rec_id", "unique_id");
  private static final Set<String> ROW_NUMBERS =
      Set.of("pair", "pair_id", "row", "row_id", "index");
  private static final Pattern ID_WORD = Pattern.compile("(?<![a-z])id|id[0-9]?$");
  private static final Pattern GROUP_WORD = Pattern.compile("(?<![a-z])(cluster|group)");
  private static final Pattern ENTITY_WORD =
      Pattern.compile(GROUP_WORD + "|(?<![a-z])(entity|true|truth|gold)");
  private static final Pattern PAIR_WORD =
      Pattern.compile("match|dup|pair|other|same|right|second|(?<![a-z])[rb2]$|id2$");
  private static final Pattern SIDE =
      Pattern.compile("left|right|[12]|(?<![a-z])[lrabxy](?=table|[^a-z]|$)");

  LabelColumns(Kind kind, int first, int second, int label) {
    this(kind, first, second, label, List.of());
  }

  /** Takes two or more canonical names. Gives nothing if they leave a column in doubt. */
  static Optional<LabelColumns> of(List<String> names) {
    if (isSplinks(names)) {
      return splinks(names);
    }
    // Splink's clusters have their source where others have the id.
    int source = names.subList(0, 2).indexOf("source_dataset");
    if (source >= 0 && names.containsAll(List.of("unique_id", "cluster_id"))) {
      int entity = names.indexOf("cluster_id");
      return Optional.of(
          new LabelColumns(
              Kind.ENTITIES, names.indexOf("unique_id"), entity, entity, List.of(source)));
    }
    if (names.size() > 2 && startsWithPair(names)) {
      return labelled(names);
    }
    if (ENTITIES.contains(names.get(1)) || namesEntities(names, 1)) {
      return Optional.of(new LabelColumns(Kind.ENTITIES, 0, 1, 1));
    }
    boolean entityFirst =
        IDS.contains(names.get(1))
            ? ENTITIES.contains(names.get(0)) || namesEntities(names, 0)
            : GROUP_WORD.matcher(names.get(0)).find()
                && namesEntities(names, 0)
                && !namesPair(names.get(1));
    if (entityFirst) {
      return Optional.of(new LabelColumns(Kind.ENTITIES, 1, 0, 0));
    }
    return names.size() == 2
        ? Optional.of(new LabelColumns(Kind.TRUE_PAIRS, 0, 1, 1))
        : labelled(names);
  }

  static boolean isSplinks(List<String> names) {
    return SOURCES.stream().anyMatch(names::contains)
        || (names.contains(SCORE) && !splinkIds(names).isEmpty());
  }

  /** Splink's columns are known by their names, in any order. */
  private static Optional<LabelColumns> splinks(List<String> names) {
    List<Integer> ids = splinkIds(names);
    List<Integer> sources = SOURCES.stream().map(names::indexOf).filter(at -> at >= 0).toList();
    List<String> labels =
        names.contains(SCORE) ? List.of(SCORE) : names.stream().filter(LABELS::contains).toList();
    if (ids.isEmpty() || sources.size() == 1 || labels.size() > 1) {
      return Optional.empty();
    }
    if (labels.isEmpty()) {
      return Optional.of(
              new LabelColumns(Kind.TRUE_PAIRS, ids.get(0), ids.get(1), ids.get(1), sources))
          .filter(_ -> names.size() == ids.size() + sources.size());
    }
    int label = names.indexOf(labels.getFirst());
    return Optional.of(
        new LabelColumns(Kind.LABELLED_PAIRS, ids.get(0), ids.get(1), label, sources));
  }

  /** The columns unique_id_l and unique_id_r, or else the only two ids named so, or none. */
  private static List<Integer> splinkIds(List<String> names) {
    List<String> stems =
        names.stream()
            .filter(name -> name.endsWith("_l"))
            .map(name -> name.substring(0, name.length() - "_l".length()))
            .filter(stem -> ID_WORD.matcher(stem).find() && names.contains(stem + "_r"))
            .toList();
    String stem = stems.size() == 1 ? stems.getFirst() : "unique_id";
    return stems.contains(stem)
        ? List.of(names.indexOf(stem + "_l"), names.indexOf(stem + "_r"))
        : List.of();
  }

  /** Whether a column under a header of true pairs could hold the other's entities too. */
  static boolean mayNameEntities(List<String> names, int column) {
    String own = names.get(column);
    String other = names.get(1 - column);
    return (column == 1 && IDS.contains(other) && !namesPair(own))
        || (namesGroup(own) && !namesGroup(other) && !namesPair(other));
  }

  private static boolean namesGroup(String name) {
    return name.matches("(?s).*(?<![a-z])entity.*") || GROUP_WORD.matcher(name).find();
  }

  private static Optional<LabelColumns> labelled(List<String> names) {
    int label =
        IntStream.range(2, names.size())
            .filter(i -> LABELS.contains(names.get(i)))
            .findFirst()
            .orElse(LABELS.contains(names.getFirst()) ? 0 : 2);
    int first = label == 0 ? 1 : 0;
    List<Integer> ids = LABELS.contains(names.get(2)) ? List.of() : sides(names);
    boolean rowNumber = ROW_NUMBERS.contains(names.get(first)) && !LABELS.contains(names.get(2));
    // Two such columns further on describe the records, unless the first two cannot be the ids.
    if (ids.isEmpty() || (ids.getFirst() > first + 1 && !rowNumber)) {
      if (rowNumber) {
        return Optional.empty();
      }
      ids = List.of(first, first + 1);
    }
    return ids.contains(label)
        ? Optional.empty()
        : Optional.of(new LabelColumns(Kind.LABELLED_PAIRS, ids.get(0), ids.get(1), label));
  }

  /** Whether one of the first two columns is a side of a pair of records. */
  private static boolean startsWithPair(List<String> names) {
    List<Integer> sides = sides(names);
    if (sides.isEmpty() || sides.getFirst() > 1) {
      return false;
    }
    String first = names.get(sides.getFirst());
    return !first.equals(names.get(sides.getLast())) && !ENTITY_WORD.matcher(first).find();
  }

  /** The first two columns of ids that differ only in their side, as id_l and id_r do, or none. */
  private static List<Integer> sides(List<String> names) {
    Map<String, Integer> seen = new HashMap<>();
    for (int i = 0; i < names.size(); i++) {
      String name = SIDE.matcher(names.get(i)).replaceAll("?");
      Integer other = ID_WORD.matcher(names.get(i)).find() ? seen.putIfAbsent(name, i) : null;
      if (other != null) {
        return List.of(other, i);
      }
    }
    return List.of();
  }

  /** Whether one of the first two columns, and only that one, is called like true_id. */
  private static boolean namesEntities(List<String> names, int column) {
    return ENTITY_WORD.matcher(names.get(column)).find()
        && !ENTITY_WORD.matcher(names.get(1 - column)).find()
        && !namesPair(names.get(column).replaceFirst("dup\\w*?_(group|cluster)", ""))
        && names.stream().noneMatch(LABELS::contains);
  }

  private static boolean namesPair(String name) {
    return PAIR_WORD.matcher(name).find();
  }

  /** The column of a pair's first or second id. */
  int id(int side) {
    return side == 0 ? first : second;
  }
}

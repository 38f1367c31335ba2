import module java.base;

import tools.jackson.databind.JsonNode;

/**
 * What every publication said of the records that matter, worked out from the latest publication
 * and the changes of each.
 */
final class Publications {
  private record Move(String record, String from, String to) {}

  /** By record, its entity from each publication on. An empty text stands for none. */
  private final Map<String, NavigableMap<Long, String>> entities = new HashMap<>();

  /** By entity, the sum of its members' hashes from each publication on. */
  private final Map<String, NavigableMap<Long, Long>> members = new HashMap<>();

  private final long latest;
  private final long latestPartition;

  /**
   * It knows these records, all that have moved, and the other members of their entities. Unless it
   * may {@code scan}, it trusts look-ups of the latest publication, and knows no partition.
   */
  Publications(Catalogue catalogue, Set<String> records, boolean scan) throws IOException {
    long first = catalogue.firstPublication;
    latest = catalogue.watcher.latest();
    latestPartition =
        scan ? Partition.of(catalogue.cluster.launcher, "published", catalogue.dataset) : 0;
    Map<Long, List<Move>> moves = new ConcurrentHashMap<>();
    Time.inParallel(
        (int) (latest - first),
        32,
        step -> moves.put(latest - step, moves(catalogue, latest - step)));
    Set<String> wanted = new HashSet<>();
    moves.values().stream()
        .flatMap(List::stream)
        .forEach(move -> Collections.addAll(wanted, move.from, move.to));
    if (scan) {
      scan(catalogue, records, wanted);
    } else {
      lookUp(catalogue, records, wanted);
    }
    for (long number = latest; number > first; number--) {
      for (Move move : moves.get(number)) {
        Audit.require(
            entityOf(move.record, number).equals(move.to),
            "publication " + number + " does not fit " + move);
        moveBack(move, number);
      }
    }
  }

  private void scan(Catalogue catalogue, Set<String> records, Set<String> wanted) {
    Launcher launcher = catalogue.cluster.launcher;
    launcher.rows(
        row -> {
          if (records.contains(row[0])) {
            wanted.add(row[1]);
          }
        },
        "published",
        catalogue.dataset);
    launcher.rows(
        row -> {
          if (wanted.contains(row[1])) {
            moveBack(new Move(row[0], row[1], ""), latest + 1);
          }
        },
        "published",
        catalogue.dataset);
  }

  private void lookUp(Catalogue catalogue, Set<String> records, Set<String> wanted) {
    List<String> queries =
        Stream.concat(
                records.stream().map(id -> "record=" + id),
                wanted.stream().filter(id -> !id.isEmpty()).map(id -> "id=" + id))
            .toList();
    Map<String, String> found = new ConcurrentHashMap<>();
    Time.inParallel(
        queries.size(),
        256,
        place ->
            catalogue
                .entity(queries.get(place))
                .ifPresent(entity ->
                    entity
                        .get("members")
                        .forEach(
                            id -> found.put(id.asString(), entity.get("entity_id").asString()))));
    found.forEach((record, entity) -> moveBack(new Move(record, entity, ""), latest + 1));
  }

  /** Stands for an answer to {@code entity}. */
  static long digest(String entity, long members) {
    return Partition.hash(entity) ^ members;
  }

  String entityOf(String record, long publication) {
    return valueAt(entities.get(record), publication, "");
  }

  /** The digest of a record's entity, or 0. */
  long lookUp(String record, long publication) {
    String entity = entityOf(record, publication);
    return entity.isEmpty() ? 0 : digest(entity, valueAt(members.get(entity), publication, 0L));
  }

  /** See {@link Partition}. */
  long partition(long publication) {
    return latestPartition
        + members.values().stream()
            .mapToLong(sums ->
                Partition.share(valueAt(sums, publication, 0L))
                    - Partition.share(valueAt(sums, latest, 0L)))
            .sum();
  }

  /** The histories grow backwards, so the entry under 0 holds until the earliest known move. */
  private void moveBack(Move move, long publication) {
    long hash = Partition.hash(move.record);
    setBefore(entities, move.record, publication, "", _ -> move.from);
    if (!move.from.isEmpty()) {
      setBefore(members, move.from, publication, 0L, sum -> sum + hash);
    }
    if (!move.to.isEmpty()) {
      setBefore(members, move.to, publication, 0L, sum -> sum - hash);
    }
  }

  private static <V> void setBefore(
      Map<String, NavigableMap<Long, V>> histories,
      String key,
      long publication,
      V none,
      UnaryOperator<V> change) {
    NavigableMap<Long, V> history =
        histories.computeIfAbsent(key, _ -> new TreeMap<>(Map.of(0L, none)));
    history.putIfAbsent(publication, history.get(0L));
    history.put(0L, change.apply(history.get(0L)));
  }

  private static <V> V valueAt(NavigableMap<Long, V> history, long publication, V none) {
    return history == null ? none : history.floorEntry(publication).getValue();
  }

  private static List<Move> moves(Catalogue catalogue, long publication) {
    String path =
        "datasets/%s/publications/%d/changes?limit=100".formatted(catalogue.dataset, publication);
    List<Move> moves = new ArrayList<>();
    for (String start = ""; start != null; ) {
      JsonNode page = catalogue.cluster.api.get(path + start);
      for (JsonNode row : page.get("changes")) {
        moves.add(
            new Move(
                row.get("id").asString(),
                row.get("old_entity_id").asString(""),
                row.get("new_entity_id").asString("")));
      }
      start = page.hasNonNull("next") ? "&start=" + page.get("next") : null;
    }
    return moves;
  }
}

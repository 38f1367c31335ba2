import module java.base;

import tools.jackson.databind.JsonNode;

/**
 * Checks a run once it has ended, so that no check is timed. It leaves the data set changed.
 *
 * <p>No answer names its publication, so each must fit one that was the latest at some moment of
 * its request.
 */
final class Audit {
  private final Catalogue catalogue;
  private final Launcher launcher;
  private final List<Readers.Read<Long>> lookUps;
  private final List<Readers.Read<String>> matches;
  private final List<Load> loads;

  /** Each changed record's changes, in order, with their loads. */
  private final Map<String, List<Map.Entry<Load.Change, Load>>> changes = new TreeMap<>();

  Audit(Catalogue catalogue, List<Day> days) {
    this.catalogue = catalogue;
    launcher = catalogue.cluster.launcher;
    lookUps = days.stream().flatMap(day -> day.lookUps.reads.stream()).toList();
    matches = days.stream().flatMap(day -> day.matches.reads.stream()).toList();
    loads = catalogue.loads.stream().sorted(Comparator.comparingLong(load -> load.batch)).toList();
    for (Load load : loads) {
      load.changes.forEach(change ->
          changes
              .computeIfAbsent(change.after().id(), _ -> new ArrayList<>())
              .add(Map.entry(change, load)));
    }
  }

  static void require(boolean right, String otherwise) {
    if (!right) {
      throw new IllegalStateException("WRONG: " + otherwise);
    }
  }

  /** Compares the report of a job that built on others with that of a full job. */
  static void requireFigures(JsonNode built, JsonNode full) {
    for (String figure : List.of("records", "pairs", "scores")) {
      require(built.get(figure).equals(full.get(figure)), "the last job's " + figure);
    }
  }

  /** Says what it has checked. */
  String run(int samples) throws IOException {
    Publications publications = checkReads(true);
    double threshold = checkLatest(publications);
    List<Long> sampled = sample(samples);
    long later = catalogue.watcher.latest();
    for (long number : sampled.reversed()) {
      goBack(later, number);
      requireEntities(catalogue.fullJob(), publications, number);
      later = number;
    }
    if (!matches.isEmpty()) {
      checkMatches(publications, threshold);
    }
    return "checked: %d look-ups, %d matches, %d changed records, and publications %s and %d against full jobs"
        .formatted(
            lookUps.size(), matches.size(), changes.size(), sampled, catalogue.watcher.latest());
  }

  /** For a night that no client can read whole. It checks the matches' entities, but no scores. */
  String spotCheck() throws IOException {
    catalogue.cluster.api.limitTo(Integer.MAX_VALUE);
    Publications publications = checkReads(false);
    for (Readers.Read<String> read : matches) {
      require(
          possible(read)
              .anyMatch(number ->
                  rowsOf(read).stream()
                      .allMatch(row -> publications.entityOf(row[1], number).equals(row[2]))),
          "the entities in " + read);
    }
    System.out.printf(
        "checked: %d look-ups, the entities of %d matches, and %d changed records%n",
        lookUps.size(), matches.size(), changes.size());
    List<String> live =
        changes.keySet().stream()
            .filter(id -> !changes.get(id).getLast().getKey().after().deleted())
            .toList();
    return new SpotCheck(catalogue, live).run();
  }

  private Publications checkReads(boolean scan) throws IOException {
    Set<String> records = new HashSet<>();
    lookUps.forEach(read -> records.add(recordOf(read)));
    matches.forEach(read -> rowsOf(read).forEach(row -> records.add(row[1])));
    Publications publications = new Publications(catalogue, records, scan);
    checkStamps();
    for (Readers.Read<Long> read : lookUps) {
      if (possible(read)
          .noneMatch(number -> publications.lookUp(recordOf(read), number) == read.answer())) {
        require(false, "the entity of " + recordOf(read) + " in " + read);
      }
    }
    return publications;
  }

  /** The latest publication has each record's last change. */
  private void checkStamps() {
    List<List<String>> chunks =
        changes.keySet().stream().gather(Gatherers.windowFixed(Watcher.IDS_IN_A_REQUEST)).toList();
    Time.inParallel(
        chunks.size(),
        32,
        chunk -> {
          Map<String, Long> stamps = catalogue.watcher.stamps(chunks.get(chunk));
          for (String id : chunks.get(chunk)) {
            Version last = changes.get(id).getLast().getKey().after();
            require(
                Objects.equals(stamps.get(id), last.deleted() ? null : last.stamp()),
                id + " lacks its last change");
          }
        });
  }

  /** Returns the job's threshold. */
  private double checkLatest(Publications publications) throws IOException {
    String job = catalogue.publishedJob();
    JsonNode built = catalogue.report(job);
    double threshold = built.get("threshold").asDouble();
    long matched = digestOfMatches(job, threshold);
    String full = catalogue.fullJob();
    requireFigures(built, catalogue.report(full));
    require(matched == digestOfMatches(full, threshold), "the matches of " + job);
    requireEntities(full, publications, catalogue.watcher.latest());
    return threshold;
  }

  private void requireEntities(String full, Publications publications, long number)
      throws IOException {
    require(
        Partition.of(launcher, "entities", full) == publications.partition(number),
        "the entities of publication " + number);
    launcher.run("drop", "job", full);
  }

  /**
   * Evenly spread publications, among those of which it is known for every load if they have it.
   */
  private List<Long> sample(int count) {
    Set<Long> unsure = new HashSet<>();
    loads.forEach(load -> LongStream.range(load.notIn + 1, load.in).forEach(unsure::add));
    List<Long> known =
        LongStream.range(catalogue.firstPublication + 1, catalogue.watcher.latest())
            .boxed()
            .filter(number -> !unsure.contains(number))
            .toList();
    return IntStream.rangeClosed(1, known.isEmpty() ? 0 : count)
        .mapToObj(place -> known.get(place * known.size() / (count + 1)))
        .distinct()
        .toList();
  }

  /** Takes the data set from one publication's records back to an earlier one's. */
  private void goBack(long later, long earlier) {
    Map<String, Version> versions = new TreeMap<>();
    for (Load load : loads) {
      if (load.in > earlier && load.in <= later) {
        for (Load.Change change : load.changes) {
          versions.putIfAbsent(
              change.after().id(),
              change.before() == null ? change.after().asDeletion(0) : change.before());
        }
      }
    }
    save(versions.values().stream().collect(Collectors.groupingBy(Version::source)));
  }

  /**
   * One full job scores the asked records against the unchanged ones and against every version of
   * the changed ones. The n-th versions get the source {@code vN-SOURCE}, so they keep their 001.
   */
  private void checkMatches(Publications publications, double threshold) {
    Map<String, List<Version>> added = new HashMap<>();
    added.put(
        "probe",
        matches.stream()
            .map(Readers.Read::key)
            .distinct()
            .map(key -> Readers.probe(catalogue.night, key))
            .toList());
    for (String id : changes.keySet()) {
      List<Version> versions = versionsOf(id);
      for (int place = 0; place < versions.size(); place++) {
        Version version = versions.get(place);
        if (version != null && !version.deleted()) {
          added
              .computeIfAbsent("v" + place + "-" + version.source(), _ -> new ArrayList<>())
              .add(version);
        }
      }
    }
    save(added);
    Map<String, Map<String, Double>> scores = new HashMap<>();
    String full = catalogue.fullJob();
    launcher.rows(
        pair -> {
          for (int side = 0; side < 2; side++) {
            String other = pair[1 - side];
            if (pair[side].startsWith("probe:")
                && !other.startsWith("probe:")
                && !changes.containsKey(other)) {
              scores
                  .computeIfAbsent(pair[side], _ -> new HashMap<>())
                  .put(other, Double.valueOf(pair[2]));
            }
          }
        },
        "pairs",
        full,
        "--min-score=" + threshold);
    launcher.run("drop", "job", full);
    for (Readers.Read<String> read : matches) {
      Map<String, Double> expected =
          scores.getOrDefault(Readers.probe(catalogue.night, read.key()).id(), Map.of());
      if (possible(read).noneMatch(number -> fits(rowsOf(read), expected, publications, number))) {
        require(false, "the matches in " + read + ", where a full job has " + expected);
      }
    }
  }

  private boolean fits(
      List<String[]> rows, Map<String, Double> expected, Publications publications, long number) {
    Map<String, Double> found = new HashMap<>();
    for (String[] row : rows) {
      if (found.put(row[1], Double.valueOf(row[3])) != null
          || !publications.entityOf(row[1], number).equals(row[2])) {
        return false;
      }
    }
    return Stream.concat(
            found.keySet().stream(),
            expected.keySet().stream().map(id -> id.substring(id.indexOf('-') + 1)))
        .distinct()
        .allMatch(id ->
            namesIn(id, number)
                .anyMatch(name -> Objects.equals(expected.get(name), found.get(id))));
  }

  /** The ids, in the job of all versions, of the versions that a publication may have. */
  private Stream<String> namesIn(String id, long publication) {
    List<Map.Entry<Load.Change, Load>> history = changes.get(id);
    if (history == null) {
      return Stream.of(id);
    }
    long surely = history.stream().filter(change -> change.getValue().in <= publication).count();
    long perhaps = history.stream().filter(change -> change.getValue().notIn < publication).count();
    return LongStream.rangeClosed(surely, perhaps).mapToObj(place -> "v" + place + "-" + id);
  }

  /** The first is null for a record that the first night lacked. */
  private List<Version> versionsOf(String id) {
    List<Version> versions = new ArrayList<>();
    versions.add(changes.get(id).getFirst().getKey().before());
    changes.get(id).forEach(change -> versions.add(change.getKey().after()));
    return versions;
  }

  private LongStream possible(Readers.Read<?> read) {
    return LongStream.rangeClosed(read.least(), catalogue.watcher.latestAt(read.answered()));
  }

  private String recordOf(Readers.Read<?> read) {
    return catalogue.night.sample.get(read.key()).id();
  }

  private static List<String[]> rowsOf(Readers.Read<String> read) {
    return read.answer().lines().skip(1).map(line -> line.split(",", -1)).toList();
  }

  private void save(Map<String, List<Version>> bySource) {
    List<String> sources = List.copyOf(bySource.keySet());
    Time.inParallel(
        sources.size(),
        8,
        place -> catalogue.save(sources.get(place), bySource.get(sources.get(place))));
  }

  private long digestOfMatches(String job, double threshold) {
    LongAdder sum = new LongAdder();
    launcher.rows(
        pair -> sum.add(Partition.hash(String.join(",", pair))),
        "pairs",
        job,
        "--min-score=" + threshold);
    return sum.sum();
  }
}

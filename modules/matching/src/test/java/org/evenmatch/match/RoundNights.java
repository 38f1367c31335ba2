package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.EntryFormat;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.TableKeys;
import org.evenmatch.analysis.VersionRows;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.diff.ChangedRecords;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.RecordIndex;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.RandomLists;
import org.evenmatch.score.ReferenceScorer;
import org.evenmatch.table.HashSpan;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;

/** A data set, its live records, and the latest job on it. */
final class RoundNights {
  /** What the records are like. */
  enum Shape {
    PLAIN(4, false, 0),
    WIDE(400, false, 0),
    LARGE(9, true, 0),
    WIDE_AND_LARGE(300, true, 0),
    SOME_DOZEN_KEYS(60, false, 0),
    FACTORED(4, false, 9),
    PACKED(4, false, 9);

    final int mostTags;
    final boolean longNotes;
    final int moreComparisons;

    Shape(int mostTags, boolean longNotes, int moreComparisons) {
      this.mostTags = mostTags;
      this.longNotes = longNotes;
      this.moreComparisons = moreComparisons;
    }
  }

  record Version(Map<String, List<String>> fields) {
    List<String> get(String field) {
      // The numbered fields are derived copies.
      return fields.getOrDefault(field.startsWith("title") ? "title" : field, List.of());
    }

    Stream<String> keys() {
      return Stream.concat(get("work").stream(), get("tags").stream());
    }
  }

  record Reference(List<String> pairs, Histogram scores) {}

  private static final List<String> FIELDS = List.of("work", "tags", "title", "note", "parts");

  private final MemoryFiles files;
  private final Path scratch;

  private final Shape shape;
  private final Random random;
  final int size;
  private final String yaml;
  private final JobSpec job;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Map<String, Version>> earlier = new ArrayList<>();
  Map<String, Version> live = Map.of();
  private Snapshot seen;
  MatchPass last;
  Manifest stacked;
  KeyLayout layout;
  LongSummaryStatistics comparisons;
  final List<String> stages = new ArrayList<>();
  private int added;
  private int workers;

  RoundNights(Shape shape, Random random, int size, MemoryFiles files, Path scratch) {
    this.files = files;
    this.scratch = scratch;
    this.shape = shape;
    this.random = random;
    this.size = size;
    yaml =
        """
          dataset: d
          blocking: [[work], [tags]]
          compare:
            - {field: work, levels: [{exact: true, weight: 3}]}
            - {field: tags, levels: [{exact: true, weight: 2.5}], else: -1}
            - {field: note, levels: [{exact: true, weight: 1}]}
            - {field: title, levels: [{exact: true, weight: 9}, {jaro_winkler: 0.8, weight: 4}]}
          """
            + IntStream.range(0, shape.moreComparisons)
                .mapToObj(
                    "  - {field: title%d, levels: [{levenshtein: 1, weight: 0.5}]}\n"::formatted)
                .collect(Collectors.joining())
            + (shape == Shape.PACKED
                ? "  - {field: parts, levels: [{token_overlap: 1, weight: 0.3}]}\n"
                : "")
            + IntStream.range(0, shape.moreComparisons)
                .mapToObj("title%d: {from: title}"::formatted)
                .collect(Collectors.joining(", ", "fields: {", "}"));
    job = JobFile.parse(yaml);
    change(2 * size);
  }

  /** Adds, replaces or deletes so many records. */
  void change(int count) {
    Map<String, Optional<Version>> rows = new TreeMap<>();
    for (int row = 0; row < count; row++) {
      rows.put(
          "r" + random.nextInt(size),
          random.nextInt(6) == 0 ? Optional.empty() : Optional.of(version("w" + skewed(size))));
    }
    load(rows);
  }

  /** Adds records with one key, and with a second that only some of them have. */
  void growBlock(int count) {
    Map<String, Optional<Version>> rows = new TreeMap<>();
    for (int row = 0; row < count; row++) {
      Version version = version("giant");
      version.fields.put("work", List.of("giant"));
      version.fields.put("tags", List.of("inner" + row % 40));
      rows.put("g" + added++, Optional.of(version));
    }
    load(rows);
  }

  /** Stores all records again, and changes one. */
  void dump() {
    Map<String, Optional<Version>> rows = new TreeMap<>();
    live.forEach((id, version) -> rows.put(id, Optional.of(version)));
    rows.put("r0", Optional.of(version("w0")));
    load(rows);
  }

  void undo() {
    if (batches.size() > 1) {
      batches.removeLast();
      live = earlier.removeLast();
    }
  }

  void load(Map<String, Optional<Version>> rows) {
    load(null, rows);
  }

  /** The ids begin with the source, if there is one. */
  void load(String source, Map<String, Optional<Version>> rows) {
    earlier.add(live);
    live = new TreeMap<>(live);
    List<String> ids = List.copyOf(rows.keySet());
    BitSet deletions = new BitSet();
    for (int row = 0; row < ids.size(); row++) {
      deletions.set(row, live.compute(ids.get(row), (id, _) -> rows.get(id).orElse(null)) == null);
    }
    List<Version> versions =
        rows.values().stream().map(row -> row.orElse(new Version(Map.of()))).toList();
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(chunk(ids, versions, deletions));
      batches.add(writer.finish(source, false));
    }
  }

  private static RecordChunk chunk(List<String> ids, List<Version> versions, BitSet deletions) {
    Map<String, Column> columns = new LinkedHashMap<>();
    FIELDS.forEach(field -> columns.put(field, column(versions, field)));
    return new RecordChunk(Column.of(ids.stream().map(List::of).toList()), columns, deletions);
  }

  Snapshot snapshot() {
    return new Snapshot(List.copyOf(batches));
  }

  void first(LocalFlows flows, UnaryOperator<List<Key>> sampled) {
    run(flows, flow -> MatchPass.full(flow, yaml, job, snapshot(), sampled));
    stacked = last.manifest();
  }

  MatchPass next(LocalFlows flows) {
    StoredTables rows = new StoredTables(last.analysis().save(files));
    StoredAnalysis parent = StoredAnalysis.read(files, rows.analysis()).orElseThrow();
    run(
        flows,
        flow -> {
          SnapshotChanges since = SnapshotChanges.between(seen, snapshot());

          Set<String> fields = job.loadedFields();
          ChangedRecords diff =
              ChangedRecords.upTo(flow, "diff", seen, since, fields, rows, Long.MAX_VALUE)
                  .orElseThrow();
          MatchPass pass =
              new ChangeRound(
                      yaml,
                      job,
                      parent,
                      rows,
                      last.findings(),
                      snapshot(),
                      Changes.of(flow, diff, fields),
                      Long.MAX_VALUE)
                  .run(flow);
          layout =
              flow.decide("change-layout", KeyLayout.class, () -> fail("the round decided it"));
          return pass;
        });
    stacked = new Manifests(stacked).add(stacked).add(last.manifest()).build(null, last.gone());
    return last;
  }

  /** The tables must list each live record under its id and keys, and nothing else. */
  void checkTables() {
    JobTables tables = last.analysis().tables();
    TableKeys tableKeys = tables.tableKeys();
    Preparer preparer = new Preparer(job.keysOnly());
    List<String> expected = new ArrayList<>();
    live.forEach(
        (id, version) -> {
          RecordChunk row = chunk(List.of(id), List.of(version), new BitSet());
          Keys keys = preparer.prepare(row).keys();
          long number =
              tables
                  .keys()
                  .find(files, TableKeys.ofId(row.ids(), 0))
                  .findFirst()
                  .orElseThrow()
                  .number();
          VersionRows rows = new VersionRows(job);
          rows.add(
              tables.rowsOf(files, number).stream().findFirst().orElseThrow().value().reader());
          RecordChunk stored = rows.take();
          assertThat(stored.ids().text(0)).isEqualTo(id);
          job.loadedFields()
              .forEach(
                  field -> assertThat(stored.field(field).texts(0)).isEqualTo(version.get(field)));
          expected.add(TableKeys.ofId(row.ids(), 0) + " " + number);
          for (int key = 0; key < keys.rowStarts()[1]; key++) {
            expected.add(tableKeys.of(keys.high()[key], keys.low()[key]) + " " + number);
          }
        });
    assertThat(
            tables.keys().read(files, HashSpan.ALL).stream()
                .map(row -> row.hash() + " " + row.value().number())
                .sorted()
                .toList())
        .isEqualTo(expected.stream().sorted().toList());
  }

  /** The index must name each of the new layer's files for every record with a pair in it. */
  void checkIndex() {
    List<String> ids = List.copyOf(live.keySet());
    RecordIndex index = new RecordIndex(stacked);
    Preparer preparer = new Preparer(job.keysOnly());
    for (String id : ids) {
      RecordChunk row = chunk(List.of(id), List.of(live.get(id)), new BitSet());
      index.add(EntryFormat.idHash(row.ids(), 0), preparer.prepare(row));
    }
    Map<Integer, BitSet> found = index.find(FileWork.Runner.here(files));
    int parts = stacked.parts().size();
    for (int part = parts - last.manifest().parts().size(); part < parts; part++) {
      BitSet missed = new BitSet();
      read(List.of(stacked.source(part))).stream()
          .flatMap(pair -> Stream.of(pair.split(" ", -1)).limit(2))
          .forEach(id -> missed.set(Collections.binarySearch(ids, id)));
      missed.andNot(found.getOrDefault(part, new BitSet()));
      assertThat(missed.stream()).as("records that the index misses").isEmpty();
    }
  }

  /** Among the workers that the last job used, which must be enough for its pairs. */
  double balance() {
    assertThat(comparisons.getCount())
        .isGreaterThanOrEqualTo(Math.min(workers, Math.ceilDiv(comparisons.getSum(), 200_000)));
    return comparisons.getMax() / comparisons.getAverage();
  }

  private void run(LocalFlows flows, Function<FlowContext, MatchPass> pass) {
    LocalFlows.Finished finished =
        flows.run(
            flow -> {
              last = pass.apply(noting(flow));
              return new Flow.Commit("", List.of());
            });
    workers = finished.comparisons().size();
    comparisons =
        finished.comparisons().values().stream()
            .mapToLong(n -> n)
            .filter(n -> n > 0)
            .summaryStatistics();
    seen = snapshot();
  }

  private FlowContext noting(FlowContext flow) {
    stages.clear();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().startsWith("submit")) {
            stages.add((String) arguments[0]);
          }
          try {
            return method.invoke(flow, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (FlowContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {FlowContext.class}, handler);
  }

  List<String> read(List<MaskedFile> parts) {
    Outcomes outcomes = new Outcomes(job.model());
    List<String> pairs = new ArrayList<>();
    for (MaskedFile part : parts) {
      PairScan scan = new PairScan(part, Double.NEGATIVE_INFINITY, null, 0, 0);
      while (scan != null) {
        PairScan.Answer answer = scan.run(files, () -> outcomes);
        answer.sections().forEach(found -> RandomCatalog.describe(found.decode(outcomes), pairs));
        scan = answer.next();
      }
    }
    Collections.sort(pairs);
    return pairs;
  }

  /** The pairs among some records that have a version which the other records lack. */
  Reference pairsOfOwnVersions(Map<String, Version> records, Map<String, Version> others) {
    List<String> ids = List.copyOf(records.keySet());
    List<Version> versions = List.copyOf(records.values());
    Column[] columns =
        job.model().fields().stream().map(field -> column(versions, field)).toArray(Column[]::new);
    ReferenceScorer scorer = new ReferenceScorer(job.model());
    Outcomes outcomes = new Outcomes(job.model());
    Reference found = new Reference(new ArrayList<>(), new Histogram(outcomes));
    BitSet done = new BitSet();
    for (int own = 0; own < ids.size(); own++) {
      if (versions.get(own).equals(others.get(ids.get(own)))) {
        continue;
      }
      done.set(own);
      Set<String> keys = versions.get(own).keys().collect(Collectors.toSet());
      for (int other = 0; other < ids.size(); other++) {
        if (!done.get(other) && versions.get(other).keys().anyMatch(keys::contains)) {
          long outcome = scorer.outcome(columns, own, columns, other);
          found.scores.add(outcome, 1);
          found.pairs.add(
              ids.get(Math.min(own, other))
                  + " "
                  + ids.get(Math.max(own, other))
                  + " "
                  + outcomes.score(outcome));
        }
      }
    }
    Collections.sort(found.pairs);
    return found;
  }

  private static Column column(List<Version> versions, String field) {
    return Column.of(versions.stream().map(version -> version.get(field)).toList());
  }

  /** Half of its tags occur only within its work's block. */
  private Version version(String work) {
    int tags =
        random.nextInt(random.nextInt(3) == 0 ? shape.mostTags : Math.min(9, shape.mostTags));
    Map<String, List<String>> fields = new HashMap<>();
    fields.put("work", random.nextInt(8) == 0 ? List.of() : List.of(work));
    fields.put(
        "tags",
        Stream.generate(
                () ->
                    random.nextBoolean()
                        ? work + "-" + skewed(shape.mostTags)
                        : "t" + skewed(size * tags))
            .limit(tags * 3L)
            .distinct()
            .limit(tags)
            .toList());
    fields.put(
        "title",
        random.nextInt(9) == 0 ? List.of() : List.of(Integer.toString(random.nextInt(700), 3)));
    fields.put("note", shape.longNotes ? RandomCatalog.note(random) : List.of());
    fields.put(
        "parts", shape == Shape.PACKED ? RandomLists.readings(random.nextInt(90)) : List.of());
    return new Version(fields);
  }

  private int skewed(int range) {
    return (int) (Math.pow(random.nextDouble(), 5) * range);
  }
}

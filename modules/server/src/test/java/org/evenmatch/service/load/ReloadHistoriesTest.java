package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.record.FieldNames;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.marc4j.marc.Record;

/**
 * Seeded histories of dumps, deltas, deletions, undos and compactions. The records must be those of
 * a map, and every answer and stored value must be that of a twin data set whose dumps reuse
 * nothing.
 */
class ReloadHistoriesTest extends DatasetsFixture {
  private static final List<String> SOURCES = List.of("s", "t");
  private static boolean hadDelta;

  /** A null value is a deletion. An unreadable record has only its id. */
  private record Entry(int id, @Nullable String value, boolean unreadable) {}

  private interface Change {
    Object apply(Datasets node, String dataset) throws IOException;
  }

  private final Map<String, Map<Integer, String>> model = new HashMap<>();
  private final Map<String, Map<Integer, String>> beforeLatest = new HashMap<>();
  private final Map<String, Set<Integer>> held = new HashMap<>();
  private final Map<String, Set<Integer>> heldBeforeLatest = new HashMap<>();
  private final Map<String, Map<String, String>> pinned = new HashMap<>();
  private Random random;
  private Datasets plain;
  private int ids;
  private String fileName;

  @AfterAll
  static void someDumpReusedRowsAndAnIndex() {
    assertThat(hadDelta).isTrue();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("reload.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void reuseChangesNoAnswer(int seed) throws IOException {
    random = new Random(seed);
    plain = node("p", new Datasets.Storage(files, files::sink, refs -> refs, _ -> List.of()));
    ids = 20 + random.nextInt(300);
    List<String> names =
        seed % 2 == 0 ? List.of("a.csv") : List.of("a.mrc", "a.mrc", "a.mrc", "a.xml", "a.mrk");
    fileName = names.getFirst();
    SOURCES.forEach(source -> model.put(source, new TreeMap<>()));
    SOURCES.forEach(source -> held.put(source, new TreeSet<>()));
    for (int step = 0; step < 40; step++) {
      fileName = random.nextInt(10) == 0 ? names.get(random.nextInt(names.size())) : fileName;
      String source = SOURCES.get(random.nextInt(4) / 3);
      switch (random.nextInt(12)) {
        case 0 -> load(source, disturbed(List.of()), null);
        case 1 -> delete(source);
        case 2 -> undo(source);
        case 3 -> compact();
        case 4 -> pin("pin" + random.nextInt(2));
        default -> dump(source);
      }
      eventually(() -> !cluster.read(state -> state.datasets().mayRelease()));
      collect();
      check();
      hadDelta |=
          snapshot("d").batches().stream()
              .anyMatch(
                  batch ->
                      batch.omissions() != null
                          && batch.index().stream().anyMatch(file -> file.delta() != null));
    }
    cluster.read(
        state -> {
          pinned.keySet().forEach(state.datasets()::unpin);
          return true;
        });
    both(
        (node, dataset) -> {
          node.drop(dataset, caller("k" + keys++));
          return "";
        });
    eventually(() -> collect() == 0);
  }

  private void dump(String source) throws IOException {
    List<Entry> entries = new ArrayList<>();
    model.get(source).forEach((id, value) -> entries.add(new Entry(id, value, false)));
    if (entries.size() < ids / 3) {
      IntStream.range(0, ids).forEach(id -> entries.add(new Entry(id, value(), false)));
    }
    int oneIn = random.nextInt(8) == 0 ? 3 : 100;
    entries.removeIf(_ -> random.nextInt(oneIn) == 0);
    load(
        source,
        disturbed(entries),
        random.nextBoolean() ? Replacement.upTo(100) : new Replacement(10, true, false));
  }

  /**
   * Adds, changes, repeats, deletes and spoils a few records. Values recur, and so do old versions.
   */
  private List<Entry> disturbed(List<Entry> calm) {
    List<Entry> entries = new ArrayList<>(calm);
    for (int n = random.nextInt(8); n >= 0; n--) {
      int id = random.nextInt(random.nextBoolean() ? 4 : ids);
      if (random.nextBoolean()) {
        entries.removeIf(entry -> entry.id() == id);
      }
      boolean odd = random.nextInt(5) == 0;
      entries.add(
          random.nextInt(entries.size() + 1),
          new Entry(id, odd && isMarc() ? null : value(), odd && !isMarc()));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(entries, random);
    }
    // No dump repeats the last one, which would not use up an undo.
    entries.add(new Entry(ids, "n" + keys, false));
    return entries;
  }

  private void load(String source, List<Entry> entries, @Nullable Replacement replacement)
      throws IOException {
    List<byte[]> parts =
        entries.stream()
            .gather(Gatherers.windowFixed(1 + entries.size() / (1 + random.nextInt(3))))
            .map(this::bytes)
            .toList();
    ReadOptions options = ReadOptions.DEFAULT.withSource(source);
    Change load =
        (node, dataset) ->
            node.load(
                dataset,
                caller("k" + keys++),
                options,
                replacement,
                parts.stream()
                    .map(part -> new Datasets.File(fileName, new ByteArrayInputStream(part)))
                    .iterator(),
                _ -> {});
    if (both(load)) {
      Map<Integer, String> records = changing(source);
      Set<Integer> sent = entries.stream().map(Entry::id).collect(Collectors.toSet());
      boolean bringsBack = held.get(source).removeAll(sent);
      if (replacement != null) {
        Set<Integer> lacking = new TreeSet<>(records.keySet());
        lacking.removeAll(sent);
        boolean damaged = entries.stream().anyMatch(Entry::unreadable);
        lacking.removeIf(id -> !damaged || (held.get(source).contains(id) && !bringsBack));
        records.keySet().removeIf(id -> !sent.contains(id) && !lacking.contains(id));
        held.put(source, lacking);
      }
      entries.stream()
          .filter(entry -> !entry.unreadable())
          .forEach(entry -> records.compute(entry.id(), (_, _) -> entry.value()));
    }
  }

  private void delete(String source) throws IOException {
    int id = random.nextInt(ids);
    ReadOptions options = ReadOptions.DEFAULT.withSource(source);
    if (both(
        (node, dataset) -> node.delete(dataset, caller("k" + keys++), options, csv("id\n" + id)))) {
      changing(source).remove(id);
      held.get(source).remove(id);
    }
  }

  private void undo(String source) throws IOException {
    if (both((node, dataset) -> node.undo(dataset, source, caller("k" + keys++)))) {
      model.put(source, beforeLatest.remove(source));
      held.put(source, heldBeforeLatest.remove(source));
    }
  }

  private void compact() {
    cluster.read(
        state -> {
          new CompactionFixture(scratch, state, files).compact(50);
          return true;
        });
  }

  private void pin(String name) {
    cluster.read(
        state -> {
          if (state.datasets().contains("d")) {
            state.datasets().unpin(name);
            state.datasets().pin("d", name);
            pinned.put(name, expected());
          }
          return true;
        });
  }

  private Map<Integer, String> changing(String source) {
    beforeLatest.put(source, new TreeMap<>(model.get(source)));
    heldBeforeLatest.put(source, new TreeSet<>(held.get(source)));
    return model.get(source);
  }

  /** Returns whether the change was accepted. */
  private boolean both(Change change) throws IOException {
    String answer = answer(change, datasets, "d");
    assertThat(answer).isEqualTo(answer(change, plain, "twin"));
    return !answer.startsWith("refused");
  }

  private static String answer(Change change, Datasets node, String dataset) throws IOException {
    String answer;
    try {
      answer = change.apply(node, dataset).toString();
    } catch (Failure failure) {
      assertThat(failure.kind()).isIn(Failure.Kind.BAD_INPUT, Failure.Kind.NOT_FOUND);
      answer = "refused: " + failure.getMessage();
    }
    return answer.replace("twin", "d").replaceAll("(batch|time|bytes)=[-0-9T:.Z]+", "");
  }

  private void check() {
    if (!cluster.read(state -> state.datasets().contains("d"))) {
      return;
    }
    assertThat(scan(snapshot("d"))).isEqualTo(expected());
    assertThat(lookUp("d")).isEqualTo(lookUp("twin")).hasSameSizeAs(expected());
    assertThat(snapshot("d").fields()).isEqualTo(snapshot("twin").fields());
    assertThat(datasets.queries().describe("d").live()).isEqualTo(expected().size());
    pinned.forEach(
        (name, records) ->
            assertThat(scan(cluster.query(new PinnedSnapshot(name)))).isEqualTo(records));
  }

  private Map<String, String> scan(Snapshot snapshot) {
    return TestSnapshots.read(files, snapshot, 2, "title");
  }

  /** Every stored value of every live record. */
  private Map<String, String> lookUp(String dataset) {
    Snapshot snapshot = snapshot(dataset);
    List<String> all =
        SOURCES.stream()
            .flatMap(source -> IntStream.rangeClosed(0, ids).mapToObj(id -> source + ":" + id))
            .toList();
    Set<String> fields = new TreeSet<>(snapshot.fields());
    fields.add(FieldNames.ORIGINAL);
    Map<String, String> found = new HashMap<>();
    RecordLookup.visit(
        FileWork.Runner.here(files),
        snapshot,
        all,
        fields,
        row -> {
          String values =
              fields.stream().map(field -> row.field(field).texts(0)).toList().toString();
          return found.put(row.ids().text(0), values + Arrays.toString(row.originals().get(0)))
              == null;
        });
    return found;
  }

  private Snapshot snapshot(String dataset) {
    return cluster.query(new CurrentBatches(dataset, null, null, Integer.MAX_VALUE)).batches();
  }

  private Map<String, String> expected() {
    Map<String, String> all = new HashMap<>();
    model.forEach(
        (source, records) -> records.forEach((id, value) -> all.put(source + ":" + id, value)));
    return all;
  }

  private String value() {
    return "v" + random.nextInt(3);
  }

  private boolean isMarc() {
    return !fileName.endsWith(".csv");
  }

  private byte[] bytes(List<Entry> entries) {
    if (isMarc()) {
      return MarcSamples.file(fileName, entries.stream().map(this::marc).toArray(Record[]::new));
    }
    String row = random.nextBoolean() ? "%s,%s\n" : "%2$s,%1$s\n";
    StringBuilder text = new StringBuilder(row.formatted("id", "title"));
    entries.forEach(
        entry -> text.append(row.formatted(entry.id(), entry.unreadable() ? "ÿ" : entry.value())));
    return text.toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Now and then a record differs only in what no field shows. */
  private Record marc(Entry entry) {
    Record record =
        MarcSamples.book(
            "" + entry.id(), "245 10$a" + entry.value(), "999   $a" + (random.nextInt(80) == 0));
    record.getLeader().setRecordStatus(entry.value() == null ? 'd' : 'n');
    return record;
  }
}

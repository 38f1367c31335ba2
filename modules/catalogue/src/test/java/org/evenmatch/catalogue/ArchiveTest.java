package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.catalogue.history.RewoundFlow;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.catalogue.search.PublishedRules;
import org.evenmatch.catalogue.search.WordSearch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.RemoteFiles;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.CommonValues;
import org.evenmatch.table.HashSpan;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every publication must read as it did when it was the latest, however it is stored by now. */
class ArchiveTest {
  private static final ArchiveFlow.Limits SMALL = new ArchiveFlow.Limits(4, 2, 12, 60, 400);

  /** What a publication showed. */
  private record State(
      Map<String, LastingId> ids, Set<String> merged, Map<LastingId, Long> times) {}

  @TempDir private Path scratch;
  private TestCatalogue test;
  private final NavigableMap<Long, State> states = new TreeMap<>();
  private final Set<LastingId> issued = new HashSet<>();

  @BeforeEach
  void begin() {
    test = new TestCatalogue(scratch, 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anyPublicationCanBeReadAndRevertedTo(int seed) {
    Random random = new Random(seed);
    change(random, 40);
    for (int step = 0; step < 45; step++) {
      if (step % 9 == 8) {
        revertTo(pick(random));
      } else if (step % 20 == 19) {
        test.become(test.catalogue.revert(test.catalogue.lastNumber(), null, 0));
        note();
      } else {
        change(random, random.nextInt(12) == 0 ? 30 : 1 + random.nextInt(3));
      }
      test.archive(SMALL);
      if (step == 30) {
        test.become(test.catalogue.trimBefore(9, test.files));
        states.headMap(9L).clear();
      }
      check(pick(random), pick(random));
    }
    states.keySet().forEach(number -> check(states.firstKey(), number));
    assertThat(test.catalogue.history(test.files).from(0).map(PublicationInfo::number))
        .containsExactlyElementsOf(states.keySet());
    assertThat(test.catalogue.whole()).hasSizeLessThan(states.size() * 2 / 3);
  }

  @Test
  void neitherTheCatalogueNorItsFilesGrowWithSmallPublications() {
    ArchiveFlow.Limits limits = new ArchiveFlow.Limits(4, 2, 100, 10_000, 10_000);
    for (int step = 0; step < 70; step++) {
      test.load("a", List.of(TestCatalogue.row("a:" + step % 5, step % 3, step)));
      test.publish(100);
      test.archive(limits);
    }
    PublicationHistory history = test.catalogue.history(test.files);
    assertThat(test.catalogue.files()).hasSizeLessThan(20);
    assertThat(history.segments()).hasSizeLessThan(6);
    assertThat(history.latestAt(history.get(33).time() + 50).number()).isEqualTo(33);
    assertThat(history.latestAt(-1).number()).isEqualTo(1);
    for (long time : List.of(-1L, history.get(1).time(), history.get(2).time(), Long.MAX_VALUE)) {
      assertThat(history.numberAt(time)).isEqualTo(history.latestAt(time).number());
    }

    test.become(test.catalogue.keepingRecordsFrom(69));
    test.archive(limits);
    assertThat(test.catalogue.history(test.files).segments())
        .allMatch(each -> each.images() == null);
    assertThatThrownBy(() -> test.catalogue.originOf(33)).hasMessageContaining("is older");
    assertThat(test.changes(33)).isNotEmpty();
  }

  @Test
  void otherCommonValuesKeepNoEditionWholeAndComeBackWithTheirPublication() throws IOException {
    Random random = new Random(1);
    List<CommonValues> tables = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      test.load("a", List.of(TestCatalogue.row("a:" + step % 5, step % 3, step)));
      test.publish(100);
      ByteWriter entries = new ByteWriter();
      IntStream.range(-4, 4)
          .filter(_ -> random.nextInt(4) > 0)
          .forEach(value -> CommonValues.writeEntry(value, 7, 2 + random.nextInt(2), entries));
      FileRef table = CommonValues.save(entries, test.files);
      tables.add(CommonValues.read(test.files, table));
      scoreLatestBy(table);
      test.archive(new ArchiveFlow.Limits(4, 2, 100, 10_000, 10_000));
    }
    assertThat(test.catalogue.archive().anchors()).isEmpty();
    for (int number = 1; number < 16; number++) {
      Catalogue.Kept then =
          (Catalogue.Kept) test.run(RewoundFlow.ofEdition(test.catalogue, number));
      CommonValues table = CommonValues.read(test.files, then.job().keys().commonValues());
      assertThat(table.agrees(tables.get(number - 1))).as("publication " + number).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 100})
  void soCanOneWhoseImagesAreTooManyOrTooLongForTheirHolders(int count) {
    test.source = new RemoteFiles(test.files);
    for (int step = 0; step < 7; step++) {
      String rest = Integer.toString(step).repeat(10_000);
      test.load(
          "a",
          IntStream.range(0, count)
              .mapToObj(id -> new TestSnapshots.Row("a:" + id, (100_000 + id) + rest))
              .toList());
      test.publish(100);
      note();
      test.archive(new ArchiveFlow.Limits(4, 2, 12, 1_000_000, 1_000_000));
    }
    assertThat(test.catalogue.publications()).hasSizeLessThan(7);
    states.keySet().forEach(number -> check(states.firstKey(), number));
  }

  @Test
  void smallPublicationsKeepTheirRecordsWithoutTheAnchorsBetweenThem() {
    Random random = new Random(4);
    for (int step = 0; step < 14; step++) {
      change(random, step == 0 ? 40 : 3);
      test.archive(new ArchiveFlow.Limits(4, 2, 100, 5, 400));
    }
    Catalogue now = test.catalogue;
    assertThat(now.archive().anchors())
        .hasSizeGreaterThan(2)
        .allMatch(anchor -> anchor.spare() != null);

    Archive thin = now.archive().withoutAnchors();
    test.become(
        new Catalogue(now.dataset(), now.lastNumber(), now.publications(), now.editions(), thin));

    states.keySet().forEach(number -> check(states.firstKey(), number));
  }

  @Test
  void otherFieldsKeepNoEditionWholeAndComeBackWithTheirPublication() {
    test.load("a", List.of(TestCatalogue.row("a:1", 1, 0)));
    for (int step = 0; step < 12; step++) {
      test.replace("b", TestCatalogue.row("b:1", step % 2, step), "note" + step);
      test.publish(100);
      note();
      test.archive(new ArchiveFlow.Limits(4, 2, 100, 10_000, 10_000));
    }

    assertThat(test.catalogue.archive().anchors()).isEmpty();
    states.keySet().forEach(number -> check(states.firstKey(), number));
    assertThat(merged(3, TableFormat.CSV, _ -> {}).getFirst()).endsWith(",v,note2");
    revertTo(3);
    assertThat(merged(13, TableFormat.CSV, _ -> {}).getFirst()).endsWith(",v,note2");
    PublishedRules rules = PublishedRules.read(test.files, test.latest(), null);
    PublishedRecords published =
        new PublishedRecords(
            test::publishedSnapshot, test.latest(), () -> rules, FileWork.Runner.here(test.files));
    ByteArrayOutputStream found = new ByteArrayOutputStream();
    new WordSearch(published, List.of("id=b:1"), null, null, 1).write(TableFormat.CSV, found);
    assertThat(found.toString(StandardCharsets.UTF_8)).startsWith("id,entity_id,v,note2\n");
  }

  private void scoreLatestBy(FileRef table) {
    Catalogue now = test.catalogue;
    Catalogue.Kept kept = now.editions().getFirst();
    PublishedJob job = kept.job();
    List<Catalogue.Kept> editions = new ArrayList<>(now.editions());
    editions.set(
        0,
        new Catalogue.Kept(
            new PublishedJob(
                job.id(), job.position(), job.lastChange(), job.keys().withoutTables(table)),
            kept.file(),
            kept.withdrawals(),
            kept.times(),
            kept.earlier()));
    test.catalogue =
        new Catalogue(now.dataset(), now.lastNumber(), now.publications(), editions, now.archive());
  }

  @Test
  void anIdOfARevertedStretchLeadsToItsLastMembersUnderTheirOldIds() {
    test.load("a", List.of(TestCatalogue.row("a:1", 1, 0), TestCatalogue.row("a:2", 1, 0)));
    test.publish(100);
    LastingId first = test.latest().entityOf("a:2").orElseThrow();
    test.rename("a", Map.of("a:2", "a:9"));
    test.publish(100);
    test.load("a", List.of(TestCatalogue.row("a:9", 2, 0)));
    test.publish(100);
    LastingId later = test.latest().entityOf("a:9").orElseThrow();
    test.revertTo(1);

    assertThat(later).isNotEqualTo(first);
    assertThat(test.latest().entity(later).orElseThrow().id()).isEqualTo(first);
  }

  @Test
  void churnAddsUpSinceTheFirstPublicationButNotWhatWasTakenBack() {
    IntFunction<List<TestSnapshots.Row>> gone =
        from ->
            IntStream.range(from, from + 600)
                .mapToObj(i -> new TestSnapshots.Row("a:" + i, null))
                .toList();
    test.load(
        "a",
        IntStream.range(0, 3_000)
            .mapToObj(i -> TestCatalogue.row("a:" + i, i / 1_500, 0))
            .toList());
    test.publish(100);
    ChurnGuard guard = new ChurnGuard(5);
    for (int again = 0; again < 3; again++) {
      test.load("a", gone.apply(0));
      test.publish(100);
      guard.check(test.catalogue, 1L, test.files);
      test.load(
          "a", IntStream.range(0, 600).mapToObj(i -> TestCatalogue.row("a:" + i, 0, 0)).toList());
      test.publish(100);
      guard.check(test.catalogue, 1L, test.files);
      test.archive(SMALL);
    }
    test.load("a", gone.apply(0));
    test.publish(100);
    guard.check(test.catalogue, 1L, test.files);
    test.load("a", gone.apply(600));
    test.publish(100);

    assertThatThrownBy(() -> guard.check(test.catalogue, 1L, test.files))
        .hasMessageContaining("1,200 of the 3,000 records of publication 1");
    long before = test.catalogue.history(test.files).get(8).time();
    guard.check(test.catalogue.at(before + Catalogue.DAY_MILLIS), 1L, test.files);
  }

  @Test
  void renamedRecordsAreNoChurnBesideRecordsThatCameAndWent() {
    BiConsumer<Integer, Integer> delete =
        (from, to) -> {
          test.load(
              "a",
              IntStream.range(from, to)
                  .mapToObj(i -> new TestSnapshots.Row("a:" + i, null))
                  .toList());
          test.publish(100);
          test.archive(SMALL);
        };
    List<TestSnapshots.Row> rows =
        IntStream.range(0, 3_000).mapToObj(i -> TestCatalogue.row("a:" + i, i % 300, 0)).toList();
    test.load("a", rows);
    test.load(
        "b", IntStream.range(0, 1_500).mapToObj(i -> TestCatalogue.row("b:" + i, i, 0)).toList());
    test.publish(100);
    for (int shift = 0; shift < 2; shift++) {
      test.rename(
          "b",
          IntStream.range(shift, 1_500 + shift)
              .boxed()
              .collect(Collectors.toMap(i -> "b:" + i, i -> "b:" + (i + 1))));
      test.publish(100);
    }
    delete.accept(0, 600);
    test.load("a", rows.subList(0, 600));
    test.publish(100);
    delete.accept(0, 600);
    ChurnGuard guard = new ChurnGuard(5);
    guard.check(test.catalogue, 1L, test.files);

    test.load("b", List.of(new TestSnapshots.Row("b:7", null)));
    delete.accept(600, 1_200);
    assertThatThrownBy(() -> guard.check(test.catalogue, 1L, test.files))
        .hasMessageContaining("1,201 of the 4,500")
        .hasMessageContaining("a (1,200), b (1).");
  }

  @Test
  void churnAddsUpAcrossATrim() {
    test.load(
        "a", IntStream.range(0, 3_000).mapToObj(i -> TestCatalogue.row("a:" + i, i, 0)).toList());
    test.publish(100);
    for (int from : List.of(0, 900)) {
      test.become(test.catalogue.hideBefore(test.catalogue.lastNumber(), test.files));
      test.load(
          "a",
          IntStream.range(from, from + 900)
              .mapToObj(i -> new TestSnapshots.Row("a:" + i, null))
              .toList());
      test.publish(100);
    }

    assertThat(catchThrowable(() -> new ChurnGuard(5).check(test.catalogue, 1L, test.files)))
        .hasMessageContaining("1,800 of the 3,000");
    assertThat(test.catalogue.visible().oldest()).isEqualTo(2);
    assertThatThrownBy(() -> test.catalogue.hideBefore(1, test.files))
        .hasMessageContaining("no publication 1");
    assertThat(test.catalogue.freeBefore(1)).isEqualTo(test.catalogue);
    assertThat(test.catalogue.freeBefore(3)).isEqualTo(test.catalogue.visible());
  }

  private long pick(Random random) {
    return List.copyOf(states.keySet()).get(random.nextInt(states.size()));
  }

  private void change(Random random, int count) {
    for (String source : List.of("a", "b")) {
      test.load(
          source,
          random
              .ints(source.equals("a") ? count : count / 2 + 1, 0, 30)
              .distinct()
              .mapToObj(
                  id ->
                      random.nextInt(5) == 0
                          ? new TestSnapshots.Row(source + ":" + id, null)
                          : TestCatalogue.row(
                              source + ":" + id, random.nextInt(25), random.nextInt(3)))
              .toList());
    }
    test.publish(100);
    note();
  }

  private void revertTo(long number) {
    State before = states.lastEntry().getValue();
    Map<LastingId, Long> times = times(test.catalogue, issued);
    test.revertTo(number);
    State after = note();
    // Just these are in an export since the publication before, so no other time may rise.
    Set<LastingId> changed = new HashSet<>();
    long revert = test.catalogue.lastNumber();
    PublishedChanges.between(test.files, test.catalogue, revert - 1, revert)
        .forEachEntity(test.files, HashSpan.ALL, changed::add);

    assertThat(after.ids).isEqualTo(states.get(number).ids);
    assertThat(after.merged).isEqualTo(states.get(number).merged);
    changed.forEach(id -> times.put(id, test.catalogue.latest().time()));
    assertThat(times(test.catalogue, issued)).isEqualTo(times);
    before.ids.forEach(
        (record, id) -> {
          if (!after.ids.containsValue(id) && after.ids.containsKey(record)) {
            assertThat(test.latest().entity(id)).as("the successor of " + id).isPresent();
          }
        });
  }

  private State note() {
    State state = read(test.catalogue.lastNumber());
    assertThat(state.ids.keySet())
        .allMatch(id -> test.latest().entityOf(id).orElseThrow().equals(state.ids.get(id)));
    states.put(test.catalogue.lastNumber(), state);
    issued.addAll(state.ids.values());
    return state;
  }

  private void check(long one, long other) {
    assertThat(read(other)).as("publication " + other).isEqualTo(states.get(other));
    Map<String, LastingId> ids = new HashMap<>(states.get(Math.min(one, other)).ids);
    PublishedChanges.between(test.files, test.catalogue, Math.min(one, other), Math.max(one, other))
        .forEach(
            test.files,
            HashSpan.ALL,
            change -> {
              assertThat(ids.get(change.id().toString())).isEqualTo(change.before());
              ids.compute(change.id().toString(), (_, _) -> change.after());
            });
    assertThat(ids).isEqualTo(states.get(Math.max(one, other)).ids);
  }

  private State read(long number) {
    Map<String, LastingId> ids = new HashMap<>();
    PublishedChanges.between(test.files, test.catalogue, 0, number)
        .forEach(
            test.files, HashSpan.ALL, change -> ids.put(change.id().toString(), change.after()));
    Map<LastingId, Long> times = new HashMap<>();
    List<String> merged =
        merged(number, TableFormat.JSONL, then -> times.putAll(times(then, ids.values())));
    return new State(ids, Set.copyOf(merged), times);
  }

  private List<String> merged(long number, TableFormat format, Consumer<Catalogue> rewound) {
    Snapshot pinned = test.pinned(test.catalogue.edition(test.catalogue.originOf(number)));
    MergedExport.Stored stored =
        (MergedExport.Stored)
            test.run(
                new RewoundFlow(
                    test.catalogue,
                    number,
                    pinned,
                    (then, records) -> {
                      rewound.accept(then);
                      return MergeFlow.ofPublished(then, records, null, null, List.of(), format);
                    }));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Uncheck.run(() -> new MergedExport(test.files, stored, format).write(0, stored.parts(), out));
    return out.toString(StandardCharsets.UTF_8).lines().toList();
  }

  private Map<LastingId, Long> times(Catalogue catalogue, Collection<LastingId> ids) {
    ChangeTimes times = catalogue.changeTimes(test.files);
    return ids.stream()
        .distinct()
        .collect(Collectors.toMap(id -> id, id -> times.of(test.files, id.key())));
  }
}

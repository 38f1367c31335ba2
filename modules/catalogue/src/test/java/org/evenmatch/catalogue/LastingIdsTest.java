package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dcatalogue.seeds=N} plays more histories. */
class LastingIdsTest {
  @TempDir private Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("catalogue.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHistoryGivesWhatThePlainRulesDo(int seed) {
    Random random = new Random(seed * 7919L);
    // Little memory gives many shards, spilled sorts and a filter with false hits.
    TestCatalogue real = new TestCatalogue(scratch, seed % 2 == 0 ? 2 << 10 : 64 << 20);
    PlainCatalogue plain = new PlainCatalogue();
    Map<Integer, LastingId> ids = new HashMap<>();
    int size = List.of(8, 30, 200).get(seed % 3);
    for (int night = 0; night < 14; night++) {
      playNight(night, size, random, real, plain);
      checkEntities(real, plain.states.getLast(), ids);
      checkChanges(real, plain, ids);
    }
  }

  /** Reverts, or changes the records of two sources and publishes them, in both catalogues. */
  static void playNight(
      int night, int size, Random random, TestCatalogue real, PlainCatalogue plain) {
    if (night > 1 && random.nextInt(4) == 0) {
      real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));
      plain.revert();
    } else {
      int changes = night == 0 || random.nextInt(4) == 0 ? size : 1 + random.nextInt(3);
      for (String source : List.of("a", "b")) {
        real.load(
            source, Stream.generate(() -> change(source, size, random)).limit(changes).toList());
      }
      real.publish(100);
      plain.publish(real.entities(), real.live);
    }
  }

  static TestSnapshots.Row change(String source, int size, Random random) {
    int number = random.nextInt(size);
    String id = source + ":" + number;
    return random.nextInt(6) == 0
        ? new TestSnapshots.Row(id, null)
        : TestCatalogue.row(id, number / 3 + random.nextInt(3), random.nextInt(2));
  }

  static void checkEntities(
      TestCatalogue real, PlainCatalogue.State state, Map<Integer, LastingId> ids) {
    PublishedEntities published = real.latest();
    List<String> records = new ArrayList<>();
    published.forEachRecord(
        HashSpan.ALL,
        (record, id) -> {
          records.add(record.toString());
          assertThat(ids.computeIfAbsent(state.entityOf().get(record.toString()), _ -> id))
              .isEqualTo(id);
          assertThat(published.entityOf(record.toString())).contains(id);
        });
    assertThat(records).containsExactlyInAnyOrderElementsOf(state.entityOf().keySet());
    assertThat(ids.values()).doesNotHaveDuplicates();
    ids.forEach(
        (plain, id) -> {
          Optional<Integer> now = Optional.ofNullable(state.resolve(plain));
          assertThat(published.entity(id).map(found -> found.id() + " " + found.members().toList()))
              .isEqualTo(now.map(found -> ids.get(found) + " " + state.members(found)));
        });
    assertThat(published.largest().stream().map(size -> (int) size.members()).toList())
        .isEqualTo(
            state.entityOf().values().stream()
                .distinct()
                .map(id -> state.members(id).size())
                .sorted(Comparator.reverseOrder())
                .toList());
  }

  private static void checkChanges(
      TestCatalogue real, PlainCatalogue plain, Map<Integer, LastingId> ids) {
    PlainCatalogue.State now = plain.states.getLast();
    for (int since = 0; since < plain.states.size(); since++) {
      PlainCatalogue.State then = plain.states.get(since);
      Set<String> records = new TreeSet<>(now.entityOf().keySet());
      records.addAll(then.entityOf().keySet());
      List<String> expected = new ArrayList<>();
      Map<String, ChangeCounts> sources = new TreeMap<>();
      for (String record : records) {
        LastingId before = ids.get(then.entityOf().get(record));
        LastingId after = ids.get(now.entityOf().get(record));
        boolean edited = !Objects.equals(then.contents().get(record), now.contents().get(record));
        if (edited || !before.equals(after)) {
          expected.add(record + " " + before + " " + after);
          ChangeCounts one =
              before == null
                  ? new ChangeCounts(1, 0, 0, 0)
                  : after == null
                      ? new ChangeCounts(0, 1, 0, 0)
                      : new ChangeCounts(0, 0, edited ? 1 : 0, before.equals(after) ? 0 : 1);
          sources.merge(record.substring(0, 1), one, ChangeCounts::plus);
        }
      }
      assertThat(
              real.changes(since).stream()
                  .map(each -> each.id() + " " + each.before() + " " + each.after())
                  .sorted()
                  .toList())
          .as("the changes since %d", since)
          .isEqualTo(expected);
      if (since == plain.states.size() - 2) {
        assertThat(real.catalogue.latest().sources(real.files)).isEqualTo(sources);
      }
    }
  }

  @Test
  void aRetiredIdFollowsItsRecordsOutOfAFalseMergeAndBackFromAnAbsence() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a", IntStream.range(0, 5).mapToObj(i -> TestCatalogue.row("a:" + i, i / 3, 0)).toList());
    real.publish(100);
    LastingId retired = real.latest().entityOf("a:4").orElseThrow();
    for (int group : List.of(0, 1)) {
      real.load(
          "a", List.of(TestCatalogue.row("a:3", group, 0), TestCatalogue.row("a:4", group, 0)));
      real.publish(100);
    }
    assertThat(real.latest().entity(retired).orElseThrow().members())
        .map(Object::toString)
        .containsExactly("a:3", "a:4");

    LastingId absent = real.latest().entityOf("a:4").orElseThrow();
    real.load("a", List.of(new TestSnapshots.Row("a:3", null), new TestSnapshots.Row("a:4", null)));
    real.publish(100);
    assertThat(real.latest().entity(absent)).isEmpty();
    assertThat(real.latest().entity(retired)).as("not the book of the false merge").isEmpty();
    real.load("a", List.of(TestCatalogue.row("a:4", 1, 0)));
    real.publish(100);
    assertThat(real.latest().entity(absent).orElseThrow().members())
        .map(Object::toString)
        .containsExactly("a:4");
  }

  @Test
  void aRevertedIdDoesNotLeadWhereItsRecordWasBefore() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load("a", List.of(TestCatalogue.row("a:0", 0, 0), TestCatalogue.row("a:1", 0, 0)));
    real.publish(100);
    real.load("a", List.of(new TestSnapshots.Row("a:1", null)));
    real.publish(100);
    real.load("a", List.of(TestCatalogue.row("a:1", 1, 0)));
    real.publish(100);
    LastingId reverted = real.latest().entityOf("a:1").orElseThrow();

    real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));
    assertThat(real.latest().entity(reverted)).isEmpty();

    real.load("a", List.of(new TestSnapshots.Row("a:1", null)));
    real.publish(100);
    assertThat(real.latest().entity(reverted)).as("a night later").isEmpty();
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void idsThatLeadToEachOtherAfterARevertHaveNoSuccessor() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load("a", IntStream.range(0, 3).mapToObj(i -> TestCatalogue.row("a:" + i, i, 0)).toList());
    real.publish(100);
    LastingId gone = real.latest().entityOf("a:0").orElseThrow();
    real.load("a", List.of(new TestSnapshots.Row("a:0", null), new TestSnapshots.Row("a:1", null)));
    real.publish(100);
    real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));
    real.load("a", List.of(TestCatalogue.row("a:0", 0, 0), TestCatalogue.row("a:1", 0, 0)));
    real.publish(100);
    real.revertTo(2);

    assertThat(real.latest().entity(gone)).isEmpty();
  }

  @Test
  void anIdThatFormat6RetiredFollowsItsRecordToo() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    List<LastingId> ids = new ArrayList<>();
    for (int group : List.of(1, 0, 1)) {
      real.load("a", List.of(TestCatalogue.row("a:0", 0, 0), TestCatalogue.row("a:1", group, 0)));
      real.publish(100);
      ids.add(real.latest().entityOf("a:1").orElseThrow());
      if (group == 0) {
        overlay(real, EntityEntries.retired(ids.getFirst(), ids.getLast()));
      }
    }

    assertThat(real.latest().entity(ids.getFirst()).orElseThrow().id())
        .as("the successor")
        .isEqualTo(ids.getLast());
  }

  @Test
  void anIdThatFormat6RetiredIsRefusedUntilItCanFollowItsRecord() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    List<LastingId> ids = new ArrayList<>();
    for (int group : List.of(1, 0, 1)) {
      real.load("a", List.of(TestCatalogue.row("a:0", 0, 0), TestCatalogue.row("a:1", group, 0)));
      real.publish(100);
      ids.add(real.latest().entityOf("a:1").orElseThrow());
    }
    overlay(real, EntityEntries.retired(ids.getFirst(), ids.get(1)));
    assertThatThrownBy(() -> real.latest().entity(ids.getFirst()))
        .hasMessageContaining("publish a job first");
    OutputFormat format = TableFormat.JSONL;
    MergedExport.Stored merged =
        (MergedExport.Stored)
            real.run(
                MergeFlow.ofPublished(
                    real.catalogue, real.publishedSnapshot(), 1L, null, List.of(), format));
    assertThatThrownBy(() -> new MergedExport(real.files, merged, format))
        .as("a refusal, and no failed run")
        .hasMessageContaining("publish a job first");
    assertThat(real.latest().entity(ids.getLast())).as("a published id").isPresent();
    real.findLastMembers();

    assertThat(real.latest().entity(ids.getFirst()).orElseThrow().id())
        .as("the successor")
        .isEqualTo(ids.getLast());
  }

  @Test
  void anIdThatFormat6RetiredFollowsItsRemovedRecord() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    List<LastingId> ids = new ArrayList<>();
    for (int group : List.of(1, 0, 1)) {
      real.load("a", List.of(TestCatalogue.row("a:0", 0, 0), TestCatalogue.row("a:1", group, 0)));
      real.publish(100);
      ids.add(real.latest().entityOf("a:1").orElseThrow());
    }
    for (TestSnapshots.Row row :
        List.of(TestCatalogue.row("a:2", 1, 0), new TestSnapshots.Row("a:1", null))) {
      real.load("a", List.of(row));
      real.publish(100);
    }
    overlay(
        real,
        new EntityEntries.Departure(ByteSlice.of("a:1"), ids.getLast(), 0)
            .row()
            .with(ByteSlice.EMPTY));

    real.publish(100);

    assertThat(real.latest().entity(ids.getFirst()).orElseThrow().id()).isEqualTo(ids.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aRevertedNightBeforeAnUpgradeLeadsNoIdToAnotherBook(int wrongGroup) {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a",
        List.of(
            TestCatalogue.row("a:0", 0, 0),
            TestCatalogue.row("a:1", 1, 0),
            TestCatalogue.row("a:2", wrongGroup == 0 ? 0 : 1, 0)));
    real.publish(100);
    LastingId first = real.latest().entityOf("a:1").orElseThrow();
    for (TestSnapshots.Row row :
        List.of(new TestSnapshots.Row("a:1", null), TestCatalogue.row("a:1", wrongGroup, 0))) {
      real.load("a", List.of(row));
      real.publish(100);
    }
    // Either the record's first id is retired, or the one that the wrong night issued.
    LastingId retired = wrongGroup == 0 ? first : real.latest().entityOf("a:1").orElseThrow();
    real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));
    overlay(
        real,
        new EntityEntries.Departure(ByteSlice.of("a:1"), first, 0).row().with(ByteSlice.EMPTY));

    real.load("a", List.of(new TestSnapshots.Row("a:1", null)));
    real.publish(100);

    assertThat(real.latest().entity(retired)).isEmpty();
  }

  /** Any failure may start a fallback, so none may count differently. */
  @Test
  void aFailedPublishDoesNotTakeTheRecordsForLost() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load("a", List.of(TestCatalogue.row("a:0", 0, 0)));
    real.publish(100);
    Catalogue.Kept edition = real.catalogue.editions().getFirst();
    var previous = new PublishFlow.Previous(edition, real.publishedSnapshot(), List.of());
    var flow = new PublishFlow(99, "", real.publishedSnapshot(), edition.file(), previous);

    assertThat(flow.fallback("the disks are full")).isEmpty();
  }

  /**
   * Makes a row the only one of its key in the latest table of entities, which becomes one of
   * format 6.
   */
  private static void overlay(TestCatalogue real, KeyedRow row) {
    SortedTableWriter writer =
        new SortedTableWriter(real.files, real.files, 1 << 20, TableLayout.PLAIN);
    writer.add(row);
    FileRef layer = new CatalogueFile.Withdrawals(writer.table()).save(real.files);
    Catalogue now = real.catalogue;
    Catalogue.Kept latest = now.editions().getFirst();
    CatalogueFile.Edition edition =
        CatalogueFile.read(real.files, latest.file(), CatalogueFile.Edition.class);
    FileRef older =
        new CatalogueFile.Edition(
                edition.jobFile(),
                edition.records(),
                edition.entities(),
                edition.largest(),
                edition.index(),
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null)
            .save(real.files);
    real.listed.put(older, edition.files());
    real.catalogue =
        new Catalogue(
            now.dataset(),
            now.lastNumber(),
            now.publications(),
            List.of(new Catalogue.Kept(latest.job(), older, List.of(layer), null)),
            Archive.NONE);
  }

  @Test
  void smallChangesKeepLittleAndLookUpsReadLittle() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a",
        IntStream.range(0, 60_000)
            .mapToObj(i -> TestCatalogue.row("a:" + i, Math.max(i, 3_000) / 3, 0))
            .toList());
    real.publish(0);
    long first = real.kept().stream().mapToLong(FileRef::size).sum();
    for (int night = 0; night < 4; night++) {
      real.load("b", List.of(TestCatalogue.row("b:" + night, 1_000 + night, 0)));
      real.publish(0);
    }
    assertThat(real.kept().stream().mapToLong(FileRef::size).sum()).isLessThan(first * 11 / 10);

    PublishedEntities published = real.latest();
    long read = real.files.bytesRead();
    LastingId giant = published.entityOf("b:0").orElseThrow();
    assertThat(published.entity(giant).orElseThrow().members()).hasSize(3_004).isSorted();
    assertThat(real.files.bytesRead() - read).isLessThan(first / 20);
    assertThat(published.largest().getFirst()).isEqualTo(new EntitySize(giant, 3_004));
  }

  @Test
  void churnIsRefusedOnlyAboveBothLimitsAndTrimmingKeepsIds() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a", IntStream.range(0, 5_000).mapToObj(i -> TestCatalogue.row("a:" + i, i, 0)).toList());
    real.publish(0);
    assertThatThrownBy(() -> real.catalogue.revert(real.catalogue.lastNumber(), null, 0))
        .hasMessageContaining("the only one");
    LastingId last = real.latest().entityOf("a:4999").orElseThrow();
    real.load(
        "a",
        IntStream.range(0, 1_000).mapToObj(i -> new TestSnapshots.Row("a:" + i, null)).toList());
    real.publish(0);
    real.load(
        "a",
        IntStream.range(0, 2_004).mapToObj(i -> new TestSnapshots.Row("a:" + i, null)).toList());
    assertThatThrownBy(() -> real.publish(25))
        .hasMessageContainingAll("1,004 of the 4,000", "a (1,004)", "--max-churn 26");
    real.publish(25.1);

    real.become(real.catalogue.trimBefore(2, real.files));
    assertThatThrownBy(() -> real.changes(1)).hasMessageContaining("the oldest that is kept is 2");
    assertThat(real.changes(2)).hasSize(1_004);
    assertThat(real.changes(0)).hasSize(2_996);
    assertThat(real.latest().entityOf("a:4999")).contains(last);
  }
}

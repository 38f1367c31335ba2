package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.catalogue.TestCatalogue.row;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.catalogue.read.EntityListing;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.SortedTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeTimesTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anIdHasTheTimeOfItsLastChangeThroughRevertsAndTrims(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    Map<LastingId, Long> expected = new HashMap<>();
    for (int night = 0; night < 16; night++) {
      long since = test.catalogue.lastNumber();
      if (test.catalogue.editions().size() >= 2 && random.nextInt(3) == 0) {
        test.become(test.catalogue.revert(since, null, 0));
      } else {
        test.load("a", randomRows(night == 0 ? 80 : 1 + random.nextInt(12), random));
        test.publish(100);
      }
      for (RecordChange change : test.changes(since)) {
        Stream.concat(Stream.ofNullable(change.before()), Stream.ofNullable(change.after()))
            .forEach(id -> expected.put(id, test.catalogue.latest().time()));
      }
      assertThat(test.catalogue.publications().stream().map(PublicationInfo::time))
          .isSorted()
          .doesNotHaveDuplicates();
      if (random.nextInt(4) == 0) {
        test.become(test.catalogue.trimBefore(test.catalogue.lastNumber(), test.files));
      }

      ChangeTimes times = test.catalogue.changeTimes(test.files);
      expected.forEach(
          (id, time) -> {
            KeyedRow key = new KeyedRow(id.key(), ByteSlice.EMPTY);
            HashSpan span = new HashSpan(key.hash(), key.hash());
            assertThat(times.inOrder(test.files, span).applyAsLong(key)).isEqualTo(time);
          });
    }
  }

  @Test
  void smallPublicationsLeaveALargeLayerAloneAndAddFew() {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    for (int content = 0; content < 2; content++) {
      int edit = content;
      test.load("a", IntStream.range(0, 500).mapToObj(id -> row("a:" + id, id, edit)).toList());
      test.publish(100);
    }
    Set<SortedTable> bases = new HashSet<>();
    for (int id = 0; id < 16; id++) {
      test.load("a", List.of(row("a:" + id, id, 2)));
      test.publish(100);
      bases.add(test.catalogue.changeTimes(test.files).table().base());
    }

    assertThat(bases).singleElement().extracting(SortedTable::rows).isEqualTo(500L);
    assertThat(test.catalogue.changeTimes(test.files).table().overlays()).hasSizeLessThan(5);
  }

  @Test
  void thePublicationAfterOneOfAnEarlierFormatChangesEveryEntityAndFindsBothShapes() {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    test.load("a", List.of(row("a:1", 1, 0), row("a:2", 2, 0)));
    test.publish(100);
    TableShape shape = test.latest().shape();
    makeOlder(test);

    LastingId left = test.latest().entityOf("a:2").orElseThrow();
    test.load("a", List.of(row("a:1", 1, 1), new TestSnapshots.Row("a:2", null)));
    test.publish(100);

    long time = test.catalogue.latest().time();
    ChangeTimes times = test.catalogue.changeTimes(test.files);
    assertThat(times.in(times.table())).isEqualTo(ChangeTimes.all(time));
    assertThat(
            new EntityListing(test.files, test.latest(), times)
                .list(new EntityListing.Selection(time, time + 1, "a"), Long.MIN_VALUE, 9)
                .items())
        .hasSize(2)
        .anyMatch(item -> item.id().equals(left) && item.members() == 0);
    assertThat(test.catalogue.history(test.files).shapeOf(1)).isEqualTo(shape);
  }

  @Test
  void aSetsDeletionOutlastsARevertToAnEarlierFormat() {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    test.load("a", List.of(row("a:1", 1, 0)));
    test.publish(100);
    makeOlder(test);
    test.load("a", List.of(row("a:2", 2, 0)));
    test.publish(100);
    LastingId left = test.latest().entityOf("a:2").orElseThrow();
    test.become(test.catalogue.revert(null, null, 0));
    long reverted = test.catalogue.latest().time();
    test.load("a", List.of(new TestSnapshots.Row("a:2", null)));
    test.publish(100);

    assertThat(
            new EntityListing(test.files, test.latest(), test.catalogue.changeTimes(test.files))
                .list(new EntityListing.Selection(reverted, Long.MAX_VALUE, "a"), Long.MIN_VALUE, 9)
                .items())
        .anyMatch(item -> item.id().equals(left) && item.members() == 0);
  }

  @Test
  void aRevertOfAnEarlierFormatChangesEveryEntityToo() {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    for (int id = 1; id <= 2; id++) {
      test.load("a", List.of(row("a:" + id, id, 0)));
      test.publish(100);
    }
    makeOlder(test);
    test.revertTo(1);

    assertThat(test.catalogue.changeTimes(test.files).floor())
        .isEqualTo(test.catalogue.latest().time());
  }

  /** Takes from all editions what format 8 has added. */
  private static void makeOlder(TestCatalogue test) {
    List<Catalogue.Kept> editions = new ArrayList<>();
    for (Catalogue.Kept kept : test.catalogue.editions()) {
      CatalogueFile.Edition edition =
          CatalogueFile.read(test.files, kept.file(), CatalogueFile.Edition.class);
      FileRef older =
          new CatalogueFile.Edition(
                  edition.jobFile(),
                  edition.records(),
                  edition.entities(),
                  edition.largest(),
                  edition.index(),
                  true,
                  null,
                  null,
                  null,
                  null,
                  null,
                  null,
                  null)
              .save(test.files);
      test.listed.put(older, edition.files());
      editions.add(new Catalogue.Kept(kept.job(), older, kept.withdrawals(), null));
    }
    Catalogue now = test.catalogue;
    test.catalogue =
        new Catalogue("d", now.lastNumber(), now.publications(), editions, Archive.NONE);
  }

  @Test
  void allRecordsFollowAPublicationWhoseShapeIsNotKnown() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    test.load("a", List.of(row("a:1", 1, 0), row("a:2", 2, 0)));
    test.publish(100);
    test.load("a", List.of(row("a:1", 1, 1)));
    test.publish(100);
    assertThat(mergedSince(test, 1)).hasLineCount(1);

    PublicationInfo next = test.catalogue.latest();
    CatalogueFile.Changes changes = next.readChanges(test.files);
    PublicationInfo older =
        new PublicationInfo(
            next.number(),
            next.time(),
            next.job(),
            null,
            next.records(),
            next.entities(),
            next.counts(),
            new CatalogueFile.Changes(changes.rows(), changes.sources(), null).save(test.files),
            false,
            next.total());
    List<PublicationInfo> both = List.of(test.catalogue.publications().getFirst(), older);
    test.catalogue = new Catalogue("d", 1, both, test.catalogue.editions(), Archive.NONE);

    assertThat(mergedSince(test, 1)).hasLineCount(2);
  }

  private static String mergedSince(TestCatalogue test, long since) throws IOException {
    MergedExport.Stored stored =
        (MergedExport.Stored)
            test.run(
                MergeFlow.ofPublished(
                    test.catalogue,
                    test.publishedSnapshot(),
                    since,
                    null,
                    List.of(),
                    TableFormat.JSONL));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new MergedExport(test.files, stored, TableFormat.JSONL).write(0, stored.parts(), out);
    return out.toString(StandardCharsets.UTF_8);
  }

  private static List<TestSnapshots.Row> randomRows(int count, SplittableRandom random) {
    return Stream.generate(() -> "a:" + random.nextInt(80))
        .limit(count)
        .map(
            id ->
                random.nextInt(5) == 0
                    ? new TestSnapshots.Row(id, null)
                    : row(id, random.nextInt(50), random.nextInt(2)))
        .toList();
  }
}

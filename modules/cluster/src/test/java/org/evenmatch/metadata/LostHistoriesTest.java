package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.CountShortFiles;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.file.FreeDroppedFiles;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.metadata.run.DropRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files stay for a history that is not the current one. */
final class LostHistoriesTest {
  private static final String EDITIONS = CatalogueNames.files(CompactionFixture.DATASET);

  private CompactionFixture cluster;
  private FindFiles batches;

  @BeforeEach
  void load(@TempDir Path dir) {
    cluster = new CompactionFixture(dir);
    for (int i = 0; i < 40; i++) {
      cluster.load("s", false, List.of(new Row("id" + i, "first")));
    }
    batches = new FindFiles(cluster.state.files().locations().namesWhere(_ -> true));
  }

  @Test
  void theFilesThatALostHistoryListsOutlastCompactionsAndReplacements() {
    recover();
    cluster.load("s", false, List.of(new Row("id0", "later")));
    cluster.compact(1000);
    assertThat(batches.read(cluster.state).garbage()).isNotEmpty();
    assertThat(unneeded(batches)).isEmpty();
    cluster.load("s", true, List.of(new Row("id0", "dump")));
    cluster.load("s", true, List.of(new Row("id0", "next dump")));
    assertThat(unneeded(batches)).isEmpty();

    new LostHistories.Discard().apply(cluster.state);

    assertThat(unneeded(batches)).isEqualTo(batches.names());
  }

  @Test
  void aUsersDropStillFreesThem() {
    String job = cluster.commitJobWithFile();
    FindFiles result = new FindFiles(List.of(job + ".result"));
    recover();

    new DropRun(job).apply(cluster.state);
    assertThat(unneeded(result)).isEqualTo(result.names());
    new DropDatasetOnce(CompactionFixture.DATASET, "drop").apply(cluster.state);
    assertThat(unneeded(batches)).isEqualTo(batches.names());
  }

  /** An older log has the reference, and no note of a drop takes that back. */
  @Test
  void fullDisksDoNotFreeWhatAReplacedReferenceListed() {
    FileTable files = cluster.state.files();
    List<String> holders = files.holders(batches.names().getFirst());
    files.open("pages");
    files.adopt(
        "pages",
        List.of(new FileRef("pages.list", 1, holders), new FileRef("pages.a", 1, holders)));
    files.close("pages", List.of("pages.list", "pages.a"));
    files.list(Map.of("pages.list", List.of("pages.a")));
    files.replaceReferences(Map.of(Reference.pin("latest"), List.of("pages.list")));
    files.release("pages");
    files.replaceReferences(Map.of(Reference.pin("latest"), List.of()));

    new FreeDroppedFiles(files.held().releases()).apply(cluster.state);

    FindFiles page = new FindFiles(List.of("pages.a"));
    assertThat(page.read(cluster.state).unneeded()).isEmpty();
    assertThat(unneeded(page)).isEqualTo(page.names());
  }

  /** After one dump an undo still keeps the first records, and after two nothing does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fullDisksDoNotFreeTheRecordsOfAReplacedPublication(int dumps) {
    publish();
    for (int i = 0; i < dumps; i++) {
      cluster.load("s", true, List.of(new Row("id0", "dump " + i)));
    }
    publish();
    new ReleaseBatches(List.of()).apply(cluster.state);
    List<String> published = cluster.state.files().locations().namesWhere(_ -> true);
    cluster.load("other", false, List.of(new Row("id0", "unpublished")));
    FindFiles later =
        new FindFiles(
            cluster.state.files().locations().namesWhere(it -> !published.contains(it.name())));

    dropDataset();

    assertThat(unneededOnFullDisks(later)).isNotEmpty().isEqualTo(later.names());
    assertThat(unneededOnFullDisks(batches)).isEmpty();
    dropPublications();
    assertThat(unneededOnFullDisks(batches)).isEqualTo(batches.names());
  }

  @Test
  @KnownIssue(value = "no note names a drop of publications", failsAt = "the drops that are noted")
  void aDropOfPublicationsIsNotedBeforeTheirRecordsGo() {
    publish();
    dropDataset();
    List<RecentDrop> before = cluster.state.files().held().drops();

    dropPublications();

    assertThat(unneededOnFullDisks(batches)).isEqualTo(batches.names());
    assertThat(cluster.state.files().held().drops())
        .as("the drops that are noted")
        .hasSizeGreaterThan(before.size());
  }

  @Test
  void aUsersDropOfPublicationsFreesThemToo() {
    FindFiles edition = new FindFiles(List.of(publish()));
    recover();
    cluster.load("s", false, List.of(new Row("id0", "builds on the recovery")));

    dropPublications();

    assertThat(unneeded(edition)).isEqualTo(edition.names());
  }

  @Test
  @KnownIssue(value = "a drain does not move a lost history's files", failsAt = "files to move")
  void aDrainWaitsForTheFilesThatOnlyALostHistoryLists() {
    String holder = cluster.state.files().holders(batches.names().getFirst()).getFirst();
    recover();
    cluster.load("s", true, List.of(new Row("id0", "dump")));
    cluster.load("s", true, List.of(new Row("id0", "next dump")));
    assertThat(unneeded(batches)).isEmpty();

    assertThat(new CountShortFiles(Map.of(), holder).read(cluster.state))
        .as("files to move")
        .isGreaterThan(cluster.state.files().locations().heldBy(holder).size());
  }

  /** Replaces the publication by one of the records as they are now, and returns its file. */
  private String publish() {
    FileTable files = cluster.state.files();
    String job = cluster.startJob();
    cluster.commitJob(job);
    String owner = "edition" + files.named().position();
    FileRef file = new FileRef(owner + ".a", 1, files.locations().all().getFirst().holders());
    files.open(owner);
    files.adopt(owner, List.of(file));
    files.close(owner, List.of(file.name()));
    swap(List.of(new Reference(EDITIONS + owner, new byte[0], List.of(file.name()), job)));
    files.release(owner);
    new DropRun(job).apply(cluster.state);
    return file.name();
  }

  private void dropPublications() {
    swap(List.of());
  }

  private void swap(List<Reference> puts) {
    NamedReferences named = cluster.state.files().named();
    String key = "swap" + named.position();
    var swap = new SwapReferences(key, named.position(), puts, named.names(EDITIONS));
    var receipt = new SwapOnce.Receipt("publish", new byte[0]);
    String releases = puts.isEmpty() ? CompactionFixture.DATASET : null;
    new SwapOnce("catalogue d", key, swap, receipt, null, releases, "publish").apply(cluster.state);
  }

  private void dropDataset() {
    new DropDatasetOnce(CompactionFixture.DATASET, "drop", EDITIONS).apply(cluster.state);
  }

  private List<String> unneededOnFullDisks(FindFiles files) {
    new ReleaseBatches(List.of()).apply(cluster.state);
    new FreeDroppedFiles(cluster.state.files().held().releases()).apply(cluster.state);
    return files.read(cluster.state).unneeded();
  }

  private void recover() {
    cluster.state.resume(
        Ancestry.NONE.child(new Ancestry.Position(1, 10), Ancestry.forcedAfter(1, 0), true));
  }

  /** After a checkpoint and a restart. */
  private List<String> unneeded(FindFiles files) {
    new ReleaseBatches(List.of()).apply(cluster.state);
    FileRetention retention = cluster.state.files().retention();
    new MarkCheckpoint(retention.compactions(), List.of(), retention.held().releases())
        .apply(cluster.state);
    assertThat(retention.held().drops()).isEmpty();
    cluster.restart();
    return files.read(cluster.state).unneeded();
  }
}

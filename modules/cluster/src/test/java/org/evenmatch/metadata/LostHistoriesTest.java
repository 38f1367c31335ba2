package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.file.FreeDroppedFiles;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.metadata.run.DropRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which files stay for a history that is not the current one. */
final class LostHistoriesTest {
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

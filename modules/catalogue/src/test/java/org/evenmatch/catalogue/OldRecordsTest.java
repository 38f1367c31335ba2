package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.catalogue.TestCatalogue.row;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.RemoteFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The old versions of a few edited records are read where they lie. */
class OldRecordsTest {
  private static final int SOURCES = 40;

  private TestCatalogue test;
  private RemoteFiles remote;
  private List<String> old;

  @BeforeEach
  void publishFirst(@TempDir Path scratch) {
    test = new TestCatalogue(scratch, 64 << 20);
    test.anewEvery = Integer.MAX_VALUE;
    for (int source = 0; source < SOURCES; source++) {
      String name = "s" + source;
      test.load(name, IntStream.range(0, 500).mapToObj(id -> row(name + ":" + id, id, 0)).toList());
    }
    test.publish(100);
    old =
        test.publishedSnapshot().batches().stream()
            .flatMap(batch -> batch.files().stream())
            .map(FileRef::name)
            .toList();
    remote = new RemoteFiles(test.files);
    test.source = remote;
  }

  @Test
  void aPublicationAsksOnceForTheirPlacesAndOnceForTheirDigests() {
    edit(7);

    assertThat(test.catalogue.latest().counts()).isEqualTo(new ChangeCounts(0, 0, SOURCES, 0));
    assertThat(remote.fetched()).doesNotContainAnyElementsOf(old);
    assertThat(remote.fanOuts()).isLessThanOrEqualTo(3);
  }

  @Test
  void anArchiveFetchesNoneOfTheirFiles() {
    IntStream.range(0, 7).forEach(this::edit);
    remote.fetched().clear();

    test.archive(new ArchiveFlow.Limits(4, 2, 12, 1_000_000, 1_000_000));

    assertThat(test.catalogue.publications()).hasSizeLessThan(8);
    assertThat(remote.fetched()).doesNotContainAnyElementsOf(old);
  }

  /** Record 499 of each source is loaded again as it was. */
  private void edit(int id) {
    for (int source = 0; source < SOURCES; source++) {
      String name = "s" + source;
      test.load(name, List.of(row(name + ":" + id, id, 1), row(name + ":499", 499, 0)));
    }
    test.publish(100);
  }
}

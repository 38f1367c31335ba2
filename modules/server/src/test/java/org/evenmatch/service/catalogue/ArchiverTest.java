package org.evenmatch.service.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.catalogue.Archive;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.legacy.JoinMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiverTest {
  private static final ArchiveFlow.Limits USUAL = ArchiveFlow.Limits.DEFAULT;

  private final List<PublicationInfo> publications = new ArrayList<>();
  private final List<Catalogue.Kept> editions = new ArrayList<>();

  @Test
  void publicationsAreArchivedEarlyOnceTheyAloneKeepManyBatches(@TempDir Path scratch) {
    CompactionFixture cluster = new CompactionFixture(scratch);
    // It has room for 512 batches.
    new JoinMember(new Member("a", "a", "a:1", "", 1, 81 << 20)).apply(cluster.state());
    for (int load = 0; load < 30; load++) {
      cluster.load("s", false, List.of(new Row("s:" + load, "v")));
    }
    for (int round = 0; round <= USUAL.stay(); round++) {
      publish(cluster);
    }
    cluster.compact(100);

    for (int round = 0; round < USUAL.stay(); round++) {
      assertThat(Archiver.limits(cluster.state(), catalogue())).isEqualTo(USUAL);
      publish(cluster);
    }

    assertThat(Archiver.limits(cluster.state(), catalogue()).recent()).isEqualTo(USUAL.stay());
  }

  private void publish(CompactionFixture cluster) {
    int number = publications.size() + 1;
    String job = "job-" + number;
    FileRef file = new FileRef("edition-" + number, 1, List.of());
    publications.add(
        new PublicationInfo(number, number, job, null, 0, 0, ChangeCounts.NONE, file, false, null));
    editions.addFirst(new Catalogue.Kept(new PublishedJob(job, 1, 1, null), file, List.of(), null));
    String dataset = CompactionFixture.DATASET;
    cluster.state().datasets().pin(dataset, StoredCatalogue.pin(dataset, editions.getFirst()));
  }

  private Catalogue catalogue() {
    return new Catalogue(
        CompactionFixture.DATASET, publications.size(), publications, editions, Archive.NONE);
  }
}

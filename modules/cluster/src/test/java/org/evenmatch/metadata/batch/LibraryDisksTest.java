package org.evenmatch.metadata.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.Batch;
import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.junit.jupiter.api.Test;

class LibraryDisksTest {
  private final ClusterState state = ClusterState.tolerating(0);

  @Test
  void oneHugeFieldNameIsOverALibrarysShare() {
    new ChangeCredentials("add", "lib1", "1", false).apply(state);
    assertThat(refusal(Map.of("x".repeat(1 << 20), 1L))).hasMessageContaining("a library's limit");
  }

  private Throwable refusal(Map<String, Long> fieldBytes) {
    Batch batch =
        new Batch("lib1", false, List.of(), List.of(), null, 0, fieldBytes, Batch.MAX_ROWS, 0, 0);
    Upload upload = new Upload(UploadIds.of(0, "k"), "d", "k", "node");
    StagedBatch staged =
        new StagedBatch(
            upload,
            batch,
            false,
            100,
            0,
            BatchFingerprint.of(1, 1),
            null,
            List.of(),
            List.of(),
            null,
            null,
            null,
            null,
            null,
            false,
            null,
            null,
            null,
            null);
    return catchThrowable(() -> LibraryShare.check(state, staged, false));
  }
}

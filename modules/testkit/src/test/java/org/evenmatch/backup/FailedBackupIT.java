package org.evenmatch.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.evenmatch.storage.FakeBucket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FailedBackupIT {
  @Test
  void itsFilesGoBeforeTheNextBackupNeedsRoom(@TempDir Path scratch) throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 1);
        Client client = cluster.connect("cluster.yaml");
        FakeBucket bucket = new FakeBucket()) {
      String stray = "b/" + BackupPlace.filesOf(client.cluster()) + "job-0.old";
      bucket.put(stray, "takes all the room");
      bucket.fault =
          request -> request.startsWith("PUT") && bucket.objects.containsKey(stray) ? 403 : 0;

      BackupWriter.write(client, bucket.store("b"), new BackupWriter.Settings(2, false, 1));

      assertThat(bucket.objects)
          .containsOnlyKeys("b/" + BackupPlace.manifestKey(client.cluster(), 1));
    }
  }
}

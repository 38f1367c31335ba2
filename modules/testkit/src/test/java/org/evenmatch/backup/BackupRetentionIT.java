package org.evenmatch.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupRetentionIT {
  @Test
  void aClusterThatWasPutBackNeverReplacesItsLaterBackups(@TempDir Path scratch)
      throws IOException {
    String place = scratch.resolve("backups").toString();
    try (TestCluster cluster = TestCluster.start(scratch, 1)) {
      String node = cluster.awaitLeader();
      cluster.run("backup", place).ok();
      cluster.kill(node);
      Runnable putBack = cluster.backUp(node);
      cluster.cluster("start").ok();
      cluster.run("backup", place).ok();
      cluster.kill(node);
      putBack.run();
      cluster.cluster("start").ok();

      assertThat(cluster.run("backup", place).err()).contains("later state");
      // This one gets the number of the lost backup.
      cluster.run("backup", scratch.resolve("elsewhere").toString()).ok();
      assertThat(cluster.run("backup", place).err()).contains("later state");
    }
  }

  @Test
  void aCallWithoutKeepNeverShortensTheHistory(@TempDir Path scratch) throws IOException {
    String place = scratch.resolve("backups").toString();
    Path manifests = Path.of(place, BackupPlace.MANIFESTS);
    try (TestCluster cluster = TestCluster.start(scratch, 1)) {
      cluster.run("backup", place, "--keep=3").ok();
      for (int night = 0; night < 3; night++) {
        cluster.run("backup", place).ok();
      }
      assertThat(manifests.toFile().list()).hasSize(3);

      cluster.run("backup", place, "--keep=1").ok();
      cluster.run("backup", place).ok();
      assertThat(manifests.toFile().list()).hasSize(2);
    }
  }
}

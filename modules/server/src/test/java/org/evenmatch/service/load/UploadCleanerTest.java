package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.rpc.LoopbackRpc;
import org.junit.jupiter.api.Test;

class UploadCleanerTest {
  /** A round is a second, and the command line gives up after 30. */
  @Test
  void closesTheUploadOfANodeThatHasBeenDownForTenRoundsInARow() throws InterruptedException {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Cluster leader = cluster.add("leader");
      cluster.add("paused");
      CompletableFuture<Leadership> term = new CompletableFuture<>();
      leader.whileLeading("test", term::complete);
      UploadCleaner cleaner =
          new UploadCleaner(
              leader, new LoopbackRpc.Network().node("leader:1"), term.join(), new HashSet<>());
      cluster.submit(
          new BeginUpload(new DatasetTable.Upload("load-1", "d", "k", "paused"), null, false));

      for (int round = 0; round < 20; round++) {
        assertThat(cluster.<Boolean>read(state -> state.files().isOpen("load-1"))).isTrue();
        cluster.setUp("paused", round == 9);
        cleaner.step(round);
      }
      assertThat(cluster.<Boolean>read(state -> state.files().isClosed("load-1"))).isTrue();
    }
  }

  @Test
  void anUploadStaysWhileAnyNodeConfirmsIt() throws InterruptedException {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Cluster leader = cluster.add("leader");
      CompletableFuture<Leadership> term = new CompletableFuture<>();
      leader.whileLeading("test", term::complete);
      Set<String> confirming = new HashSet<>();
      UploadCleaner cleaner =
          new UploadCleaner(
              leader, new LoopbackRpc.Network().node("leader:1"), term.join(), confirming);
      cluster.submit(
          new BeginUpload(new DatasetTable.Upload("load-1", "d", "k", "leader"), null, false));

      for (int check = 0; check < 15; check++) {
        confirming.addAll(check < 10 ? Set.of("load-1") : Set.of());
        cleaner.step(0);
        assertThat(cluster.<Boolean>read(state -> state.files().isOpen("load-1")))
            .isEqualTo(check < 13);
      }
    }
  }
}

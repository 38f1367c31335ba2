package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.evenmatch.metadata.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A leader whose process lives while its disk does not. */
final class FailingDiskIT {
  @Test
  void itLosesItsSeatAndVoteAndReturnsWithItsDisk(@TempDir Path scratch) throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 4)) {
      String sick = cluster.awaitLeader();
      // Only the probe fails, so Raft sees no reason to act, as with a disk that stalls.
      Path probe = cluster.node(sick).dir().resolve("probe");
      Path loop = Files.createSymbolicLink(scratch.resolve("loop"), probe);
      Files.move(loop, probe, StandardCopyOption.ATOMIC_MOVE);

      JsonNode status =
          cluster.await(
              "three other voters",
              now -> {
                List<String> voters = TestCluster.names(now, "voter");
                return !TestCluster.names(now, "leader").isEmpty()
                    && voters.size() == 3
                    && !voters.contains(sick);
              });
      assertThat(TestCluster.names(status, "up")).hasSize(3).doesNotContain(sick);
      assertThat(status.get("problem").asString()).contains("the disk of " + sick + " fails");
      cluster.admin().metadata().submit(Mark.of("kept"));

      Files.delete(probe);
      cluster.await("the node's return", now -> TestCluster.names(now, "up").contains(sick));
    }
  }
}

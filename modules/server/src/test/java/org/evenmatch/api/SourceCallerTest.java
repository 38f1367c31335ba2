package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.junit.jupiter.api.Test;

class SourceCallerTest {
  @Test
  void aLoadThatBeganOnAnEmptyClusterEndsOnceTheCredentialIsForAnotherDataSet() throws IOException {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Metadata metadata = cluster.add("a").metadata();
      metadata.submit(new ChangeCredentials("add", "lib", "sha", false, List.of()));
      SourceCaller.requireRight(metadata, "sha", "lib", "staff");

      metadata.submit(new ChangeCredentials("bind", "lib", "sha", false, List.of("catalog")));

      SourceCaller.requireRight(metadata, "sha", "lib", "catalog");
      assertThatThrownBy(() -> SourceCaller.requireRight(metadata, "sha", "lib", "staff"))
          .hasStackTraceContaining("not for the data set staff");
    }
  }
}

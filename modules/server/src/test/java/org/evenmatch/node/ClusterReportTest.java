package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
  private static final String ADDRESS = "host1:7400";
  private static final Peer SELF =
      new Peer(new Member("id", "host1", ADDRESS, "", 1, 0), "boot", true, true, false, 0);

  @Test
  void aRestartedClusterIsNotWholeUntilItsLeaderListsTheMembers() {
    assertThat(leaderListing(List.of()).shortfall(0)).contains("members");
    assertThat(leaderListing(List.of(SELF)).shortfall(1)).isEmpty();
  }

  private static ClusterReport leaderListing(List<Peer> peers) {
    LeaderRef leader = new LeaderRef(1, 1, ADDRESS);
    return new ClusterReport(
        "",
        Set.of(ADDRESS),
        Map.of(
            ADDRESS,
            new NodeStatus(
                SELF,
                Hello.of(""),
                true,
                true,
                true,
                true,
                false,
                "",
                0,
                List.of(),
                leader,
                Ancestry.NONE,
                peers,
                List.of())),
        Map.of());
  }
}

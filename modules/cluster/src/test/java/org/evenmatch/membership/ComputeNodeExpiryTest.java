package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.membership.ComputeNodeExpiry.DOWN_FOR;
import static org.evenmatch.membership.ComputeNodeExpiry.REMOVED_FOR;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.legacy.RemoveMember;
import org.junit.jupiter.api.Test;

class ComputeNodeExpiryTest {
  @Test
  void onlyComputeNodesThatStayAwayAreForgotten() {
    try (FakeCluster cluster = new FakeCluster(0)) {
      Cluster leader = cluster.add("leader");
      cluster.add("storage");
      for (String id : List.of("back", "dead", "removed", "unreachable")) {
        cluster.add(new Member(id, id, id, "", 1, 1, Member.Role.COMPUTE), null);
      }
      CompletableFuture<Leadership> term = new CompletableFuture<>();
      leader.whileLeading("test", term::complete);
      ComputeNodeExpiry expiry =
          new ComputeNodeExpiry(term.join(), leader::peers, (id, _) -> !id.equals("unreachable"));

      List.of("storage", "back", "dead", "unreachable").forEach(id -> cluster.setUp(id, false));
      cluster.submit(new RemoveMember("removed"));
      expiry.step(0);
      cluster.setUp("back", true);
      expiry.step(1);
      cluster.setUp("back", false);
      expiry.step(DOWN_FOR.toNanos());

      assertThat(leader.peers())
          .extracting(peer -> peer.member().id())
          .containsExactly("back", "leader", "storage", "unreachable");
      assertThat(dismissed(cluster)).containsExactly("removed");
      expiry.step(REMOVED_FOR.toNanos());
      assertThat(dismissed(cluster)).isEmpty();
    }
  }

  private static List<String> dismissed(FakeCluster cluster) {
    return cluster.read(state -> state.members().dismissed());
  }
}

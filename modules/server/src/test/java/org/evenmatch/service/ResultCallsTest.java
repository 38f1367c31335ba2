package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

final class ResultCallsTest {
  private static final Peer VOTER = peer("voter", true);
  private static final Peer OTHER = peer("other", false);
  private static final List<Peer> BOTH = List.of(VOTER, OTHER);

  @Test
  void aLargeClusterLooksUpOnAVoterOnlyIfItMustOrIsThatVoter() {
    assertThat(ResultCalls.sparingVoters(BOTH, "asker", 200)).containsExactly(OTHER);
    assertThat(ResultCalls.sparingVoters(List.of(VOTER), "asker", 200)).containsExactly(VOTER);
    assertThat(ResultCalls.sparingVoters(BOTH, "voter", 200)).isEqualTo(BOTH);
  }

  @Test
  void aSmallClusterNeedsAllItsHolders() {
    assertThat(ResultCalls.sparingVoters(BOTH, "asker", 7)).isEqualTo(BOTH);
  }

  private static Peer peer(String id, boolean voter) {
    return new Peer(new Member(id, id, id + ":1", "", 1, 1), "boot", true, voter, false, 1);
  }
}

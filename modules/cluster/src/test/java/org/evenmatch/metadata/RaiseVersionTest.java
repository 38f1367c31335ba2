package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.member.RaiseVersion;
import org.junit.jupiter.api.Test;

final class RaiseVersionTest {
  private final ClusterState state = ClusterState.empty();

  @Test
  void theVersionRisesOnlyOnceAllMembersCanFollowAndThenKeepsOlderOnesOut() {
    start("a", 8, 8);
    start("b", 8, 9);
    assertThat(new RaiseVersion().apply(state).older())
        .extracting(Member::name)
        .containsExactly("a");
    assertThat(state.members().clusterVersion()).isEqualTo(8);
    assertThatThrownBy(() -> start("a", 9, 10))
        .hasMessageContaining("run `evenmatch cluster upgrade` first");

    start("a", 8, 9);
    assertThat(new RaiseVersion().apply(state).older()).isEmpty();

    assertThat(state.members().clusterVersion()).isEqualTo(9);
    assertThatThrownBy(() -> start("new", 8, 8)).hasMessageContaining("the cluster's version 9");
  }

  private void start(String name, int oldest, int newest) {
    Release release = new Release("" + newest, oldest, newest);
    new AdmitMember(new Member(name, name, name + ":1", "", 1, 1, Member.Role.STORAGE, release))
        .apply(state);
  }
}

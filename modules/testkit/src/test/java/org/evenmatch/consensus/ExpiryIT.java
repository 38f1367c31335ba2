package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.metadata.Mark;
import org.evenmatch.node.Decommission;
import org.junit.jupiter.api.Test;

final class ExpiryIT extends LiveClusterFixture {
  @Test
  void deadMembersHoldUpNoRestartAndMayComeBack() {
    create(1);
    join(3, 4, 5);
    String id = node(3).self().member().id();
    metadata(0).submit(Mark.of("kept"));
    stop(3, 4, 5);
    await("their expiry", () -> node(0).peers().size() == 3);

    stopAll();
    start(0, 1, 2);
    assertThat(has(0, "kept")).isTrue();

    // Its only seed is dead, so the leader has to call it.
    seeds = List.of(address(5));
    join(3);
    assertThat(node(3).self().member().id()).isEqualTo(id);

    new Decommission(admin(0), "n4", _ -> {}).remove(TIMEOUT);
    assertThat(admin(0).survival(admin(0).awaitLeader()).orElseThrow().expired())
        .containsExactly("n5");
  }
}

package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.bytes;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.FileLocations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationPlannerTest {
  @Test
  void everyFileInTwoZonesIsSentToTheOnlyNodeOfAThird(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      fixture.zones.putAll(Map.of("n3", "east", "n4", "east", "n5", "east", "n6", "west"));
      List.of("n3", "n4", "n5").forEach(fixture::start);
      List<FileRef> files =
          IntStream.range(0, 24)
              .mapToObj(i -> fixture.adopt(fixture.save("n" + i % 6, bytes(9))))
              .toList();
      fixture.auditAll();
      assertThat(spread(fixture)).isEmpty();

      fixture.start("n6");
      fixture.auditAll();

      List<ReplicationPlanner.Order> orders = spread(fixture);
      assertThat(orders).extracting(ReplicationPlanner.Order::node).containsExactly("n6");
      assertThat(orders.getFirst().files()).containsExactlyInAnyOrderElementsOf(files);
    }
  }

  @Test
  void aHolderThatStaysDownDoesNotKeepAFileInTooFewZones(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 4, false)) {
      fixture.auditAll();
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      fixture.store(fixture.outsider(file)).replicas().fetch(List.of(file), false);
      fixture.kill(file.holders().getLast());
      fixture.zones.put("n4", "west");
      fixture.start("n4");
      fixture.auditAll();
      assertThat(spread(fixture)).extracting(ReplicationPlanner.Order::node).containsExactly("n4");
    }
  }

  @Test
  void aFileWithASpareCopyIsNotedAsCrowdedButWaitsForItsTrim(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 4, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      fixture.store(fixture.outsider(file)).replicas().fetch(List.of(file), false);
      fixture.zones.put("n4", "west");
      fixture.start("n4");
      fixture.auditAll();
      List<Peer> peers = fixture.peers();
      List<String> crowded =
          fixture.cluster.read(state -> planner(state.files().locations(), peers).crowded());
      assertThat(crowded).containsExactly(file.name());
      assertThat(spread(fixture)).isEmpty();
    }
  }

  private static ReplicationPlanner planner(FileLocations table, List<Peer> peers) {
    return new ReplicationPlanner(table, peers, new Copysets(List.of()).updated(peers));
  }

  private static List<ReplicationPlanner.Order> spread(StoreFixture fixture) {
    List<Peer> peers = fixture.peers();
    return fixture.cluster.read(
        state -> {
          ReplicationPlanner planner = planner(state.files().locations(), peers);
          return planner.spread(new HashSet<>(planner.crowded()), ReplicationPlanner.Pending.NONE);
        });
  }
}

package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreRig.bytes;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealingTest {
  @Test
  void everyFileInTwoZonesIsSentToTheOnlyNodeOfAThird(@TempDir Path root) {
    try (StoreRig rig = new StoreRig(root, 3, false)) {
      rig.zones.putAll(Map.of("n3", "east", "n4", "east", "n5", "east", "n6", "west"));
      List.of("n3", "n4", "n5").forEach(rig::start);
      List<FileRef> files =
          IntStream.range(0, 24).mapToObj(i -> rig.adopt(rig.save("n" + i % 6, bytes(9)))).toList();
      rig.auditAll();
      assertThat(spread(rig)).isEmpty();

      rig.start("n6");
      rig.auditAll();

      List<Healing.Order> orders = spread(rig);
      assertThat(orders).extracting(Healing.Order::node).containsExactly("n6");
      assertThat(orders.getFirst().files()).containsExactlyInAnyOrderElementsOf(files);
    }
  }

  private static List<Healing.Order> spread(StoreRig rig) {
    List<Peer> peers = rig.peers();
    return rig.cluster.read(
        state -> {
          Healing healing =
              new Healing(state.files(), peers, new Copysets(List.of()).updated(peers));
          return healing.spread(new HashSet<>(healing.crowded()), Set.of(), Set.of());
        });
  }
}

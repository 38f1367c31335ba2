package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.durability.FleetState;
import org.evenmatch.files.FileRef;
import org.evenmatch.store.ReplicationPlanner.Order;
import org.evenmatch.store.ReplicationPlanner.Pending;
import org.junit.jupiter.api.Test;

/** The planner on a table alone, whose orders all succeed at once. */
class BalancerTest {
  private final Map<String, String> leaving = new HashMap<>();
  private FleetState fleet = new FleetState("a0 a1 a2 a3 a4");

  @Test
  void growingMovesLittleMoreThanTheNewNodesShare() {
    load(400, new Random(1));
    IntStream.range(5, 20).forEach(node -> fleet.join("a" + node));

    assertThat((double) settle()).isLessThan(1.05 * 3 * fleet.files().bytes() * 15 / 20);
    assertThat(fullestOverItsShare()).isLessThan(1.11);
  }

  @Test
  void anyClusterEndsEvenAndInAllItsZones() {
    for (int seed = 0; seed < Integer.getInteger("balancer.seeds", 300); seed++) {
      Random random = new Random(seed);
      int zones = 1 + seed % 5;
      fleet = new FleetState("a0");
      IntStream.range(1, 5)
          .forEach(node -> fleet.join(Character.toString('a' + node % zones) + node));
      load(500, random);
      for (int node = random.nextInt(5, 30); node >= 5; node--) {
        fleet.join(Character.toString('a' + random.nextInt(zones)) + node);
      }
      settle();

      assertThat(fullestOverItsShare()).as("seed %d", seed).isLessThan(1.25);
      DurabilityPolicy policy = fleet.policy();
      assertThat(fleet.files().placements())
          .allMatch(it -> it.holders().size() == 3 && policy.isHealed(it.holders()));
    }
  }

  @Test
  void aFileTooLargeToEvenAnythingOutStays() {
    fleet.save(100 << 20, List.of("a0", "a1", "a2"));
    assertThat(settle()).isZero();
  }

  @Test
  void aNodeThatClaimsItsOldCopiesKeepsThem() {
    load(400, new Random(1));
    settle();
    fleet.join("a5");
    fleet.report("a5", fleet.files().namesWhere(_ -> true).subList(0, 200), List.of());

    assertThat(settle()).isZero();
  }

  private void load(int files, Random random) {
    Copysets sets = new Copysets(List.of()).updated(fleet.peers());
    for (int i = 0; i < files; i++) {
      fleet.save(
          1 << random.nextInt(16, 23), sets.copyset(sets.start(random.nextInt()), i, 3, _ -> true));
    }
  }

  /** Obeys until there are no orders, and returns the bytes fetched. */
  private long settle() {
    long fetched = 0;
    for (int round = 0; round < 100; round++) {
      ReplicationPlanner planner =
          new ReplicationPlanner(
              fleet.files(),
              fleet.peers(),
              new Copysets(List.of()).updated(fleet.peers()),
              leaving);
      List<Order> orders = planner.plan(Set.of(), Pending.NONE, Pending.NONE);
      orders = orders.isEmpty() ? planner.balance(Pending.NONE) : orders;
      if (orders.isEmpty()) {
        return fetched;
      }
      for (Order order : orders) {
        if (order.trim()) {
          fleet.report(order.node(), List.of(), order.files());
        } else {
          fleet.report(order.node(), StoreOperations.names(order.files()), List.of());
          fetched += order.files().stream().mapToLong(FileRef::size).sum();
        }
      }
    }
    throw new AssertionError("files keep moving");
  }

  private double fullestOverItsShare() {
    List<String> nodes = fleet.peers().stream().map(peer -> peer.member().id()).toList();
    Map<String, Double> shares = fleet.policy().shares(nodes);
    return nodes.stream()
            .mapToDouble(it -> fleet.files().bytesOn(it) / shares.get(it.substring(0, 1)))
            .max()
            .orElseThrow()
        / fleet.files().bytes();
  }
}

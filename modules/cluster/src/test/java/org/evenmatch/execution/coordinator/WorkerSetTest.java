package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Departure;
import org.evenmatch.membership.Slowness;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Release;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;

class WorkerSetTest {
  @Test
  void allLiveNodesComputeAmongManyDeadOnes() {
    assertThat(workerSet(200, 0, node -> node < 10).workers()).hasSize(10);
    assertThat(workerSet(5, 1000, node -> node < 5).workers()).hasSize(5);
  }

  @Test
  void oneLostNodeChangesNoOtherNodesDuty() {
    assertThat(workerSet(200, 0, _ -> true).workers()).hasSize(192);
    assertThat(workerSet(200, 0, node -> node != 100).workers()).hasSize(191);
  }

  @Test
  void storageNodesOnlyServeFilesToVeryManyComputeNodes() {
    assertThat(workerSet(8, 20, _ -> true).workers()).hasSize(28);
    assertThat(workerSet(8, 100, _ -> true).workers())
        .hasSize(100)
        .allMatch(worker -> Integer.parseInt(worker.id()) >= 8);
    assertThat(workerSet(8, 100, _ -> true).nodes()).filteredOn(Scheduler.Node::spare).hasSize(8);
  }

  @Test
  void tasksAreCutToFitTheStorageNodesThatWouldInheritThem() {
    Peer storage = peer("0", 1, 128 << 20, Member.Role.STORAGE);
    Peer compute = peer("1", 11, 20L << 30, Member.Role.COMPUTE);
    FlowContext.Worker heir = WorkerSet.of(List.of(storage), "0", 0).workers().getFirst();

    assertThat(WorkerSet.of(List.of(storage, compute), "0", 0).workers())
        .containsExactly(new FlowContext.Worker("1", "1", 11, heir.memory(), heir.memoryAlone()));
  }

  @Test
  void aSlowNodeComputesOnlyIfNoOtherCan() {
    Peer sound = peer("0", 1, 1L << 30, Member.Role.STORAGE);
    Member member = peer("1", 1, 1L << 30, Member.Role.STORAGE).member();
    Peer slow =
        new Peer(member, "boot", true, false, false, 0, null, Slowness.READS, Departure.NONE);

    WorkerSet both = WorkerSet.of(List.of(sound, slow), "0", 0);
    assertThat(both.workers()).extracting(FlowContext.Worker::id).containsExactly("0");
    assertThat(both.nodes()).extracting(Scheduler.Node::unreliable).containsExactly(false, true);
    assertThat(both.nodes()).extracting(Scheduler.Node::spare).containsExactly(false, true);
    assertThat(WorkerSet.of(List.of(slow), "1", 0).workers()).hasSize(1);
  }

  @Test
  void smallRunsPreferStorageNodesWithManyThreadsThatNeedNoGateway() {
    List<Peer> peers =
        List.of(
            peer("0", 4, 1L << 30, Member.Role.COMPUTE),
            peer("1", 1, 1L << 30, Member.Role.STORAGE),
            peer("2", 2, 1L << 30, Member.Role.STORAGE),
            peer("3", 1, 1L << 30, Member.Role.STORAGE));

    assertThat(WorkerSet.of(peers, "1", 0).nearest()).containsExactly("2", "1", "3", "0");
    assertThat(workerSet(500, 0, _ -> true).nearest())
        .isNotEmpty()
        .allMatch(id -> Integer.parseInt(id) < 80);
  }

  private static Peer peer(String id, int threads, long heap, Member.Role role) {
    return new Peer(new Member(id, id, "", "", threads, heap, role), "boot", true, false, false, 0);
  }

  @Test
  void computeNodesDoNotMakeUpForMissingStorageNodes() {
    assertThat(workerSet(5, 20, node -> node < 2 || node >= 5).shortage()).contains("2 of 5");
  }

  /** The storage nodes come first. Five of them vote, and node 0 leads. */
  private static WorkerSet workerSet(int storage, int compute, IntPredicate up) {
    return WorkerSet.of(
        IntStream.range(0, storage + compute)
            .mapToObj(
                node -> {
                  Member.Role role = node < storage ? Member.Role.STORAGE : Member.Role.COMPUTE;
                  Member member = new Member("" + node, "" + node, "", "", 1, 1L << 30, role);
                  return new Peer(member, "boot", up.test(node), node < 5, false, 0);
                })
            .toList(),
        "0",
        2);
  }

  @Test
  void aRunKeepsToWorkersOfTheLeadersRelease() {
    Member other =
        new Member("1", "1", "", "", 8, 1L << 30, Member.Role.STORAGE, new Release("other", 8, 8));
    Peer leader = peer("0", 1, 1L << 30, Member.Role.STORAGE);

    assertThat(
            WorkerSet.of(List.of(leader, new Peer(other, "boot", true, true, false, 0)), "0", 1)
                .workers())
        .extracting(FlowContext.Worker::id)
        .containsExactly("0");
  }
}

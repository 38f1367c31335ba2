package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Slowness;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.runtime.ShuffleFlow;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One voter of a large cluster, whose leader has started a run and answers no call. */
@Timeout(120)
class StandbyTest {
  private final FakeCluster cluster = new FakeCluster(0);
  private final MemoryFiles files = new MemoryFiles();
  private final AtomicLong clock = new AtomicLong();
  private final List<String> tasks = new CopyOnWriteArrayList<>();
  private final ShuffleFlow shuffle = ShuffleFlow.of(3, 100, (stage, _) -> tasks.add(stage));
  private volatile Flow flow = shuffle;
  @TempDir private Path folder;
  private MemoryBudget budget;
  private Worker worker;
  private Standby standby;

  private record Small(Flow flow) implements Flow {
    @Override
    public boolean startsSmall() {
      return true;
    }

    @Override
    public Commit run(FlowContext context) {
      return flow.run(context);
    }
  }

  @BeforeEach
  void start() {
    Cluster leader = cluster.add("leader");
    IntStream.range(2, Standby.USUAL_FROM_MEMBERS).forEach(node -> cluster.add("n" + node));
    Rpc rpc = new LoopbackRpc.Network().node("voter");
    Cluster view = cluster.add("voter", "voter", rpc);
    cluster.voters.add("voter");
    TestNodes.addDataset(cluster, files, folder);
    cluster.read(
        state -> {
          state.orders().place("data", new StandingOrder.Rules(1, "", 0, 0, false, null));
          return true;
        });
    var _ = new RunClient(leader).start("key", "test", "data", new byte[0]);
    budget = Worker.budget(view.self().member());
    // The rehearsal's own files stand in for the worker's.
    worker = new Worker(view, rpc, null, folder.resolve("scratch"), budget);
    standby =
        new Standby(
            view,
            Map.of("test", (_, _) -> new Small(flow)),
            () -> new Rehearsal(view.self().member(), files, budget, worker.inProcess()),
            clock::get);
  }

  @AfterEach
  void stop() {
    worker.close();
    cluster.close();
  }

  @Test
  void playsARunToItsResultAndLeavesNoTrace() {
    List<Object> results = new CopyOnWriteArrayList<>();
    flow =
        context -> {
          Flow.Commit commit = shuffle.run(context);
          results.add(commit.result());
          return commit;
        };
    Set<String> stored = files.names();
    byte[] state = cluster.read(Wire::encode);

    var _ = standby.step();

    assertThat(results).containsExactly(shuffle.expected());
    assertThat(files.names()).isEqualTo(stored);
    assertThat(cluster.<byte[]>read(Wire::encode)).isEqualTo(state);
    assertThat(worker.partitions().isEmpty()).isTrue();
    assertThat(budget.held(MemoryUse.UNSAVED)).isZero();
  }

  @Test
  void restsBetweenRehearsals() {
    var _ = standby.step();
    tasks.clear();
    var _ = standby.step();
    assertThat(tasks).isEmpty();

    clock.addAndGet(Duration.ofSeconds(1).toNanos());
    var _ = standby.step();
    assertThat(tasks).contains("sum");
  }

  @ParameterizedTest
  @CsvSource({"0, 3e9", "300000, 1"})
  void stopsBeforeALargeStage(long pairs, double cost) {
    flow =
        context -> {
          Flow.Commit commit = shuffle.run(context);
          tasks.clear();
          tasks.add("before");
          String self = context.workers().getFirst().id();
          var work = new ShuffleFlow.Sum(shuffle.hook(), List.of());
          context.submit(
              "large", Long.class, List.of(new Task<>(work, List.of(), self, pairs, cost)));
          return commit;
        };

    var _ = standby.step();

    assertThat(tasks).containsExactly("before");
    assertThat(budget.held(MemoryUse.UNSAVED)).isZero();
  }

  @Test
  void givesWayWhenItsNodeComesToLead() {
    CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    flow =
        context -> {
          cluster.setLeader("voter");
          try {
            new CountDownLatch(1).await();
          } catch (InterruptedException e) {
            interrupted.complete(true);
          }
          return new Flow.Commit(true, List.of());
        };

    var _ = standby.step();

    assertThat(Waits.result(interrupted)).isTrue();
  }

  @Test
  void onlyASoundVoterThatDoesNotLeadRehearses() {
    cluster.voters.clear();
    var _ = standby.step();
    cluster.voters.add("voter");
    cluster.setSlow("voter", Slowness.SYNCS);
    var _ = standby.step();
    cluster.setSlow("voter", null);
    cluster.setLeader("voter");
    var _ = standby.step();
    assertThat(tasks).isEmpty();

    cluster.setLeader("leader");
    var _ = standby.step();
    assertThat(tasks).isNotEmpty();
  }
}

package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.run.RewindRun;
import org.evenmatch.runtime.HiddenErrors;
import org.evenmatch.runtime.ShuffleFlow;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;
import org.evenmatch.task.WorkerFigures;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ExecutionServiceTest {
  private static final long ROOMY = 1L << 30;

  @TempDir Path folder;
  private TestNodes nodes;

  /** Holds up the tasks of one stage until it is opened. */
  private static final class Gate implements BiConsumer<String, Integer> {
    final String stage;
    final CountDownLatch reached = new CountDownLatch(1);
    final CountDownLatch opened = new CountDownLatch(1);
    final AtomicInteger made = new AtomicInteger();

    Gate(String stage) {
      this.stage = stage;
    }

    @Override
    public void accept(String running, Integer task) {
      made.addAndGet(running.equals("make") ? 1 : 0);
      if (running.equals(stage)) {
        reached.countDown();
        try {
          opened.await();
        } catch (InterruptedException e) {
          throw Failure.interrupted(e);
        }
      }
    }
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void commitsTheSameAnswerAsOneThread() {
    nodes = new TestNodes(folder, 7, 0, ROOMY);
    ShuffleFlow flow = ShuffleFlow.of(20, 2000, (_, _) -> {});
    String id = nodes.submit(flow);
    assertCommits(id, flow);

    RunStatus status = nodes.runs.status(id);
    assertThat(status.workers()).hasSize(7);
    assertThat(status.workers().stream().mapToLong(WorkerFigures::comparisons).sum())
        .isGreaterThanOrEqualTo(ShuffleFlow.CONSUMERS * ShuffleFlow.PAIRS);
    assertThat(status.phaseSeconds().keySet()).containsExactly("shuffle", "sum", "commit");
    assertThat(kept(id)).hasSize(ShuffleFlow.CONSUMERS);
    until(() -> nodes.partitionBytes() == 0);
  }

  @Test
  void aCommitMakesSureOfTheInputThatItsReadersNeed() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    DatasetTable.Upload upload = new DatasetTable.Upload("input", "data", "input", "a");
    List<TestSnapshots.Row> rows = List.of(new TestSnapshots.Row("1", "a"));
    Batch input = TestSnapshots.batch(nodes.files.sink("input"), folder, null, false, rows, 1);
    nodes.cluster.submit(new BeginUpload(upload, null, false));
    nodes.cluster.submit(new CommitBatch(upload, input, 0, 0, null));

    nodes.await(nodes.submit(ShuffleFlow.of(2, 10, (_, _) -> {})));

    assertThat(nodes.restored).containsAll(input.files());
  }

  @Test
  void spillsWhatMemoryCannotHoldAndCleansUp() {
    nodes = new TestNodes(folder, 4, 0, 2 << 20);
    AtomicBoolean spilled = new AtomicBoolean();
    ShuffleFlow flow =
        ShuffleFlow.of(8, 20_000, (_, _) -> spilled.compareAndSet(false, spillFiles() > 0));
    assertCommits(nodes.submit(flow), flow);
    assertThat(spilled).isTrue();
    until(() -> spillFiles() == 0);
  }

  @Test
  void runsStagesWithoutTasks() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    ShuffleFlow flow = ShuffleFlow.of(0, 0, (_, _) -> {});
    assertCommits(nodes.submit(flow), flow);
  }

  @Test
  void remakesOnlyLostPartitionsWhenTheLeaderAndAnotherNodeDie() throws Exception {
    nodes = new TestNodes(folder, 5, 0, ROOMY);
    Gate gate = new Gate("hash");
    ShuffleFlow flow = ShuffleFlow.of(20, 500, gate);
    String id = nodes.submit(flow);
    gate.reached.await();
    until(() -> nodes.cluster.read(s -> s.runs().get(id).accepted("make").size()) == 20);
    int before = gate.made.get();
    nodes.kill("a");
    nodes.kill("e");
    nodes.cluster.setLeader("b");
    gate.opened.countDown();
    assertCommits(id, flow);
    assertThat(gate.made.get() - before).isBetween(1, 19);
    assertThat(nodes.runs.status(id).timeline())
        .anyMatch(event -> event.text().contains("a new leader took over"));
  }

  @Test
  void aRunThatAnEarlierReleaseBeganStartsAgain() throws Exception {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    Gate gate = new Gate("sum");
    ShuffleFlow flow = ShuffleFlow.of(6, 500, gate);
    String id = nodes.submit(flow);
    gate.reached.await();
    int before = gate.made.get();
    // Earlier releases logged attempts, but no edition.
    nodes.cluster.submit(new RewindRun(id, 0, Map.of(), List.of("make", "hash"), List.of()));
    until(() -> gate.made.get() >= before + 6);
    gate.opened.countDown();
    assertCommits(id, flow);
    assertThat(nodes.runs.status(id).timeline())
        .anyMatch(event -> event.text().contains("an earlier release began it"));
  }

  @Test
  void resumesAfterEveryNodeRestarts() throws Exception {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    Gate gate = new Gate("sum");
    ShuffleFlow flow = ShuffleFlow.of(6, 500, gate);
    String id = nodes.submit(flow);
    gate.reached.await();
    int before = gate.made.get();
    List.of("c", "b", "a").forEach(nodes::start);
    gate.opened.countDown();
    assertCommits(id, flow);
    assertThat(gate.made).hasValue(before);
  }

  @Test
  void redoesATaskWhoseFileIsLost() throws Exception {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    Gate gate = new Gate("sum");
    ShuffleFlow flow = ShuffleFlow.of(6, 500, gate);
    String id = nodes.submit(flow);
    gate.reached.await();
    FileRef lost = kept(id).getFirst();
    nodes.files.lose(lost.name());
    gate.opened.countDown();
    assertCommits(id, flow);
    assertThat(kept(id)).hasSize(ShuffleFlow.CONSUMERS).doesNotContain(lost);
  }

  @Test
  void waitsVisiblyForTooFewNodes() {
    nodes = new TestNodes(folder, 4, 2, ROOMY);
    nodes.kill("b");
    nodes.kill("d");
    ShuffleFlow flow = ShuffleFlow.of(4, 100, (_, _) -> {});
    String id = nodes.submit(flow);
    until(() -> String.valueOf(nodes.runs.status(id).waitingFor()).contains("2 of 4 are ready"));
    nodes.start("b");
    assertCommits(id, flow);
  }

  @Test
  void tasksAndTheLeaderWaitVisiblyForDiskSpace() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    DiskSpace roomy = nodes.disk;
    ShuffleFlow flow = ShuffleFlow.of(4, 100, (_, _) -> {});
    Flow saving =
        context -> {
          context.sink().save(new byte[1], 1);
          return flow.run(context);
        };
    for (Flow waiting : List.of(flow, saving)) {
      nodes.disk = new DiskSpace(2000, 100);
      String id = nodes.submit(waiting);
      until(
          () -> String.valueOf(nodes.runs.status(id).waitingFor()).contains("100 must stay free"));
      nodes.disk = roomy;
      assertCommits(id, flow);
    }
  }

  @Test
  void retriesAFaultAndGivesUpOnOneThatStays() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    AtomicInteger faults = new AtomicInteger(2);
    BiConsumer<String, Integer> hook =
        (stage, task) -> {
          if (stage.equals("hash") && task == 5 && faults.getAndDecrement() > 0) {
            throw new IllegalStateException("scoring broke");
          }
        };
    ShuffleFlow flow = ShuffleFlow.of(4, 100, hook);
    assertCommits(nodes.submit(flow), flow);

    faults.set(Integer.MAX_VALUE);
    RunInfo failed = nodes.await(nodes.submit(flow));
    assertThat(failed.state()).isEqualTo(RunInfo.State.FAILED);
    assertThat(failed.error()).contains("task 5 of hash", "scoring broke");
    assertThat(kept(failed.id())).isEmpty();
  }

  @Test
  void failsARunWhoseTaskOutgrowsTheHeapAndServesTheNext() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    BiConsumer<String, Integer> hook =
        (stage, task) -> {
          if (stage.equals("hash") && task == 5) {
            assertThat(new long[Integer.MAX_VALUE]).isEmpty();
          }
        };
    RunInfo failed = nodes.await(nodes.submit(ShuffleFlow.of(4, 100, hook)));
    assertThat(failed.error()).contains("the hash stage ran out of memory", "--memory");
    ShuffleFlow next = ShuffleFlow.of(4, 100, (_, _) -> {});
    assertCommits(nodes.submit(next), next);
  }

  @Test
  void aFallbackTellsATasksBugFromItsLostFileAndItsLackOfMemory() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    assertThat(
            errorsHiddenBy(
                () -> {
                  throw new IllegalStateException("a bug");
                }))
        .singleElement()
        .asString()
        .endsWith("a bug");
    assertThat(
            errorsHiddenBy(
                () -> {
                  throw Failure.damaged("gone");
                }))
        .isEmpty();
    assertThat(
            errorsHiddenBy(
                () -> {
                  throw new OutOfMemoryError("pretended");
                }))
        .isEmpty();
  }

  private List<String> errorsHiddenBy(Runnable failure) {
    ShuffleFlow full = ShuffleFlow.of(4, 100, (_, _) -> {});
    ShuffleFlow failing = ShuffleFlow.of(1, 100, (_, _) -> failure.run());
    Flow flow =
        new Flow() {
          @Override
          public Commit run(FlowContext context) {
            return failing.run(context);
          }

          @Override
          public Optional<Flow> fallback(String why) {
            return Optional.of(full);
          }
        };
    assertCommits(nodes.submit(flow), full);
    return HiddenErrors.take();
  }

  @Test
  void aFaultOnAFailingDiskDoesNotCountAgainstATask() {
    nodes = new TestNodes(folder, 5, 0, ROOMY);
    nodes.views.keySet().forEach(node -> nodes.cluster.setDiskFails(node, true));
    AtomicInteger faults = new AtomicInteger(4);
    BiConsumer<String, Integer> hook =
        (stage, task) -> {
          if (stage.equals("hash") && task == 5 && faults.getAndDecrement() > 0) {
            throw new IllegalStateException("the scratch folder is gone");
          }
        };
    ShuffleFlow flow = ShuffleFlow.of(4, 100, hook);
    assertCommits(nodes.submit(flow), flow);
  }

  @Test
  void aHeapThatOtherTasksMayHaveFilledDoesNotCountAgainstATask() {
    nodes = new TestNodes(folder, 5, 0, ROOMY);
    // As many as would fail the run if the first counted too.
    AtomicInteger fullHeaps = new AtomicInteger(4);
    BiConsumer<String, Integer> hook =
        (stage, task) -> {
          if (stage.equals("hash") && task == 5 && fullHeaps.getAndDecrement() > 0) {
            throw new OutOfMemoryError("pretended");
          }
        };
    ShuffleFlow flow = ShuffleFlow.of(4, 100, hook);
    assertCommits(nodes.submit(flow), flow);
    assertThat(fullHeaps).hasValueLessThan(0);
  }

  @Test
  void cancelsRunningTasksAndServesOtherRuns() throws Exception {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    Gate gate = new Gate("hash");
    String id = nodes.submit(ShuffleFlow.of(4, 100, gate));
    gate.reached.await();
    assertThatThrownBy(() -> nodes.runs.drop(id)).hasMessageContaining("cancel it first");
    assertThat(nodes.runs.cancel(id).state()).isEqualTo(RunInfo.State.CANCELLED);
    ShuffleFlow next = ShuffleFlow.of(4, 100, (_, _) -> {});
    assertCommits(nodes.submit(next), next);
    assertThat(nodes.runs.drop(id)).isTrue();
    assertThat(nodes.runs.list()).hasSize(1);
  }

  @Test
  void aShortRunPassesTheLongOnesThatWaitForTheirTurn() throws Exception {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    CountDownLatch held = new CountDownLatch(1);
    ShuffleFlow flow = ShuffleFlow.of(4, 100, (_, _) -> {});
    List<String> ids = new ArrayList<>();
    for (int run = 0; run <= AdmissionControl.LONG_RUNS; run++) {
      ids.add(
          nodes.submit(
              context -> {
                String worker = context.workers().getFirst().id();
                Task<Long> costly =
                    new Task<>(
                        new ShuffleFlow.Sum(flow.hook(), List.of()), List.of(), worker, 0, 1e12);
                context.submit("costly", Long.class, List.of(costly)).await();
                try {
                  held.await();
                } catch (InterruptedException e) {
                  throw Failure.interrupted(e);
                }
                return flow.run(context);
              }));
    }

    assertCommits(nodes.submit(flow), flow);
    while (nodes.runs.status(ids.getLast()).waitingFor() == null) {
      Thread.sleep(10);
    }
    assertThat(nodes.runs.status(ids.getLast()).waitingFor()).contains("number 1 in line");
    assertThat(nodes.runs.status(ids.getLast()).stages()).isEmpty();
    held.countDown();
    ids.forEach(id -> assertCommits(id, flow));
  }

  @Test
  void aWaitEndsOnTimeWhileTheWallClockIsHeldBack() {
    nodes = new TestNodes(folder, 1, 0, ROOMY);
    String id = nodes.submit(ShuffleFlow.of(1, 10, new Gate("sum")));
    RunClient client = new RunClient(nodes.views.get("a"), InstantSource.fixed(Instant.EPOCH));
    assertThat(client.await(id, Duration.ofMillis(50)).state().ended()).isFalse();
  }

  @Test
  void aRunOfAnUnknownKindFails() {
    nodes = new TestNodes(folder, 1, 0, ROOMY);
    RunInfo run = nodes.await(nodes.runs.start("key", "novel", "data", new byte[0]).id());
    assertThat(run.state()).isEqualTo(RunInfo.State.FAILED);
    assertThat(run.error()).contains("of the kind novel");
  }

  /** Saves a file under the name of another run, as a faulty store might. */
  @Test
  void failsARunWhoseAttemptsTheLogRefusesForAFault() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    nodes.owner = _ -> "another-1";
    RunInfo failed = nodes.await(nodes.submit(ShuffleFlow.of(4, 100, (_, _) -> {})));
    assertThat(failed.state()).isEqualTo(RunInfo.State.FAILED);
    assertThat(failed.error()).contains("could not be logged", "did not write file another-1.");
  }

  @Test
  void aLostFileDoesNotCondemnOneWhoseNameBeginsItsOwn() {
    nodes = new TestNodes(folder, 1, 0, ROOMY);
    ShuffleFlow flow = ShuffleFlow.of(4, 100, (_, _) -> {});
    String id =
        nodes.submit(
            context -> {
              Flow.Commit commit = flow.run(context);
              nodes.files.lose("test-1.12");
              return commit;
            });
    assertCommits(id, flow);
    assertThat(kept(id)).map(FileRef::name).contains("test-1.1").doesNotContain("test-1.12");
  }

  @Test
  void aFlowsReadsOverlapAndKeepTheirOrder() {
    nodes = new TestNodes(folder, 1, 0, ROOMY);
    AtomicInteger begun = new AtomicInteger();
    nodes.beforeRead =
        () -> {
          begun.incrementAndGet();
          until(() -> begun.get() >= 2);
        };
    Flow flow =
        context -> {
          FileRef file = context.sink().save(new byte[] {7, 8}, 2);
          List<FileRange> ranges = List.of(new FileRange(file, 1, 1), new FileRange(file, 0, 1));
          assertThat(context.files().readAll(ranges))
              .containsExactly(new byte[] {8}, new byte[] {7});
          return new Flow.Commit(true, List.of());
        };

    assertThat(nodes.await(nodes.submit(flow)).state()).isEqualTo(RunInfo.State.COMMITTED);
  }

  @Test
  void allWhoAwaitAChildRunLearnWhyItFailedAndTheNextTriesAgain() {
    nodes = new TestNodes(folder, 3, 0, ROOMY);
    String parent = nodes.await(nodes.submit(ShuffleFlow.of(0, 0, (_, _) -> {}))).id();
    AtomicBoolean broken = new AtomicBoolean(true);
    String key =
        nodes.register(
            _ -> {
              if (broken.get()) {
                throw Failure.badInput("the cause");
              }
              return new Flow.Commit(true, List.of());
            });
    Supplier<RunInfo> child =
        () -> nodes.runs.runChild(key, "child", parent, key.getBytes(StandardCharsets.UTF_8));

    assertThat(Parallel.map(Collections.nCopies(16, child), 16, Supplier::get))
        .allMatch(run -> "the cause".equals(run.error()));
    broken.set(false);
    assertThat(child.get().state()).isEqualTo(RunInfo.State.COMMITTED);
    assertThat(nodes.runs.list()).hasSize(2);
  }

  private void assertCommits(String id, ShuffleFlow flow) {
    RunInfo run = nodes.await(id);
    assertThat(run.state()).as("%s", nodes.runs.status(id)).isEqualTo(RunInfo.State.COMMITTED);
    assertThat(Wire.decode(run.result(), Long.class)).isEqualTo(flow.expected());
  }

  private List<FileRef> kept(String id) {
    return nodes.cluster.read(state -> state.files().filesOf(id));
  }

  private int spillFiles() {
    return Stream.of("a", "b", "c", "d")
        .mapToInt(n -> folder.resolve(n).toFile().list().length)
        .sum();
  }

  private static void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
      LockSupport.parkNanos(5_000_000);
    }
  }
}

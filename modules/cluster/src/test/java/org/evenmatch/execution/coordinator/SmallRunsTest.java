package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.LogDecision;
import org.evenmatch.runtime.ShuffleFlow;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.evenmatch.task.WorkerFigures;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class SmallRunsTest {
  private static final long ROOMY = 1L << 30;
  private static final long MANY_PAIRS = 2 * Demand.COMPARISONS_PER_WORKER;

  @TempDir Path folder;
  private TestNodes nodes;
  private final CountDownLatch reached = new CountDownLatch(1);
  private final CountDownLatch opened = new CountDownLatch(1);
  private final AtomicInteger made = new AtomicInteger();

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
    nodes = new TestNodes(folder, 5, 0, ROOMY);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void logsNoStepAndSavesOnlyWhatIsKept() {
    AtomicBoolean logged = new AtomicBoolean();
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> logged.compareAndSet(false, hasSteps()));
    Set<String> before = nodes.files.names();
    String id =
        submit(
            context -> {
              FileRef scratch = context.sink().save(new byte[] {7}, 1);
              Flow.Commit commit = flow.run(context);
              assertThat(context.files().read(scratch)).containsExactly(7);
              return new Flow.Commit(commit.result(), commit.keep().subList(0, 2));
            });

    assertCommits(id, flow);
    assertThat(logged).isFalse();
    assertThat(nodes.files.names()).hasSize(before.size() + 2);
    assertThat(kept(id)).hasSize(2).allMatch(file -> nodes.files.names().contains(file.name()));
    assertThat(comparisons(id))
        .containsExactly((long) ShuffleFlow.CONSUMERS * ShuffleFlow.PAIRS, 0L, 0L, 0L, 0L);
    until(() -> nodes.partitionBytes() == 0 && nodes.budgets.get("a").held(MemoryUse.UNSAVED) == 0);
  }

  @Test
  void spreadsItsScoringAndStillLogsNoStep() {
    AtomicBoolean logged = new AtomicBoolean();
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> logged.compareAndSet(false, hasSteps()));
    String id = submit(wide(flow));

    assertCommits(id, flow);
    assertThat(logged).isFalse();
    assertThat(comparisons(id)).filteredOn(pairs -> pairs > 0).hasSizeGreaterThan(1);
    assertThat(kept(id)).hasSize(ShuffleFlow.CONSUMERS);
    until(() -> nodes.partitionBytes() == 0);
  }

  @Test
  void inALargeClusterOnlyTheWorkersThatItIsCutForScorePairs() {
    IntStream.range(0, 15).forEach(node -> nodes.start("more" + node));
    // A full run shows when the leader knows them all.
    until(
        () ->
            comparisons(nodes.await(nodes.submit(_ -> new Flow.Commit(true, List.of()))).id())
                    .size()
                == 20);
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> {});
    String id = submit(wide(flow));

    assertCommits(id, flow);
    assertThat(comparisons(id)).hasSize(20).filteredOn(pairs -> pairs > 0).hasSizeBetween(2, 8);
    RunFigures logged = nodes.cluster.read(state -> state.runs().get(id).figures());
    assertThat(logged.tallies()).hasSizeLessThan(10);
  }

  @ParameterizedTest
  @CsvSource({"0, 1e9", "300000, 1e6"})
  void startsAgainWithMoreWorkersBeforeAStageThatIsTooLargeForOne(long pairs, double cost) {
    List<Integer> offered = new CopyOnWriteArrayList<>();
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> {});
    String id =
        submit(
            context -> {
              List<FlowContext.Worker> workers = context.workers();
              offered.add(workers.size());
              Work<Long> work = new ShuffleFlow.Sum(flow.hook(), List.of());
              context.submit(
                  "large",
                  Long.class,
                  workers.stream()
                      .map(
                          it ->
                              new Task<>(
                                  work,
                                  List.of(),
                                  it.id(),
                                  pairs / workers.size(),
                                  cost / workers.size()))
                      .toList());
              return flow.run(context);
            });

    assertCommits(id, flow);
    assertThat(offered).containsExactly(1, 5);
  }

  @Test
  void theNextLeaderTakesOverNoAttemptOfDecisionsThatWereNeverLogged() throws Exception {
    ShuffleFlow first =
        ShuffleFlow.of(20, 100, (stage, task) -> holdUp(stage.equals("make") && task == 19));
    ShuffleFlow second = new ShuffleFlow(first.hook(), 20, 200);
    String id =
        submit(context -> wide(nodes.cluster.leader().equals("a") ? first : second).run(context));
    reached.await();
    assertThat(hasSteps()).isFalse();

    nodes.kill("a");
    nodes.cluster.setLeader("b");
    opened.countDown();

    assertCommits(id, second);
  }

  @Test
  void aRunThatLastsLogsItsStepsSoThatTheNextLeaderGoesOn() throws Exception {
    ShuffleFlow flow =
        ShuffleFlow.of(
            20,
            500,
            (stage, task) -> {
              made.addAndGet(stage.equals("make") ? 1 : 0);
              holdUp(stage.equals("hash") && task == 11);
            });
    String id = submit(wide(flow));
    reached.await();
    nodes.unlogged = Duration.ZERO;
    until(() -> nodes.cluster.read(s -> s.runs().get(id).decision(StepLog.EDITION).isPresent()));
    int before = made.get();

    nodes.kill("a");
    nodes.cluster.setLeader("b");
    opened.countDown();

    assertCommits(id, flow);
    assertThat(made.get() - before).isLessThan(20);
  }

  @Test
  void filesAndStagesOfTheLeadersProcessAreLoggedWhenTheRunTurnsOutLarge() throws Exception {
    ShuffleFlow flow =
        ShuffleFlow.of(6, 500, (stage, _) -> made.addAndGet(stage.equals("hash") ? 1 : 0));
    String id =
        submit(
            context -> {
              Flow.Commit commit = flow.run(context);
              context.useAllWorkers();
              holdUp(true);
              return commit;
            });
    reached.await();

    nodes.kill("a");
    nodes.cluster.setLeader("b");
    opened.countDown();

    assertCommits(id, flow);
    assertThat(made).hasValue(ShuffleFlow.CONSUMERS);
    assertThat(kept(id))
        .hasSize(ShuffleFlow.CONSUMERS)
        .allMatch(file -> nodes.files.names().contains(file.name()));
  }

  @Test
  void stepsThatWereLoggedOnlyInPartCountForNothing() throws Exception {
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (stage, _) -> holdUp(stage.equals("make")));
    String id = submit(flow);
    reached.await();
    nodes.cluster.submit(new LogDecision(id, 0, StepLog.PLAY, Wire.encode(1L), List.of()));
    nodes.cluster.submit(new LogDecision(id, 0, "records", Wire.encode(3), List.of()));

    nodes.kill("a");
    nodes.cluster.setLeader("b");
    opened.countDown();

    assertCommits(id, flow);
  }

  @Test
  void aStageThatFailsInTheLeadersProcessGoesToTheWorkers() {
    AtomicBoolean failed = new AtomicBoolean();
    ShuffleFlow flow =
        ShuffleFlow.of(
            6,
            500,
            (stage, task) -> {
              if (stage.equals("hash") && task == 3 && !failed.getAndSet(true)) {
                throw Failure.notNow("a passing fault");
              }
            });

    assertCommits(submit(flow), flow);
    assertThat(failed).isTrue();
  }

  @Test
  void stagesInTheLeadersProcessLetTheFlowGoOn() {
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (stage, _) -> holdUp(stage.equals("sum")));
    String id =
        submit(
            context -> {
              String worker = context.workers().getFirst().id();
              Work<Long> work = new ShuffleFlow.Sum(flow.hook(), List.of());
              context.submit(
                  "held", Long.class, List.of(new Task<>(work, List.of(), worker, 0, 1)));
              opened.countDown();
              return flow.run(context);
            });

    assertCommits(id, flow);
    assertThat(reached.getCount()).isZero();
  }

  @Test
  void aWorkerThatFallsSilentIsLeftBehindWithoutTheLog() {
    AtomicBoolean logged = new AtomicBoolean();
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> logged.compareAndSet(false, hasSteps()));
    assertCommits(submit(wide(flow)), flow);
    nodes.silence("e");

    assertCommits(submit(wide(flow)), flow);
    assertThat(logged).isFalse();
  }

  @Test
  void badInputEndsTheRun() {
    ShuffleFlow flow =
        ShuffleFlow.of(
            6,
            500,
            (_, _) -> {
              throw Failure.badInput("no good");
            });

    assertThat(nodes.await(submit(flow)).error()).contains("no good");
  }

  @Test
  void waitsForNoTaskOfALongRun() throws Exception {
    ShuffleFlow blocked =
        ShuffleFlow.of(
            40,
            10,
            (_, _) -> {
              made.incrementAndGet();
              holdUp(true);
            });
    String first = nodes.submit(blocked);
    until(() -> made.get() >= 5);
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> {});

    assertCommits(submit(flow), flow);
    opened.countDown();
    assertCommits(first, blocked);
  }

  @Test
  void runsBeginOnlyAsFarAsTheLeaderHasMemoryForThem() {
    nodes.close();
    // A sixteenth of this heap has room for two runs and a half.
    nodes = new TestNodes(folder.resolve("small"), 5, 0, 40 << 20);
    MemoryBudget budget = nodes.budgets.get("a");
    Semaphore ends = new Semaphore(0);
    Flow flow =
        _ -> {
          made.incrementAndGet();
          Waits.acquire(ends, 1);
          return new Flow.Commit(true, List.of());
        };
    List<String> ids = IntStream.range(0, 6).mapToObj(_ -> submit(flow)).toList();

    until(() -> made.get() == 2 && nodes.runs.status(ids.getLast()).waitingFor() != null);
    assertThat(nodes.runs.status(ids.getLast()).waitingFor()).contains("memory on the leader");
    assertThat(made).hasValue(2);
    ends.release(4);
    until(() -> made.get() == ids.size());
    ends.release(2);
    assertThat(ids).allMatch(id -> nodes.await(id).state() == RunInfo.State.COMMITTED);
    until(() -> budget.held(MemoryUse.RUN) == 0);
  }

  @Test
  void aKeptFileThatWasSavedEarlyIsConfirmedAtTheCommit() {
    byte[] large = new byte[5 << 20];
    String id =
        submit(context -> new Flow.Commit(true, List.of(context.sink().save(large, large.length))));

    assertThat(nodes.await(id).state()).isEqualTo(RunInfo.State.COMMITTED);
    assertThat(nodes.restored).containsAll(kept(id));
  }

  @Test
  void aHeavyStageThatWasCutForAllWorkersStartsNothingAgain() {
    ShuffleFlow flow = ShuffleFlow.of(6, 500, (_, _) -> {});
    String id =
        submit(
            context -> {
              made.addAndGet(context.workers().size());
              context.expect(1e10);
              Work<Long> work = new ShuffleFlow.Sum(flow.hook(), List.of());
              context.submit(
                  "large",
                  Long.class,
                  context.workers().stream()
                      .map(it -> new Task<>(work, List.of(), it.id(), 0, 2e9))
                      .toList());
              return flow.run(context);
            });

    assertCommits(id, flow);
    assertThat(made).hasValue(1);
  }

  private void holdUp(boolean now) {
    if (now) {
      reached.countDown();
      try {
        opened.await();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      }
    }
  }

  private static Flow wide(Flow flow) {
    return context -> {
      context.expectComparisons(MANY_PAIRS);
      return flow.run(context);
    };
  }

  private String submit(Flow flow) {
    return nodes.submit(new Small(flow));
  }

  private boolean hasSteps() {
    return nodes.cluster.read(
        state ->
            state.runs().unfinished().stream().anyMatch(id -> state.runs().get(id).hasSteps()));
  }

  private List<Long> comparisons(String id) {
    return nodes.runs.status(id).workers().stream().map(WorkerFigures::comparisons).toList();
  }

  private void assertCommits(String id, ShuffleFlow flow) {
    RunInfo run = nodes.await(id);
    assertThat(run.state()).as("%s", nodes.runs.status(id)).isEqualTo(RunInfo.State.COMMITTED);
    assertThat(Wire.decode(run.result(), Long.class)).isEqualTo(flow.expected());
  }

  private List<FileRef> kept(String id) {
    return nodes.cluster.read(state -> state.files().filesOf(id));
  }

  private static void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
      LockSupport.parkNanos(5_000_000);
    }
  }
}

package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.evenmatch.base.MemoryUse.CACHE;
import static org.evenmatch.base.MemoryUse.CHUNK;
import static org.evenmatch.base.MemoryUse.EXPORT;
import static org.evenmatch.base.MemoryUse.LOAD;
import static org.evenmatch.base.MemoryUse.LOOK_UP;
import static org.evenmatch.base.MemoryUse.PARQUET;
import static org.evenmatch.base.MemoryUse.PIECE;
import static org.evenmatch.base.MemoryUse.TASK;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.evenmatch.base.MemoryBudget.Quota;
import org.evenmatch.base.MemoryBudget.Reservation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MemoryBudgetTest {
  /** The floors take 70 of 100, and the limits add up to 380. */
  private final MemoryBudget budget =
      new MemoryBudget(
          100,
          Map.of(
              CACHE, Quota.upTo(50),
              EXPORT, Quota.shares(10, 3),
              LOAD, Quota.shares(10, 6),
              PIECE, Quota.shares(10, 4),
              PARQUET, Quota.shares(10, 4),
              CHUNK, Quota.shares(10, 4),
              TASK, Quota.shares(10, 9),
              LOOK_UP, Quota.shares(10, 3)));

  @Test
  void loadsThatNeverEndLeaveTheFloorsOfAllLaterUses() {
    hold(LOAD, 5);

    assertThat(budget.tryReserve(LOAD, Duration.ZERO)).isNull();
    for (MemoryUse use : List.of(PIECE, PARQUET, CHUNK, TASK, LOOK_UP)) {
      assertThat(budget.tryReserve(use, Duration.ZERO)).as(use.name()).isNotNull();
    }
    assertThat(total()).isEqualTo(100);
  }

  @Test
  void tasksAloneTakeAllButTheFloorOfLookUps() {
    hold(TASK, 9);

    assertThat(budget.tryReserve(CHUNK, Duration.ZERO)).isNull();
    assertThat(budget.tryReserve(LOOK_UP, Duration.ZERO)).isNotNull();
  }

  @Test
  void aWaitingLoadGoesBeforeYoungerTasks() {
    Deque<Reservation> tasks = hold(TASK, 9);
    CompletableFuture<Reservation> load = waitFor(LOAD, 10);
    CompletableFuture<Reservation> task = waitFor(TASK, 10);

    tasks.pop().close();
    assertThat(budget.held(LOAD)).isEqualTo(10);
    assertThat(budget.held(TASK)).isEqualTo(80);

    load.join().close();
    task.join().close();
  }

  @Test
  void aLargeTaskWaitsForAParquetReaderWhoseChunksGoOn() {
    hold(LOAD, 1);
    Reservation reader = budget.reserve(PARQUET, 40, Runnable::run);
    CompletableFuture<Reservation> task = waitFor(TASK, 80);

    try (var _ = budget.reserve(CHUNK)) {
      assertThat(budget.tryReserve(CHUNK, Duration.ZERO)).isNull();
    }
    assertThat(budget.held(TASK)).isZero();
    reader.close();

    assertThat(budget.held(TASK)).isEqualTo(80);
    task.join().close();
  }

  @Test
  void aLargeReaderIsNotKeptWaitingByALoadThatWaitsForIt() {
    hold(LOAD, 1);
    Deque<Reservation> pieces = hold(PIECE, 3);
    assertThat(budget.open(CACHE).resize(0, 15)).isEqualTo(15);
    CompletableFuture<Reservation> load = waitFor(LOAD, 10);

    budget.reserve(PARQUET, 40, Runnable::run).close();
    pieces.pop().close();

    assertThat(budget.held(LOAD)).isEqualTo(20);
    load.join().close();
  }

  @Test
  void parkedTasksKeepTheirBytesAndGoBeforeThoseWhoWaitForThem() {
    Deque<Reservation> tasks = hold(TASK, 9);
    CompletableFuture<Reservation> reader = waitFor(PARQUET, 70);
    tasks.forEach(Reservation::park);
    assertThat(budget.held(TASK)).isEqualTo(90);

    tasks.pop().close();
    tasks.element().resume(90, Runnable::run);
    assertThat(budget.held(TASK)).isEqualTo(90);

    tasks.forEach(Reservation::close);
    reader.join().close();
    assertThat(total()).isZero();
  }

  @Test
  void aParkedTaskDoesNotWaitForAReaderThatLacksRoomForAChunk() {
    hold(PARQUET, 4);
    Deque<Reservation> tasks = hold(TASK, 5);
    tasks.forEach(Reservation::park);

    tasks.element().resume(90, _ -> fail("the reader's chunk waits for the tasks"));

    assertThat(total()).isEqualTo(90);
  }

  @Test
  void aCacheGivesWayToAWaitingRequest() {
    Reservation cache = budget.open(CACHE);
    assertThat(cache.resize(0, 50)).isEqualTo(30);
    hold(TASK, 6);
    CompletableFuture<Reservation> task = waitFor(TASK, 10);

    assertThat(cache.resize(0, 50)).isEqualTo(20);
    assertThat(budget.held(TASK)).isEqualTo(70);
    task.join().close();
  }

  @Test
  void anInterruptEndsAWaitAndFreesItsPlace() {
    hold(LOOK_UP, 3);
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> budget.reserve(LOOK_UP)).isInstanceOf(Failure.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(budget.isAwaited(LOOK_UP)).isFalse();
    assertThat(total()).isEqualTo(30);
  }

  @Test
  void whatCanNeverFitIsRefusedWithoutAWait() {
    hold(TASK, 9);

    assertThatThrownBy(() -> budget.reserve(TASK, 101, Runnable::run))
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.BAD_INPUT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nestedWorkOfAllKindsEndsWithinTheCapacity(int seed) throws Exception {
    List<List<MemoryUse>> kinds =
        List.of(
            List.of(LOAD, PIECE, PARQUET),
            List.of(LOAD, PARQUET, CHUNK),
            List.of(PIECE, PARQUET),
            List.of(LOAD, CHUNK),
            List.of(EXPORT, TASK),
            List.of(TASK),
            List.of(LOOK_UP));
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<?>> workers = new ArrayList<>();
      for (int worker = 0; worker < 28; worker++) {
        Random random = new Random(100L * seed + worker);
        List<MemoryUse> uses = kinds.get(worker % kinds.size());
        workers.add(threads.submit(() -> work(uses, random)));
      }
      for (Future<?> worker : workers) {
        worker.get(30, TimeUnit.SECONDS);
      }
    } finally {
      threads.shutdownNow();
    }
    assertThat(total()).isZero();
  }

  private void work(List<MemoryUse> uses, Random random) {
    for (int round = 0; round < 300; round++) {
      Deque<Reservation> held = new ArrayDeque<>();
      held.push(budget.open(CACHE));
      held.element().resize(0, random.nextInt(4));
      for (MemoryUse use : uses) {
        boolean large = (use == TASK || use == PARQUET) && random.nextInt(3) == 0;
        held.push(budget.reserve(use, large ? 1 + random.nextInt(100) : 10, Runnable::run));
        assertThat(total()).isLessThanOrEqualTo(100);
        LockSupport.parkNanos(1000);
      }
      while (uses.getLast() == TASK && random.nextBoolean()) {
        held.element().park();
        held.element().resume(1 + random.nextInt(100), Runnable::run);
        assertThat(total()).isLessThanOrEqualTo(100);
      }
      held.forEach(Reservation::close);
    }
  }

  private long total() {
    synchronized (budget) {
      return Arrays.stream(MemoryUse.values()).mapToLong(budget::held).sum();
    }
  }

  private Deque<Reservation> hold(MemoryUse use, int shares) {
    Deque<Reservation> held = new ArrayDeque<>();
    while (held.size() < shares) {
      held.push(budget.reserve(use));
    }
    return held;
  }

  /** Returns once the request is in the line. */
  private CompletableFuture<Reservation> waitFor(MemoryUse use, long bytes) {
    CompletableFuture<Boolean> waits = new CompletableFuture<>();
    CompletableFuture<Reservation> granted =
        CompletableFuture.supplyAsync(
            () ->
                budget.reserve(
                    use,
                    bytes,
                    wait -> {
                      waits.complete(true);
                      wait.run();
                    }),
            Thread::startVirtualThread);
    var _ = granted.thenRun(() -> waits.complete(false));
    assertThat(waits.join()).as("it waits").isTrue();
    return granted;
  }
}

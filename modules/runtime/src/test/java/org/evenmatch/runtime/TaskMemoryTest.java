package org.evenmatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskMemoryTest {
  private final MemoryBudget budget =
      MemoryBudget.only(MemoryUse.TASK, MemoryBudget.Quota.shares(10, 3));

  @Test
  void aLargeTaskRunsAloneAndNoneWaitsForEver() throws Exception {
    TaskMemory memory = new TaskMemory(budget);
    AtomicInteger shares = new AtomicInteger();
    Callable<Integer> task =
        () -> {
          int most = 0;
          for (int round = 0; round < 300; round++) {
            TaskMemory.Lease lease = memory.lease();
            lease.begin(Runnable::run);
            int held = round % 5 == 0 ? 3 : 1;
            if (held == 3) {
              lease.takeAll(Runnable::run);
            }
            most = Math.max(most, shares.addAndGet(held));
            LockSupport.parkNanos(1000);
            shares.addAndGet(-held);
            lease.end();
          }
          return most;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (Future<Integer> most : threads.invokeAll(Collections.nCopies(8, task))) {
        assertThat(most.get()).isEqualTo(3);
      }
    }
  }

  @Test
  @Timeout(60)
  void noNewTaskFillsTheShareOfOneThatWaitsForMore() throws Exception {
    TaskMemory memory = new TaskMemory(budget);
    AtomicInteger filled = new AtomicInteger();
    CountDownLatch queued = new CountDownLatch(9);
    Callable<Integer> task =
        () -> {
          TaskMemory.Lease lease = memory.lease();
          lease.begin(
              wait -> {
                queued.countDown();
                wait.run();
              });
          int shares = filled.incrementAndGet();
          queued.await();
          lease.enlarge(11, Runnable::run);
          filled.decrementAndGet();
          lease.end();
          return shares;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(12)) {
      for (Future<Integer> shares : threads.invokeAll(Collections.nCopies(12, task))) {
        assertThat(shares.get()).isBetween(1, 3);
      }
    }
  }

  @Test
  void aTaskOfAFewSharesDoesNotStopTheOthersOfALargeNode() {
    MemoryBudget large = MemoryBudget.only(MemoryUse.TASK, MemoryBudget.Quota.shares(10, 20));
    TaskMemory memory = new TaskMemory(large);
    TaskMemory.Lease enlarged = memory.lease();
    enlarged.begin(Runnable::run);
    enlarged.enlarge(20, Runnable::run);
    enlarged.enlarge(28, _ -> fail("it has room to grow"));
    memory.lease().begin(_ -> fail("another task has to wait"));
    assertThat(large.held(MemoryUse.TASK)).isEqualTo(40);
  }

  @Test
  @Timeout(60)
  void tasksThatKeepGrowingStayWithinTheLimitAndAllEnd() throws Exception {
    TaskMemory memory =
        new TaskMemory(MemoryBudget.only(MemoryUse.TASK, MemoryBudget.Quota.shares(10, 20)));
    AtomicInteger seeds = new AtomicInteger();
    AtomicInteger inUse = new AtomicInteger();
    Callable<Integer> task =
        () -> {
          Random random = new Random(seeds.incrementAndGet());
          int most = 0;
          for (int round = 0; round < 50; round++) {
            TaskMemory.Lease lease = memory.lease();
            lease.begin(Runnable::run);
            for (int bytes = 10; bytes <= 200 && random.nextInt(4) > 0; bytes += bytes / 2) {
              lease.enlarge(bytes, Runnable::run);
              most = Math.max(most, inUse.addAndGet(bytes));
              LockSupport.parkNanos(1000);
              inUse.addAndGet(-bytes);
            }
            lease.end();
          }
          return most;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(20)) {
      for (Future<Integer> most : threads.invokeAll(Collections.nCopies(20, task))) {
        assertThat(most.get()).isBetween(10, 200);
      }
    }
  }

  @Test
  void aWaitingTaskStillCounts() {
    TaskMemory memory = new TaskMemory(budget);
    TaskMemory.Lease running = memory.lease();
    TaskMemory.Lease waiting = memory.lease();
    running.begin(Runnable::run);
    waiting.begin(Runnable::run);

    waiting.takeAll(
        wait -> {
          assertThat(budget.held(MemoryUse.TASK)).as("reserved").isEqualTo(2 * memory.share());
          running.end();
          wait.run();
        });
  }

  @Test
  void aTaskIsNotBlamedForAHeapThatFilledWhileItWaitedToRunAlone() {
    AtomicReference<SoftReference<byte[]>> reserve =
        new AtomicReference<>(new SoftReference<>(new byte[1]));
    TaskMemory memory = new TaskMemory(budget, () -> new HeapReserve(reserve.get()));
    TaskMemory.Lease hog = memory.lease();
    TaskMemory.Lease patient = memory.lease();
    hog.begin(Runnable::run);
    patient.begin(Runnable::run);

    patient.takeAll(
        wait -> {
          reserve.getAndSet(new SoftReference<>(new byte[1])).clear();
          assertThatThrownBy(hog::check).isInstanceOf(OutOfMemoryError.class);
          hog.end();
          wait.run();
        });

    assertThatCode(patient::check).doesNotThrowAnyException();
    reserve.get().clear();
    assertThatThrownBy(patient::check).isInstanceOf(OutOfMemoryError.class);
  }

  @ParameterizedTest
  @CsvSource({"123,1", "123,64", "230,3", "230,32", "3500,1", "3500,256", "60000,16"})
  void aPlanFitsItsHeapWithAnyNumberOfThreads(long heap, int threads) {
    MemoryPlan plan = MemoryPlan.of(heap << 20, threads + 3 + threads / 2);

    assertThat(plan.partitions()).isPositive();
    assertThat(plan.task()).isBetween(18L << 20, plan.tasks());
    assertThat(plan.partitions() + plan.cache() + plan.tasks()).isLessThan((heap << 20) * 7 / 10);
  }

  @ParameterizedTest
  @CsvSource({"123,1", "123,64", "230,3", "248,1", "430,4", "700,32", "3500,1", "60000,16"})
  void aJobOrALoadAloneGetsAllOfItsLimits(long heap, int threads) {
    MemoryPlan plan = MemoryPlan.of(heap << 20, threads + 3 + threads / 2);
    MemoryPlan library = MemoryPlan.of(heap << 20, threads);
    for (MemoryBudget job : List.of(plan.nodeBudget(threads), library.libraryBudget(threads))) {
      assertThat(job.capacity()).isLessThanOrEqualTo((heap << 20) * 3 / 4);
      fill(job, MemoryUse.PARTITIONS, MemoryUse.CACHE);
      takeLimit(job, MemoryUse.TASK);
    }
    for (MemoryBudget load : List.of(plan.nodeBudget(threads), library.libraryBudget(threads))) {
      var _ = load.reserve(MemoryUse.LOAD);
      fill(load, MemoryUse.READ_AHEAD);
      takeLimit(load, MemoryUse.PIECE);
      takeLimit(load, MemoryUse.PARQUET);
      // The pieces have all chunks' turns but one.
      assertThat(load.tryReserve(MemoryUse.CHUNK, Duration.ZERO)).isNotNull();
    }
  }

  private static void fill(MemoryBudget budget, MemoryUse... uses) {
    for (MemoryUse use : uses) {
      assertThat(budget.open(use).resize(0, Long.MAX_VALUE))
          .as(use.name())
          .isEqualTo(budget.quota(use).limit());
    }
  }

  private static void takeLimit(MemoryBudget budget, MemoryUse use) {
    long limit = budget.quota(use).limit();
    var _ = budget.reserve(use, limit, _ -> fail("%s has to wait", use));
    assertThat(budget.held(use)).as(use.name()).isEqualTo(limit);
  }
}

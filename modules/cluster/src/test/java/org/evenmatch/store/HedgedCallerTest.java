package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.store.HedgedCaller.Deadline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HedgedCallerTest {
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final Deadline LONG = Deadline.fixed(Duration.ofHours(1));
  private static final Deadline SHORT = Deadline.fixed(Duration.ofMillis(1));

  private final HedgedCaller holders = new HedgedCaller();
  private final BlockingQueue<String> called = new LinkedBlockingQueue<>();
  private final Semaphore answers = new Semaphore(0);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @AfterEach
  void endAllCalls() {
    answers.release(1000);
    threads.close();
  }

  @Test
  void questionsAtOnceGoToDifferentHolders() throws InterruptedException {
    for (int i = 0; i < THREE.size(); i++) {
      var _ = askAndHang(LONG);
    }

    assertThat(List.of(called.take(), called.take(), called.take()))
        .containsExactlyInAnyOrderElementsOf(THREE);
  }

  @Test
  void questionsInOrderGoToTheFirstHolderUntilItSeemsSilent() throws InterruptedException {
    for (int i = 0; i <= HedgedCaller.STICKY_CALLS; i++) {
      var _ = threads.submit(() -> holders.ask(THREE, true, LONG, this::hang, () -> "none"));
      assertThat(called.take()).isEqualTo(i < HedgedCaller.STICKY_CALLS ? "a" : "b");
    }
  }

  @Test
  void silentHoldersAreOvertakenAndThenAvoided() {
    assertThat(
            holders.<String>ask(
                THREE, false, SHORT, h -> h.equals("c") ? h : hang(h), () -> "none"))
        .isEqualTo("c");
    assertThat(holders.<String>ask(THREE, false, LONG, h -> h, () -> "none")).isEqualTo("c");
  }

  @Test
  void lateAnswersCauseFewExtraCalls() throws Exception {
    int questions = 20;
    List<Future<String>> asked = new ArrayList<>();
    for (int i = 0; i < questions; i++) {
      asked.add(askAndHang(SHORT));
    }
    for (int i = 0; i < questions + HedgedCaller.EXTRA_CALLS; i++) {
      called.take();
    }
    Thread.sleep(SHORT.longest().multipliedBy(50));

    assertThat(called).isEmpty();
    answers.release(1000);
    for (Future<String> answer : asked) {
      assertThat(answer.get()).isIn(THREE);
    }
  }

  @Test
  void everyHolderIsTriedBeforeTheLastResort() {
    List<String> tried = new CopyOnWriteArrayList<>();

    String answer =
        holders.ask(
            THREE,
            false,
            LONG,
            holder -> {
              tried.add(holder);
              throw Failure.notNow("down");
            },
            () -> "here");

    assertThat(answer).isEqualTo("here");
    assertThat(tried).isEqualTo(THREE);
    assertThat(holders.<String>ask(List.of(), false, LONG, h -> h, () -> "here")).isEqualTo("here");
  }

  @Test
  void otherFailuresAreFinal() {
    assertThatThrownBy(
            () ->
                holders.ask(
                    THREE,
                    false,
                    LONG,
                    holder -> {
                      throw Failure.damaged("lost at " + holder);
                    },
                    () -> "here"))
        .hasMessage("lost at a");
  }

  private Future<String> askAndHang(Deadline timeout) {
    return threads.submit(() -> holders.ask(THREE, false, timeout, this::hang, () -> "none"));
  }

  private String hang(String holder) {
    called.add(holder);
    answers.acquireUninterruptibly();
    return holder;
  }
}
